package admission

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

const (
	// A login costs about as much as ten short transactions, so few start in a pass.
	loginsPerProcessor = 4
	// Once the oldest waiter is older than maxOrderedLoginWait, the newest go first. The oldest ones are the nearest to their
	// clients' timeouts, so in order every login would be abandoned halfway.
	maxOrderedLoginWait = 500 * time.Millisecond
	// A waiter looks for its client after abandonmentCheckInterval, and then at growing intervals.
	abandonmentCheckInterval = 250 * time.Millisecond
)

var errLoginOverloaded = &pgerror.Error{Code: pgerrcode.InsufficientResources,
	Message: "the node is overloaded and refused the connection", Hint: "Retry after a backoff."}

// LoginPacer starts a quota of logins in each pass through the node's ready work, so that a storm of them neither delays
// open sessions nor makes all logins late. A slow client holds nothing. It is safe for concurrent use.
type LoginPacer struct {
	// RunPass returns once the work that is ready has run.
	RunPass func()

	mutex sync.Mutex
	// waiters holds values of type *loginWaiter, oldest first.
	waiters   list.List
	isRunning bool
}

type loginWaiter struct {
	arrival  time.Time
	admitted chan struct{}
}

// Wait returns nil once a login may start. It returns 53000 once ctx has ended or isAbandoned returns true.
func (p *LoginPacer) Wait(ctx context.Context, isAbandoned func() bool) error {
	w := &loginWaiter{time.Now(), make(chan struct{})}
	p.mutex.Lock()
	element := p.waiters.PushBack(w)
	if !p.isRunning {
		p.isRunning = true
		go p.runPasses()
	}
	p.mutex.Unlock()
	for ctx.Err() == nil {
		select {
		case <-w.admitted:
			return nil
		case <-ctx.Done():
		case <-time.After(max(abandonmentCheckInterval, time.Since(w.arrival)/2)):
		}
		if isAbandoned() {
			break
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiters.Remove(element) // This does nothing if it has been admitted.
	return errLoginOverloaded
}

func (p *LoginPacer) runPasses() {
	for p.admitQuota() {
		p.RunPass()
	}
}

// admitQuota returns false, and ends the passes, if there is no waiter.
func (p *LoginPacer) admitQuota() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRunning = p.waiters.Len() > 0
	for range min(loginsPerProcessor*runtime.GOMAXPROCS(0), p.waiters.Len()) {
		next := p.waiters.Front()
		if time.Since(next.Value.(*loginWaiter).arrival) > maxOrderedLoginWait {
			next = p.waiters.Back()
		}
		close(p.waiters.Remove(next).(*loginWaiter).admitted)
	}
	return p.isRunning
}
