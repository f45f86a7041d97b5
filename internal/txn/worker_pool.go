package txn

import "sync"

// maxIdleWorkers bounds the goroutines that a workerPool keeps between tasks.
const maxIdleWorkers = 1024

// workerPool runs each task on its own goroutine, and reuses those: growing a new goroutine's stack
// is a quarter of the cost of a forwarded statement, and partly happens under a replica's mutex.
type workerPool struct {
	mutex sync.Mutex
	// idle is a stack, so that the goroutines in use are those whose stacks have not been shrunk.
	idle     []chan func()
	isClosed bool
}

func (p *workerPool) startTask(task func()) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(task)
		return
	}
	tasks := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	tasks <- task
}

func (p *workerPool) runWorker(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		if task(); !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(tasks chan func()) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isAdded = !p.isClosed && len(p.idle) < maxIdleWorkers; isAdded {
		p.idle = append(p.idle, tasks)
	}
	return isAdded
}

// close ends the idle goroutines now, and the others after their tasks.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}
