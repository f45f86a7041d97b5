// Package workerpool runs each task at once on its own goroutine, and reuses those goroutines:
// growing the stack of a new one can be a quarter of the cost of a short task.
package workerpool

import "sync"

// Pool is safe for concurrent use. Its exported fields are set before the first StartTask.
type Pool[T any] struct {
	RunTask func(T)
	// MaxIdleCount bounds the unclaimed goroutines that are kept between tasks.
	MaxIdleCount int
	// ClaimCount is the number of goroutines that StartTask claims at a time, at least 1. With more, a
	// caller that starts bursts rarely competes for a mutex with the goroutines that finish.
	ClaimCount int

	workers sync.WaitGroup
	// claimMutex guards claimed, and precedes idleMutex, which guards the rest.
	claimMutex sync.Mutex
	claimed    []chan T
	idleMutex  sync.Mutex
	// idle is a stack, so that the goroutines in use are those whose stacks have not been shrunk.
	idle     []chan T
	isClosed bool // Written under both mutexes.
}

// StartTask runs task without waiting for it, even after Close.
func (p *Pool[T]) StartTask(task T) {
	p.claimMutex.Lock()
	if p.isClosed {
		p.claimMutex.Unlock()
		p.startWorker() <- task
		return
	}
	if len(p.claimed) == 0 {
		p.claimWorkersLocked()
	}
	last := len(p.claimed) - 1
	tasks := p.claimed[last]
	p.claimed = p.claimed[:last]
	p.claimMutex.Unlock()
	tasks <- task
}

func (p *Pool[T]) claimWorkersLocked() {
	p.idleMutex.Lock()
	first := max(0, len(p.idle)-p.ClaimCount)
	p.claimed, p.idle = append(p.claimed, p.idle[first:]...), p.idle[:first]
	p.idleMutex.Unlock()
	for len(p.claimed) < p.ClaimCount {
		p.claimed = append(p.claimed, p.startWorker())
	}
}

func (p *Pool[T]) startWorker() chan T {
	tasks := make(chan T, 1)
	p.workers.Go(func() {
		for task := range tasks {
			p.RunTask(task)
			if !p.addIdleWorker(tasks) {
				return
			}
		}
	})
	return tasks
}

func (p *Pool[T]) addIdleWorker(tasks chan T) (isAdded bool) {
	p.idleMutex.Lock()
	defer p.idleMutex.Unlock()
	isAdded = !p.isClosed && len(p.idle) < p.MaxIdleCount
	if isAdded {
		p.idle = append(p.idle, tasks)
	}
	return isAdded
}

// Close ends the idle goroutines now, and the others after their tasks.
func (p *Pool[T]) Close() {
	p.claimMutex.Lock()
	defer p.claimMutex.Unlock()
	p.idleMutex.Lock()
	defer p.idleMutex.Unlock()
	for _, tasks := range append(p.idle, p.claimed...) {
		close(tasks)
	}
	p.idle, p.claimed, p.isClosed = nil, nil, true
}

// CloseAndWait is Close, and then waits for the running tasks. No StartTask may overlap it.
func (p *Pool[T]) CloseAndWait() {
	p.Close()
	p.workers.Wait()
}
