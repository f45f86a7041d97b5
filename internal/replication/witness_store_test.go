package replication

import "testing"

func TestWitnessQuotaEndsAtHalfOfTheReserve(t *testing.T) {
	const reservedBytes = 256 << 20
	for freeBytes, expected := range map[uint64]int{reservedBytes/2 - 1: 1, reservedBytes / 2: minWitnessQuota, 1 << 40: maxWitnessQuota} {
		m := &Manager{config: Config{MeasureDisk: func() (uint64, uint64) { return freeBytes, reservedBytes }}}
		if quotaBytes := m.getWitnessQuota(1 << 20); quotaBytes != expected {
			t.Errorf("the quota is %d with %d free bytes, expected %d", quotaBytes, freeBytes, expected)
		}
	}
}
