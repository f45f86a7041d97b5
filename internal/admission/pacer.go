package admission

import (
	"runtime"
	"sync"
	"time"
)

const (
	// pacedTasksPerProcessor short statements keep a pass under half a millisecond.
	pacedTasksPerProcessor = 6
	// maxPacedTasks bounds a Pacer's queue. Further tasks start at once, and the Controller refuses the excess.
	maxPacedTasks = 8192
)

// Pacer starts a burst of tasks a few at a time, with a pass through the other ready work in between.
// One connection can deliver hundreds at once, and the runtime polls no socket while they are runnable.
// It is safe for concurrent use. journal/flash-sale.md has the measurements.
type Pacer[T any] struct {
	// StartTask must not block.
	StartTask func(T)
	// Probe takes one pass, like MeasureQueueDelay.
	Probe func() time.Duration

	mutex     sync.Mutex
	queue     []T
	isRunning bool
}

// SubmitTask has StartTask called with task, exactly once. It does not block.
func (p *Pacer[T]) SubmitTask(task T) {
	if !p.tryPushTask(task) {
		p.StartTask(task)
	}
}

func (p *Pacer[T]) tryPushTask(task T) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) >= maxPacedTasks {
		return false
	}
	if p.queue = append(p.queue, task); !p.isRunning {
		p.isRunning = true
		go p.drainQueue()
	}
	return true
}

func (p *Pacer[T]) drainQueue() {
	quota := pacedTasksPerProcessor * runtime.GOMAXPROCS(0)
	for startedCount := 1; ; startedCount++ {
		task, found := p.popTask()
		if !found {
			return
		}
		if p.StartTask(task); startedCount%quota == 0 {
			p.Probe()
		}
	}
}

func (p *Pacer[T]) popTask() (task T, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRunning = len(p.queue) > 0; p.isRunning {
		task = p.queue[0]
		clear(p.queue[:1])
		p.queue = p.queue[1:]
	}
	return task, p.isRunning
}
