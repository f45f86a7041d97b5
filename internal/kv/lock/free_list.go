package lock

// maxFreeCount bounds what a freeList keeps after a burst. It covers the batches of a backfill that share a log sync.
const maxFreeCount = 8192

// freeList keeps zero values for reuse, so that a lock without contention allocates nothing. The table's
// mutex guards it, which makes it cheaper than a sync.Pool.
type freeList[T any] []*T

func (l *freeList[T]) take() *T {
	count := len(*l)
	if count == 0 {
		return new(T)
	}
	taken := (*l)[count-1]
	*l = (*l)[:count-1]
	return taken
}

func (l *freeList[T]) put(freed *T) {
	if freed == nil {
		return
	}
	var zero T
	*freed = zero
	if len(*l) < maxFreeCount {
		*l = append(*l, freed)
	}
}
