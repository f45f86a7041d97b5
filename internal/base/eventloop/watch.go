package eventloop

import "sync/atomic"

// Watch reports the changes of a file descriptor's readiness. Its signals may be notified without one.
type Watch struct {
	// Readable is notified when input arrives, not while earlier input is unread.
	Readable Signal
	// Writable is notified when a full descriptor accepts output again.
	Writable     Signal
	descriptor   int
	hasException atomic.Bool
}

// event is a change of one descriptor.
type event struct {
	descriptor                           int
	isReadable, isWritable, hasException bool
}

// WatchDescriptor starts to poll descriptor. priority applies to a task that its input wakes.
func (s *Scheduler) WatchDescriptor(descriptor int, priority Priority) (*Watch, error) {
	l := s.pickLoop()
	w := &Watch{
		Readable:   Signal{wakeUps: make(chan struct{}, 1), loop: l, priority: priority},
		Writable:   Signal{wakeUps: make(chan struct{}, 1), loop: l},
		descriptor: descriptor,
	}
	l.setWatch(descriptor, w)
	if err := l.poller.addDescriptor(descriptor); err != nil {
		l.setWatch(descriptor, nil)
		return nil, err
	}
	return w, nil
}

// HasException reports whether the descriptor has ever had an error, a hang-up or urgent data. Until then,
// a read from a stream that does not fill its buffer has consumed all input.
func (w *Watch) HasException() bool { return w.hasException.Load() }

// Close notifies both signals. It must be called once, before the descriptor is closed.
func (w *Watch) Close() {
	l := w.Readable.loop
	l.poller.removeDescriptor(w.descriptor)
	l.setWatch(w.descriptor, nil)
	w.Readable.Notify()
	w.Writable.Notify()
}

func (l *loop) setWatch(descriptor int, w *Watch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.watches) <= descriptor {
		l.watches = append(l.watches, nil)
	}
	l.watches[descriptor] = w
}

// appendSignalsLocked appends the signals that e notifies. The poller's own descriptors have none.
func (l *loop) appendSignalsLocked(signals []*Signal, e event) []*Signal {
	if e.descriptor >= len(l.watches) || l.watches[e.descriptor] == nil {
		return signals
	}
	w := l.watches[e.descriptor]
	if e.hasException {
		w.hasException.Store(true)
	}
	if e.isReadable || e.hasException {
		signals = append(signals, &w.Readable)
	}
	if e.isWritable || e.hasException {
		signals = append(signals, &w.Writable)
	}
	return signals
}
