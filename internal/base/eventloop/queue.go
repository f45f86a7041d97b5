package eventloop

import "time"

// taskQueue is first in, first out, and reuses its memory.
type taskQueue struct {
	tasks     []*task
	headIndex int
}

func (q *taskQueue) getLength() int { return len(q.tasks) - q.headIndex }

func (q *taskQueue) getHead() *task { return q.tasks[q.headIndex] }

// getWait returns how long the first task has been queued, or zero if there is none.
func (q *taskQueue) getWait(now time.Duration) time.Duration {
	if q.getLength() == 0 {
		return 0
	}
	return now - q.getHead().queuedAt
}

func (q *taskQueue) push(t *task) { q.tasks = append(q.tasks, t) }

func (q *taskQueue) pop() *task {
	head := q.getHead()
	q.headIndex++
	if q.headIndex > len(q.tasks)/2 {
		length := copy(q.tasks, q.tasks[q.headIndex:])
		clear(q.tasks[length:])
		q.tasks, q.headIndex = q.tasks[:length], 0
	}
	return head
}

// timer has its deadline beside its task, so that comparing it loads no task.
type timer struct {
	deadline time.Duration
	task     *task
}

// timerHeap implements heap.Interface for parked tasks, by deadline.
type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].task.timerIndex, h[j].task.timerIndex = i, j
}

func (h *timerHeap) Push(element any) {
	t := element.(*task)
	t.timerIndex = len(*h)
	*h = append(*h, timer{t.deadline, t})
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	t := (*h)[lastIndex].task
	(*h)[lastIndex] = timer{}
	*h = (*h)[:lastIndex]
	t.timerIndex = -1
	return t
}
