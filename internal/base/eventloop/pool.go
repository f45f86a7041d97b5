package eventloop

import "sync"

const (
	// maxIdleTaskCount bounds the tasks that a Scheduler keeps for StartTask.
	maxIdleTaskCount = 1024
	// startsPerPass bodies join the backlog at a time, so a client's request waits for at most twice that many.
	startsPerPass = tasksPerTurn * 2 / 3
	// Beyond maxQueuedBodyCount, bodies join the backlog at once, and admission control then refuses the excess.
	maxQueuedBodyCount = 8192
)

// taskPool reuses tasks: growing the stack of a new one can be a quarter of the cost of a short statement.
type taskPool struct {
	tasks sync.WaitGroup

	mutex sync.Mutex
	// idle is a stack, so that the tasks in use are those whose stacks have not been shrunk.
	idle     []*pooledTask
	isClosed bool
	// queuedBodies wait for startQueuedBodies, which is scheduled or running while isStarting is set.
	queuedBodies []func()
	isStarting   bool
}

// pooledTask runs one body after each notification of started, and ends if body is nil.
type pooledTask struct {
	started *Signal
	body    func()
}

// StartTask runs body as a task of Low priority, without waiting for it. A burst of them starts a few
// at a time, between the other work.
func (s *Scheduler) StartTask(body func()) {
	if s == nil {
		go body()
		return
	}
	isQueued, needsStarter := s.pool.queueBody(body)
	if !isQueued {
		s.startBody(body, Low)
	}
	if needsStarter {
		s.startBody(s.startQueuedBodies, Low)
	}
}

// StartUrgentTask runs body as a task of High priority, without waiting for it. It is for short work that is
// already under way, and saves the wake-up of a thread that a goroutine would cost.
func (s *Scheduler) StartUrgentTask(body func()) {
	if s == nil {
		go body()
		return
	}
	s.startBody(body, High)
}

func (p *taskPool) queueBody(body func()) (isQueued, needsStarter bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queuedBodies) >= maxQueuedBodyCount {
		return false, false
	}
	p.queuedBodies = append(p.queuedBodies, body)
	needsStarter = !p.isStarting
	p.isStarting = true
	return true, needsStarter
}

// startQueuedBodies starts some bodies. If more remain it queues itself ahead of them, so that no worker runs
// out of tasks in between.
func (s *Scheduler) startQueuedBodies() {
	p := &s.pool
	p.mutex.Lock()
	count := min(len(p.queuedBodies), startsPerPass)
	bodies := p.queuedBodies[:count]
	p.queuedBodies = p.queuedBodies[count:]
	hasMore := len(p.queuedBodies) > 0
	p.isStarting = hasMore
	p.mutex.Unlock()
	if hasMore {
		s.startBody(s.startQueuedBodies, Low)
	}
	for _, body := range bodies {
		s.startBody(body, Low)
	}
	clear(bodies)
}

func (s *Scheduler) startBody(body func(), priority Priority) {
	if reused := s.pool.takeIdleTask(); reused != nil {
		reused.body = body
		reused.started.notifyWithPriority(priority)
		return
	}
	added := &pooledTask{started: NewSignal(), body: body}
	s.pool.tasks.Add(1)
	t := newTask(s.pickLoop(), func() { s.pool.runBodies(added) })
	t.loop.enqueueTask(t, priority)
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
