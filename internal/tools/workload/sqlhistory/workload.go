// Package sqlhistory runs many small histories of random SQL transactions, each on a few rows of its
// own, and searches for the serial orders that the guarantees promise. A model of the tables gives the
// answers that a serial execution would. journal/measurements/sql-histories.md explains the design.
package sqlhistory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/client"
)

const (
	// transactionTimeout is when a client gives up and closes its connection.
	transactionTimeout = time.Minute
	maxMoveInterval    = 6 * time.Second
	pollInterval       = 20 * time.Millisecond
	maxPollCount       = 50
	retryInterval      = 200 * time.Millisecond
	maxChangeInterval  = 2 * time.Second
	// finalReadDelay exposes the rows of a history to later faults, moves and schema changes before their final read.
	finalReadDelay = time.Minute
	// derivedRegionDivisor adds one concurrent history of derived_region.go for this many of the others.
	derivedRegionDivisor = 8
	// predicateDivisor does the same for the histories of predicates.go, whose ids start at firstPredicateID.
	predicateDivisor = 4
	firstPredicateID = 1 << 30
	// triggerDivisor does the same for the histories of triggers.go, whose ids count down from -firstPredicateID.
	triggerDivisor = 8
	// functionDivisor does the same for the histories of functions.go, which share the ids of those of predicates.go.
	functionDivisor = 4
)

// changedTables gives the tables whose schemas change, for successive seeds. Some runs have none, because a
// schema change aborts the slow transactions. The length is coprime to the periods of the simulation's options.
var changedTables = [7][]table{
	{stockTable, countersTable, catalogTable}, {}, {countersTable}, {stockTable}, {}, {countersTable, catalogTable}, {},
}

// Config describes one run.
type Config struct {
	Seed     uint64
	Duration time.Duration
	// Concurrency is the number of histories that run at a time.
	Concurrency int
	// HasOnlyPredicates replaces the general histories with those of filtered scans.
	HasOnlyPredicates bool
	// HasOnlyFunctions replaces them with those of functions.go.
	HasOnlyFunctions bool
	// ReportEvent receives a line for each schema change and range move.
	ReportEvent func(message string)
}

// Workload is one run: Prepare it, Run it, and Finish it.
type Workload struct {
	target *client.Target
	config Config
	// homes are the values of the column region.
	homes []string

	lastHistoryID, lastPredicateID, lastTriggerID, lastSequence atomic.Int64
	// lastDerivedRegionID counts down from 0, which keeps the ids of the two kinds of history apart.
	lastDerivedRegionID atomic.Int64
	// answerCount counts the round trips of the histories' clients.
	answerCount atomic.Int64
	// stalledLocks is set once answerCount has stood still for stallTimeout. It lists the locks at that time.
	stalledLocks atomic.Pointer[string]

	mutex  sync.Mutex
	result Result
	// unread holds the histories whose final read has not succeeded yet.
	unread []*history
}

// Prepare replaces the workload's schema with empty tables.
func Prepare(ctx context.Context, target *client.Target, config Config) (*Workload, error) {
	if config.Duration <= 0 || config.Concurrency <= 0 {
		return nil, fmt.Errorf("duration %v and concurrency %d must be positive", config.Duration, config.Concurrency)
	}
	w := &Workload{
		target: addSettings(target, map[string]string{"search_path": schemaName}),
		config: config,
		homes:  target.Regions,
		result: Result{OutcomeCounts: map[string]int{}, ErrorCounts: map[string]int{}},
	}
	if target.IsPostgreSQL {
		w.homes = []string{"first", "second"}
	} else if len(w.homes) < 2 {
		return nil, fmt.Errorf("rows move between regions, so the target needs at least 2, but has only %q", w.homes)
	}
	if err := w.target.ExecuteAll(ctx, drawSchema(rand.New(rand.NewPCG(config.Seed, 0)), target)); err != nil {
		return nil, fmt.Errorf("creating the tables: %w", err)
	}
	// Any sooner, a bounded-stale query might rightly find that the tables do not exist.
	return w, ctxtime.Sleep(ctx, maxStaleness)
}

// addSettings returns a copy of target whose connections also have settings.
func addSettings(target *client.Target, settings map[string]string) *client.Target {
	extended := *target
	extended.Settings = maps.Clone(settings)
	maps.Copy(extended.Settings, target.Settings)
	return &extended
}

// Run starts histories for the configured duration, or until ctx ends, and waits for them. Meanwhile it
// calls injectFaults, which must leave the cluster healthy.
func (w *Workload) Run(ctx context.Context, injectFaults func()) {
	starting, cancel := context.WithTimeout(ctx, w.config.Duration)
	defer cancel()
	random := rand.New(rand.NewPCG(0, w.config.Seed))
	forkRandom := func() *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
	var tasks sync.WaitGroup
	if !w.target.IsPostgreSQL {
		for _, changed := range changedTables[w.config.Seed%uint64(len(changedTables))] {
			changes := forkRandom()
			tasks.Go(func() { w.runOperations(starting, changes, maxChangeInterval, changed.drawSchemaChange) })
		}
		for _, region := range w.homes {
			moves := forkRandom()
			drawMove := func(random *rand.Rand) []string { return drawRangeMove(random, region) }
			tasks.Go(func() { w.runOperations(starting, moves, maxMoveInterval, drawMove) })
		}
	}
	for range w.config.Concurrency {
		sessions := newSessionPool(w.target, forkRandom())
		tasks.Go(func() {
			w.runHistories(ctx, starting, sessions, func() *history {
				if w.config.HasOnlyPredicates {
					return w.drawNextPredicateHistory()
				} else if w.config.HasOnlyFunctions {
					return w.drawNextFunctionHistory()
				}
				return drawHistory(w.config.Seed, int(w.lastHistoryID.Add(1)), w.homes)
			})
		})
	}
	for range 1 + w.config.Concurrency/derivedRegionDivisor {
		sessions := newSessionPool(w.target, forkRandom())
		tasks.Go(func() {
			w.runHistories(ctx, starting, sessions, func() *history {
				return drawDerivedRegionHistory(w.config.Seed, int(w.lastDerivedRegionID.Add(-1)), w.homes)
			})
		})
	}
	for range 1 + w.config.Concurrency/predicateDivisor {
		sessions := newSessionPool(w.target, forkRandom())
		tasks.Go(func() { w.runHistories(ctx, starting, sessions, w.drawNextPredicateHistory) })
	}
	for _, region := range w.target.Regions {
		tickets := forkRandom()
		tasks.Go(func() { w.insertTickets(starting, tickets, region) })
	}
	for range 1 + w.config.Concurrency/triggerDivisor {
		sessions := newSessionPool(w.target, forkRandom())
		tasks.Go(func() {
			w.runHistories(ctx, starting, sessions, func() *history {
				return drawTriggerHistory(w.config.Seed, -firstPredicateID-int(w.lastTriggerID.Add(1)), w.homes)
			})
		})
	}
	for range 1 + w.config.Concurrency/functionDivisor {
		sessions := newSessionPool(w.target, forkRandom())
		if !w.config.HasOnlyPredicates {
			tasks.Go(func() { w.runHistories(ctx, starting, sessions, w.drawNextFunctionHistory) })
		}
	}
	injectFaults()
	running, stopWatching := context.WithCancel(ctx)
	go func() {
		tasks.Wait()
		stopWatching()
	}()
	w.watchProgress(running)
	tasks.Wait()
}

func (w *Workload) drawNextPredicateHistory() *history {
	return drawPredicateHistory(w.config.Seed, firstPredicateID+int(w.lastPredicateID.Add(1)), w.homes)
}

func (w *Workload) drawNextFunctionHistory() *history {
	return drawFunctionHistory(w.config.Seed, firstPredicateID+int(w.lastPredicateID.Add(1)), w.homes)
}

// runOperations runs an operator's statements until ctx ends. They may fail, but not with an internal error.
func (w *Workload) runOperations(ctx context.Context, random *rand.Rand, maxInterval time.Duration,
	drawStatements func(*rand.Rand) []string) {
	session := w.target.NewSession(pick(random, w.target.Regions...), random.IntN(len(w.target.Nodes)))
	defer session.Close()
	for ctxtime.Sleep(ctx, time.Duration(random.Int64N(int64(maxInterval)))) == nil {
		for _, sql := range drawStatements(random) {
			if ctx.Err() != nil {
				return
			}
			start := time.Now()
			err := session.Attempt(ctx, transactionTimeout, func(conn *client.Conn) error {
				_, err := conn.QueryText(sql)
				return err
			})
			event := fmt.Sprintf("%s to %s  %s: error %v",
				start.Format(timeLayout), time.Now().Format(timeLayout), sql, err)
			w.config.ReportEvent(event)
			w.updateResult(func(result *Result) {
				if err == nil {
					result.OperationCount++
				} else if pgerrcode.IsInternalError(client.GetSQLState(err)) {
					result.addViolation(unexpectedError, event)
				}
			})
		}
	}
}

// runHistories runs the results of draw, and the final reads that are due, until starting ends.
func (w *Workload) runHistories(ctx, starting context.Context, sessions *sessionPool, draw func() *history) {
	defer sessions.close()
	for starting.Err() == nil {
		unread := w.takeUnreadHistory(time.Now())
		if unread != nil {
			w.runFinalRead(ctx, sessions, unread)
		} else {
			w.runHistory(ctx, sessions, draw())
		}
	}
}

func (w *Workload) runHistory(ctx context.Context, sessions *sessionPool, h *history) {
	w.runTransaction(ctx, sessions.getDefaultSession(h.setup.region), h.setup)
	if h.setup.outcome != committed {
		w.updateResult(func(result *Result) { result.addErrors(h, h.setup) })
		_ = ctxtime.Sleep(ctx, retryInterval) // The caller handles cancellation.
		return
	}
	var clients sync.WaitGroup
	ended := map[*transaction]chan struct{}{}
	for _, t := range h.concurrent {
		ended[t] = make(chan struct{})
	}
	for i, assigned := range sessions.assignSessions(h.concurrent) {
		clients.Go(func() {
			t := h.concurrent[i]
			defer close(ended[t])
			if t.trigger != nil {
				<-ended[t.trigger]
			}
			_ = ctxtime.Sleep(ctx, t.startDelay) // After a cancellation the transaction fails.
			w.runTransaction(ctx, assigned, t)
			if t.isPolled {
				w.pollUntilChanged(ctx, assigned, t)
			}
		})
	}
	clients.Wait()
	if locks := w.stalledLocks.Load(); locks != nil {
		explanation := formatTransactions(h.id, append([]*transaction{h.setup}, h.concurrent...)) + *locks
		w.updateResult(func(result *Result) { result.addViolation(noProgress, explanation) })
	}
	w.queueFinalRead(h)
}

func (w *Workload) pollUntilChanged(ctx context.Context, assigned *session, t *transaction) {
	first := t.steps[0].observed
	for range maxPollCount {
		if t.outcome != committed || *t.steps[0].observed != *first {
			return
		}
		_ = ctxtime.Sleep(ctx, pollInterval) // After a cancellation the transaction fails.
		w.runTransaction(ctx, assigned, t)
	}
}

func (w *Workload) queueFinalRead(h *history) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	h.finalReadAt = time.Now().Add(finalReadDelay)
	w.unread = append(w.unread, h)
}

// takeUnreadHistory returns a history whose final read is due by deadline, or nil.
func (w *Workload) takeUnreadHistory(deadline time.Time) *history {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.unread) == 0 || w.unread[0].finalReadAt.After(deadline) {
		return nil
	}
	h := w.unread[0]
	w.unread = w.unread[1:]
	return h
}

// runFinalRead checks h if the read succeeds, and otherwise queues it again.
func (w *Workload) runFinalRead(ctx context.Context, sessions *sessionPool, h *history) {
	w.runTransaction(ctx, sessions.getDefaultSession(h.final.region), h.final)
	if h.final.outcome == committed {
		w.recordHistory(h)
		return
	}
	w.queueFinalRead(h)
	_ = ctxtime.Sleep(ctx, retryInterval) // The caller handles cancellation.
}

func (w *Workload) readClock() instant { return instant{w.lastSequence.Add(1), time.Now()} }

func (w *Workload) runTransaction(ctx context.Context, assigned *session, t *transaction) {
	t.clearAnswers()
	t.startedAt = w.readClock()
	err := assigned.Attempt(ctx, transactionTimeout, func(conn *client.Conn) error {
		t.session = fmt.Sprintf("node %d in %s%s", conn.Node.ID, conn.Node.Region, assigned.description)
		t.startedAt = w.readClock()
		return t.execute(conn, func(thinkTime time.Duration) error {
			w.answerCount.Add(1)
			return ctxtime.Sleep(ctx, thinkTime)
		})
	})
	t.endedAt = w.readClock()
	w.answerCount.Add(1)
	t.recordOutcome(err)
	if slices.ContainsFunc(t.errors, isOutdatedStatement) {
		assigned.Close()
	}
}

func (w *Workload) updateResult(update func(*Result)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update(&w.result)
}

// recordHistory checks a history whose final read has succeeded.
func (w *Workload) recordHistory(h *history) {
	w.updateResult(func(result *Result) { result.addHistory(h) })
	if unsolved := checkHistory(h); unsolved != nil {
		explanation := unsolved.explain(h.id)
		w.updateResult(func(result *Result) { result.addViolation(unsolved.violation, explanation) })
	}
}

// Finish reads and checks the remaining histories. It retries until ctx ends.
func (w *Workload) Finish(ctx context.Context) (*Result, error) {
	var readers sync.WaitGroup
	for i := range w.config.Concurrency {
		readers.Go(func() {
			sessions := newSessionPool(w.target, rand.New(rand.NewPCG(w.config.Seed, uint64(i))))
			defer sessions.close()
			for ctx.Err() == nil {
				h := w.takeUnreadHistory(time.Now().Add(finalReadDelay))
				if h == nil {
					return
				}
				w.runFinalRead(ctx, sessions, h)
			}
		})
	}
	readers.Wait()
	if len(w.unread) > 0 {
		lastErr := errors.Join(w.unread[len(w.unread)-1].final.errors...)
		return nil, fmt.Errorf("the final state of %d histories could not be read: %v", len(w.unread), lastErr)
	}
	if err := w.checkTickets(ctx); err != nil {
		return nil, fmt.Errorf("reading the serial keys: %w", err)
	}
	return &w.result, nil
}
