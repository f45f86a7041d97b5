package placement

import (
	"cmp"
	"sync"
	"time"
)

// minMeterInterval is long against the 10 ms resolution of the machine's idle time.
const minMeterInterval = 200 * time.Millisecond

// ProcessorTimes holds cumulative times, summed over processors.
type ProcessorTimes struct {
	Process time.Duration
	// MachineIdle covers the AllowedCount processors on which the process may run. Both are 0 if they are unknown.
	MachineIdle  time.Duration
	AllowedCount int
}

// BusyMeter measures the use of a process's processors. Capacity is spare only while the machine has idle processors:
// the kernel's networking, a proxy or the hypervisor can saturate a machine on which the process gets less than half of the time.
type BusyMeter struct {
	processorCount int
	readTimes      func() ProcessorTimes

	mutex                   sync.Mutex
	previous                ProcessorTimes
	measuredAt              time.Time
	busyTime, contendedTime time.Duration
	// These are the shares of the last interval.
	busyShare, contendedShare float64
}

// NewBusyMeter returns the meter of a process that may use processorCount processors.
func NewBusyMeter(processorCount int, readTimes func() ProcessorTimes) *BusyMeter {
	return &BusyMeter{processorCount: processorCount, readTimes: readTimes, previous: readTimes(), measuredAt: time.Now()}
}

// MeasureBusyTime is a Policy.MeasureBusyTime.
func (m *BusyMeter) MeasureBusyTime() time.Duration {
	busyTime, _ := m.measureTimes()
	return busyTime
}

// MeasureContendedTime is a Policy.MeasureContendedTime.
func (m *BusyMeter) MeasureContendedTime() time.Duration {
	_, contendedTime := m.measureTimes()
	return contendedTime
}

// measureTimes extrapolates a recent measurement. Its age would otherwise look like a difference between equal nodes.
func (m *BusyMeter) measureTimes() (busyTime, contendedTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := time.Since(m.measuredAt); elapsed >= minMeterInterval {
		current := m.readTimes()
		count := time.Duration(min(m.processorCount, cmp.Or(current.AllowedCount, m.processorCount)))
		unusedTime := elapsed - (current.Process-m.previous.Process)/count
		spareTime := unusedTime
		if current.MachineIdle != 0 && current.AllowedCount == m.previous.AllowedCount {
			spareTime = min(spareTime, (current.MachineIdle-m.previous.MachineIdle)/count)
		}
		m.busyTime += elapsed - spareTime
		m.contendedTime += unusedTime - spareTime
		m.busyShare, m.contendedShare = float64(elapsed-spareTime)/float64(elapsed), float64(unusedTime-spareTime)/float64(elapsed)
		m.previous, m.measuredAt = current, m.measuredAt.Add(elapsed)
	}
	age := float64(time.Since(m.measuredAt))
	return m.busyTime + time.Duration(m.busyShare*age), m.contendedTime + time.Duration(m.contendedShare*age)
}
