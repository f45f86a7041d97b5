package openloop

import (
	"sync"
	"time"
)

type arrival struct {
	run       func(scheduled time.Duration, seed uint64)
	scheduled time.Duration
	seed      uint64
}

// workerPool runs each arrival at once, on an idle goroutine if there is one, whose stack has already grown.
type workerPool struct {
	workers sync.WaitGroup
	// claimed holds idle workers for the caller of start, which so rarely competes for mutex.
	claimed []chan arrival

	mutex    sync.Mutex
	idle     []chan arrival // a stack, which keeps the working set small
	isClosed bool
}

func (p *workerPool) start(next arrival) {
	if len(p.claimed) == 0 {
		p.claimWorkers()
	}
	last := len(p.claimed) - 1
	p.claimed[last] <- next
	p.claimed = p.claimed[:last]
}

func (p *workerPool) claimWorkers() {
	const claimCount = 64
	p.mutex.Lock()
	first := max(0, len(p.idle)-claimCount)
	p.claimed, p.idle = append(p.claimed, p.idle[first:]...), p.idle[:first]
	p.mutex.Unlock()
	for len(p.claimed) < claimCount {
		arrivals := make(chan arrival, 1)
		p.claimed = append(p.claimed, arrivals)
		p.workers.Go(func() { p.runWorker(arrivals) })
	}
}

func (p *workerPool) runWorker(arrivals chan arrival) {
	for next := range arrivals {
		next.run(next.scheduled, next.seed)
		p.mutex.Lock()
		if p.isClosed {
			close(arrivals)
		} else {
			p.idle = append(p.idle, arrivals)
		}
		p.mutex.Unlock()
	}
}

// close waits for the arrivals that were started.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, arrivals := range append(p.idle, p.claimed...) {
		close(arrivals)
	}
	p.mutex.Unlock()
	p.workers.Wait()
}
