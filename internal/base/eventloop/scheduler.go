// Package eventloop runs connections as coroutines on a few busy threads.
//
// The Go scheduler wakes a thread for nearly every goroutine that becomes runnable, and the wake-up costs
// more than a short statement does. Here a task is a coroutine that a worker resumes directly. A worker
// works in turns: it polls the sockets, runs each ready task until that parks (a step), and then makes the
// writes that the tasks have deferred. A further worker joins only while tasks queue.
//
// A task is ordinary Go code, and may block or compute for as long as it needs. It parks in Signal.Wait,
// announces other waits with Detach, and is otherwise left behind by the watchdog, which replaces its
// worker. Every function also works outside a task, and a nil *Scheduler runs tasks as goroutines.
// journal/design/event-loop.md has the measurements.
package eventloop

import (
	"errors"
	"sync/atomic"
	"time"
)

// maxWorkersPerLoop bounds the contention for one loop's mutex.
const maxWorkersPerLoop = 8

// Priority orders the tasks that wait for a worker.
type Priority uint8

const (
	// High is for work that is already under way, such as the messages of other nodes.
	High Priority = iota
	// Low is for the requests of clients. Each turn starts only some of them.
	Low
)

// Scheduler is the set of a process's event loops. It is safe for concurrent use.
type Scheduler struct {
	loops     []*loop
	nextIndex atomic.Uint32
	pool      taskPool
}

// NewScheduler starts loops with processorCount workers in total. The runtime needs at least one processor
// more. The error matches errors.ErrUnsupported on a platform without an implementation.
func NewScheduler(processorCount int) (*Scheduler, error) {
	s := new(Scheduler)
	loopCount := (processorCount + maxWorkersPerLoop - 1) / maxWorkersPerLoop
	for index := range loopCount {
		l, err := startLoop((processorCount + index) / loopCount)
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.loops = append(s.loops, l)
	}
	return s, nil
}

// Close stops the loops. Every RunTask must have returned, and every Watch must be closed.
func (s *Scheduler) Close() (err error) {
	if s == nil {
		return nil
	}
	s.pool.close()
	for _, l := range s.loops {
		err = errors.Join(err, l.close())
	}
	return err
}

func (s *Scheduler) pickLoop() *loop { return s.loops[s.nextIndex.Add(1)%uint32(len(s.loops))] }

// RunTask runs body as a task, and returns when body has.
func (s *Scheduler) RunTask(body func()) {
	if s == nil {
		body()
		return
	}
	t := newTask(s.pickLoop(), body)
	t.loop.enqueueTask(t, Low)
	<-t.done
}

// startTime is the origin of the monotonic times in this package.
var startTime = time.Now()

func readClock() time.Duration { return time.Since(startTime) }
