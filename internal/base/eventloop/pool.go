package eventloop

import "sync"

// maxIdleTaskCount bounds the tasks that a Scheduler keeps for StartTask.
const maxIdleTaskCount = 1024

// taskPool reuses tasks: growing the stack of a new one can be a quarter of the cost of a short statement.
type taskPool struct {
	tasks sync.WaitGroup

	mutex sync.Mutex
	// idle is a stack, so that the tasks in use are those whose stacks have not been shrunk.
	idle     []*pooledTask
	isClosed bool
}

// pooledTask runs one body after each notification of started, and ends if body is nil.
type pooledTask struct {
	started *Signal
	body    func()
}

// StartTask runs body as a task of Low priority, without waiting for it. A burst of them therefore starts a
// few at a time, between the other work.
func (s *Scheduler) StartTask(body func()) {
	if s == nil {
		go body()
		return
	}
	if reused := s.pool.takeIdleTask(); reused != nil {
		reused.body = body
		reused.started.Notify()
		return
	}
	added := &pooledTask{started: NewSignal(), body: body}
	added.started.priority = Low
	s.pool.tasks.Add(1)
	t := newTask(s.pickLoop(), func() { s.pool.runBodies(added) })
	t.loop.enqueueTask(t, Low)
}

func (p *taskPool) runBodies(t *pooledTask) {
	defer p.tasks.Done()
	for t.body != nil {
		t.body()
		t.body = nil
		if p.addIdleTask(t) {
			t.started.Wait(NoTimeout)
		}
	}
}

func (p *taskPool) takeIdleTask() *pooledTask {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	t := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return t
}

func (p *taskPool) addIdleTask(t *pooledTask) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleTaskCount {
		return false
	}
	p.idle = append(p.idle, t)
	return true
}

func (p *taskPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	for t := p.takeIdleTask(); t != nil; t = p.takeIdleTask() {
		t.started.Notify()
	}
	p.tasks.Wait()
}
