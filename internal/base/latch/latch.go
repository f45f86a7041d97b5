// Package latch provides a reader-writer lock for critical sections of a few microseconds.
//
// sync.RWMutex parks a goroutine at the first conflict, and later hands it the lock before it runs
// again. Everyone else then waits for the scheduler rather than for a critical section, and under
// load that convoy never dissolves. This lock spins first, and is only ever taken by a running
// goroutine. journal/design/checkout-cpu.md has the measurements.
package latch

import (
	"sync/atomic"

	"regionsql/internal/base/eventloop"
)

// The state is the number of readers, plus writerHeld, plus writerWaiting for each writer that
// keeps new readers out.
const (
	writerHeld    = 1 << 31
	writerWaiting = 1 << 32

	blocksReaders = ^uint64(writerHeld - 1)
	blocksWriters = uint64(writerWaiting - 1)

	// spinCount loads take about as long as waking a parked goroutine beside a busy event loop: 0.3 ms.
	spinCount           = 600_000
	stalledSpinCount    = 2_000
	maxYieldingAttempts = 4
	// taskSpinCount loads take 0.5 µs. Longer spins before a task parks cost more CPU time.
	taskSpinCount = 1_000
)

// Latch is not reentrant. The zero value is unlocked.
type Latch struct {
	state atomic.Uint64
	// released is non-nil while goroutines are parked, and is closed to wake them.
	released atomic.Pointer[chan struct{}]
	// parkedTasks lists the callers of WaitForWriters, newest first.
	parkedTasks atomic.Pointer[parkedTask]
}

type parkedTask struct {
	released *eventloop.Signal
	next     *parkedTask
}

// WaitForWriters parks the calling task while a writer holds or awaits the latch, so that its worker runs
// other tasks instead of spinning (journal/design/latch-waits.md). It takes nothing and may return early, so Lock or
// RLock follows it. The caller holds no mutex, which would block the worker at the next task that needs it.
func (l *Latch) WaitForWriters() {
	for range maxYieldingAttempts {
		if !l.HasWriter() || !eventloop.IsInTurn() || l.spin(blocksReaders, 0, taskSpinCount) {
			return
		}
		parked := &parkedTask{released: eventloop.NewSignal()}
		for isListed := false; !isListed; {
			parked.next = l.parkedTasks.Load()
			isListed = l.parkedTasks.CompareAndSwap(parked.next, parked)
		}
		if l.HasWriter() {
			parked.released.Wait(eventloop.NoTimeout)
		}
	}
}

// HasWriter reports whether a writer holds or awaits the latch.
func (l *Latch) HasWriter() bool { return l.state.Load()&blocksReaders != 0 }

// RLock takes the latch in shared mode.
func (l *Latch) RLock() {
	for !l.spin(blocksReaders, 1, l.getSpinCount()) {
		l.park(blocksReaders)
	}
}

// RUnlock undoes RLock.
func (l *Latch) RUnlock() {
	if l.state.Add(^uint64(0))&blocksWriters == 0 {
		l.wake()
	}
}

// Lock takes the latch exclusively.
func (l *Latch) Lock() {
	for attempt := 0; !l.state.CompareAndSwap(0, writerHeld); attempt++ {
		l.state.Add(writerWaiting)
		// A writer keeps readers out only while it runs, unless they have starved it repeatedly.
		isAcquired := l.spin(blocksWriters, writerHeld, l.getSpinCount())
		for ; !isAcquired && attempt >= maxYieldingAttempts; isAcquired = l.spin(blocksWriters, writerHeld, l.getSpinCount()) {
			l.park(blocksWriters)
		}
		state := l.state.Add(^uint64(writerWaiting - 1))
		if isAcquired {
			return
		}
		if state&blocksReaders == 0 {
			l.wake()
		}
		// Overlapping readers may never all leave, so only another writer is waited for.
		l.park(writerHeld)
	}
}

// IsHeldLong reports whether Lock would have to park now. It spins as long as Lock does before that.
func (l *Latch) IsHeldLong() bool {
	if l.state.Load() == 0 {
		return false
	}
	l.state.Add(writerWaiting)
	isFree := l.spin(blocksWriters, 0, l.getSpinCount())
	if l.state.Add(^uint64(writerWaiting-1))&blocksReaders == 0 {
		l.wake()
	}
	return !isFree
}

// Unlock undoes Lock.
func (l *Latch) Unlock() {
	l.state.Add(^uint64(writerHeld - 1))
	l.wake()
}

func (l *Latch) getSpinCount() int {
	if l.released.Load() != nil {
		// The holder has outlasted another goroutine's spin, so it is probably not running.
		return stalledSpinCount
	}
	return spinCount
}

// spin adds increment to the state if none of blockers is set within count loads, and reports whether it did.
func (l *Latch) spin(blockers, increment uint64, count int) bool {
	for range count {
		if state := l.state.Load(); state&blockers == 0 && l.state.CompareAndSwap(state, state+increment) {
			return true
		}
	}
	return false
}

// park waits for a release, unless none of blockers is set any more.
func (l *Latch) park(blockers uint64) {
	released := l.released.Load()
	if released == nil {
		released = new(make(chan struct{}))
		if !l.released.CompareAndSwap(nil, released) {
			return
		}
	}
	if l.state.Load()&blockers != 0 {
		<-*released
	}
}

func (l *Latch) wake() {
	if l.released.Load() != nil {
		if released := l.released.Swap(nil); released != nil {
			close(*released)
		}
	}
	if l.parkedTasks.Load() != nil {
		l.parkedTasks.Swap(nil).wakeOldestFirst()
	}
}

func (p *parkedTask) wakeOldestFirst() {
	if p != nil {
		p.next.wakeOldestFirst()
		p.released.Notify()
	}
}
