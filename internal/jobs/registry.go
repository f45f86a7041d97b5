// Package jobs runs long work that outlives its client and any node. docs/jobs.md describes it for operators.
//
// A job is a jobspb.Record in the global group:
//
//	PAUSED <-> RUNNING -> SUCCEEDED
//	   |          |
//	   +-> ROLLING_BACK -> FAILED or CANCELLED
//
// The leader of the global group is the coordinator. It takes the lease of each job and calls its Kind
// (coordinator.go). Raft already replaces a failed leader, so a lease has no deadline and is never renewed.
// A Kind that visits rows calls Execution.ProcessSpans, which sends each span to the leader of its group (spans.go).
// That node is a worker, and commits the rows in batches (worker.go, batch.go) at the rate that pacer.go allows.
//
// Invariants:
//   - Each change of a record's state or holder increases its epoch, and each transaction of a job reads the epoch.
//     So nothing commits for a job after its pause, its cancellation, its end or the transfer of its lease.
//   - A checkpoint omits only rows whose batch has committed. Any batch may run again, so batches are idempotent.
//   - A job's result becomes visible in the transaction that ends it (Execution.Finish).
//
// For example, CREATE INDEX commits a record with the holder 1 and the epoch 7, and awaits its end. Node 1 sends the
// table's two spans to nodes 4 and 9, saves a checkpoint and is cut off. Node 2 becomes the global leader and commits
// the epoch 8, so the batches that node 4 still runs for epoch 7 fail. Node 2 sends out the spans of the checkpoint,
// and then commits the index together with the state SUCCEEDED.
package jobs

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/kvkey"
	"regionsql/internal/transport"
)

// Kind implements one kind of job. Its functions may run any number of times, on any node. All but Discover
// may also fail by pgerror.Raise.
type Kind struct {
	// Name is stored in each record.
	Name string
	// Run does the job's work. It returns nil once it has committed Execution.Finish. Run is called
	// again after a transient error, and after any error of an irreversible job. It is nil for attached jobs.
	Run func(context.Context, *Execution) error
	// RollBack undoes a job that has failed or was cancelled, in the transaction that ends it.
	// It is nil if the jobs are irreversible from their creation.
	RollBack func(context.Context, kv.Txn, *Execution) error
	// ProcessBatch is what Execution.ProcessSpans runs on the workers.
	ProcessBatch func(context.Context, kv.Txn, *Batch) error
	// ProcessSpan replaces ProcessBatch for a job that does not visit the current rows.
	ProcessSpan func(context.Context, *SpanWork) error
	// ServeCall answers Execution.CallWorker.
	ServeCall func(ctx context.Context, work *Work, request []byte) error
	// Discover, unless nil, creates the jobs that the cluster's state needs. The coordinator calls it
	// periodically and after Registry.WakeCoordinator.
	Discover func(context.Context) error
	// Includes, unless nil, returns a test for the payloads of the jobs that are paused and resumed together with those of
	// outerPayloads. Each job includes itself. EnsureJobs pauses a new job that a paused one includes.
	Includes func(ctx context.Context, txn kv.Txn, outerPayloads [][]byte) (isIncluded func(payload []byte) bool, err error)
	// Slots, unless nil, bounds the concurrent calls of Run.
	Slots *semaphore.Weighted
	// FailsAfterOutage rolls a job back once 58R01 has stopped a part of it for outageTimeout. It is for a job that
	// can make writers in healthy regions depend on the unavailable one. Other jobs retry without limit.
	FailsAfterOutage bool
	// IsContinuous calls Run again after any error. Only a cancellation ends such a job.
	IsContinuous bool
}

// Config configures a Registry. Only Store is required.
type Config struct {
	Store kv.Store
	// Router connects the nodes. Without it this node is the coordinator and the only worker.
	Router  *router.Router
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// CountClientRequests returns how many requests of clients the node has served so far. Without it jobs never yield.
	CountClientRequests func() uint64
	// SetPins, unless nil, keeps the sorted snapshots of the active jobs readable for a minute.
	SetPins func([]hlc.Timestamp)
	// EstimateBytes returns the size of the rows in spans, from a sample that it reads with scan.
	EstimateBytes func(spans []kvkey.Span, scan func([]kv.Scan) error) (int64, error)
	// FindMiddleKey, unless nil, returns a key that divides the stored rows of span into similar parts, or nil if it is small.
	FindMiddleKey func(span kvkey.Span) []byte
}

// Registry is a node's access to the jobs of the cluster. It is safe for concurrent use.
type Registry struct {
	config  Config
	node    clusterid.NodeID
	ctx     context.Context
	cancel  context.CancelCauseFunc
	pacer   *pacer
	metrics metrics
	// scanRequests and discoveryRequests wake the two loops of the coordinator.
	scanRequests, discoveryRequests chan struct{}
	// unredactedErrors maps the ID of a job that has just failed on this node to its *jobspb.Error.
	unredactedErrors sync.Map
	// sharedStates maps the ID and the epoch of a job to its *sharedState.
	sharedStates sync.Map

	// mutex guards the following fields, and orders the start of a task with Close.
	mutex sync.Mutex
	tasks sync.WaitGroup
	kinds map[string]*Kind
	// running holds the IDs of the jobs for which this node has a goroutine.
	running map[int64]bool
	// jobEnded is closed and replaced whenever an ID leaves running.
	jobEnded chan struct{}
}

// NewRegistry starts the node's coordinator, which is idle unless the node leads the global group, and its worker.
func NewRegistry(config Config) *Registry {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	r := &Registry{
		config: config, kinds: map[string]*Kind{}, running: map[int64]bool{}, jobEnded: make(chan struct{}),
		scanRequests: make(chan struct{}, 1), discoveryRequests: make(chan struct{}, 1),
		metrics: newMetrics(config.Metrics),
	}
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	r.pacer = r.newPacer()
	if config.Router != nil {
		r.node = config.Router.Node
		config.Router.Transport.Handle(protocol.MethodWakeCoordinator, func(transport.Request) { r.wakeLoops() })
		config.Router.Transport.Handle(protocol.MethodProcessSpan, r.serveWork)
		config.Router.Transport.Handle(protocol.MethodProbeJob, r.serveProbe)
		config.Router.Transport.Handle(protocol.MethodGetJobError, r.serveUnredactedError)
	}
	r.startTask(func() { r.repeatOnCoordinator("the search for jobs", r.scanRequests, r.startJobs) })
	r.startTask(func() { r.repeatOnCoordinator("the search for jobs", r.discoveryRequests, r.discoverJobs) })
	return r
}

// Register adds kind. Until then, the node leaves its jobs alone.
func (r *Registry) Register(kind Kind) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.kinds[kind.Name] = &kind
}

// Close stops the node's part in all jobs, which other nodes continue. It may be called more than once.
func (r *Registry) Close() {
	r.mutex.Lock()
	r.cancel(errStopping)
	r.mutex.Unlock()
	r.tasks.Wait()
}

func (r *Registry) findKind(name string) *Kind {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.kinds[name]
}

// startTask runs task in the background, unless the registry is closed.
func (r *Registry) startTask(task func()) (isStarted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	r.tasks.Go(func() {
		defer r.recoverPanic(new(error))
		task()
	})
	return true
}

// markRunning returns false if the job id is already marked.
func (r *Registry) markRunning(id int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wasRunning := r.running[id]
	r.running[id] = true
	return !wasRunning
}

func (r *Registry) unmarkRunning(id int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.running, id)
	close(r.jobEnded)
	r.jobEnded = make(chan struct{})
}

func (r *Registry) isRunning(id int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.running[id]
}

func (r *Registry) watchJobEnds() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.jobEnded
}

func (r *Registry) runTransaction(ctx context.Context, options kv.TxnOptions, body func(kv.Txn) error) error {
	return kv.RunTransaction(ctx, r.config.Store.NewSession(), options, body)
}
