package benchmark

import "testing"

func TestTunePoolSizeFindsThePeakWithinItsBounds(t *testing.T) {
	const coreCount, initialSize = 10, 80
	for peak, expected := range map[int]int{1: 10, 20: 20, 80: 80, 160: 160, 5000: 320} {
		getDistance := func(size int) int { return max(size-peak, peak-size) }
		bestSize := initialSize
		size, err := tunePoolSize(initialSize, coreCount, func(size int) (bool, error) {
			if getDistance(size) < getDistance(bestSize) {
				bestSize = size
			}
			return bestSize == size, nil
		})
		if size != expected || err != nil {
			t.Errorf("peak %d: size %d, error %v; expected %d", peak, size, err, expected)
		}
	}
}
