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

	mutex    sync.Mutex
	idle     []chan arrival // a stack, which keeps the working set small
	isClosed bool
}

func (p *workerPool) start(next arrival) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- next
		p.idle = p.idle[:last]
	} else {
		p.workers.Go(func() { p.runWorker(next) })
	}
}

func (p *workerPool) runWorker(first arrival) {
	arrivals := make(chan arrival, 1)
	arrivals <- first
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
	for _, arrivals := range p.idle {
		close(arrivals)
	}
	p.mutex.Unlock()
	p.workers.Wait()
}
