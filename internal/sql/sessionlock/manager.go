package sessionlock

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// Config configures a Manager.
type Config struct {
	Store  kv.Store
	Logger *slog.Logger
	NodeID clusterid.NodeID
	// Transport is nil if there are no other nodes.
	Transport *transport.Transport
	// ListPeers returns the other nodes of the cluster, and FindNode the node that runs a session.
	ListPeers func() []clusterid.NodeID
	FindNode  func(pid int32) clusterid.NodeID
}

// Manager holds the lock state of one node. It is safe for concurrent use.
type Manager struct {
	config Config
	ctx    context.Context
	// tableGrants is valid only while its generation is tableGeneration.
	tableGrants     atomic.Pointer[tableGrants]
	tableGeneration atomic.Uint64
	rowLocks        atomic.Pointer[rowLocks]
	// claimedKeys maps the key of a grant to its *attemptClaims.
	claimedKeys sync.Map
	expiryClock *expiryClock

	mutex   sync.Mutex
	holders map[int32]*Holder

	// taskMutex orders the start of a task with WaitForTasks.
	taskMutex sync.Mutex
	isStopped bool
	tasks     sync.WaitGroup
}

// NewManager returns a manager whose work ends with ctx.
func NewManager(ctx context.Context, config Config) *Manager {
	m := &Manager{config: config, ctx: ctx, holders: map[int32]*Holder{}, expiryClock: newExpiryClock()}
	if config.Transport != nil {
		config.Transport.Handle(protocol.MethodListTableUsers, m.serveListTableUsers)
		config.Transport.Handle(protocol.MethodGetLockWait, m.serveGetWait)
		config.Transport.Handle(protocol.MethodGetExpiryTime, m.serveGetExpiryTime)
		m.startTask(m.requestPeerExpiryTimes)
	}
	return m
}

// startTask runs task in the background, unless the manager's context has ended.
func (m *Manager) startTask(task func()) {
	m.taskMutex.Lock()
	defer m.taskMutex.Unlock()
	if !m.isStopped && m.ctx.Err() == nil {
		m.tasks.Go(task)
	}
}

// WaitForTasks waits for the renewals and revocations in progress. The manager's context must have ended.
func (m *Manager) WaitForTasks() {
	m.taskMutex.Lock()
	m.isStopped = true
	m.taskMutex.Unlock() // A task can call startTask, so the wait must not hold taskMutex.
	m.tasks.Wait()
}

// ListHolders returns the holders of all sessions of the node.
func (m *Manager) ListHolders() []*Holder {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.holders))
}

func (m *Manager) findHolder(pid int32) *Holder {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.holders[pid]
}

func (m *Manager) listNodes() []clusterid.NodeID {
	if m.config.Transport == nil {
		return []clusterid.NodeID{m.config.NodeID}
	}
	return append(m.config.ListPeers(), m.config.NodeID)
}

func (m *Manager) isLocal(node clusterid.NodeID) bool {
	return m.config.Transport == nil || node == m.config.NodeID
}

func (m *Manager) callNode(ctx context.Context, node clusterid.NodeID, method transport.Method,
	request, response codec.Message) (err error) {
	defer invariant.RecoverPanic(m.config.Logger, "a request about session locks", &err)
	ctx, cancel := context.WithTimeout(ctx, transport.MaxFailureDetectionTime)
	defer cancel()
	reply, err := m.config.Transport.Call(ctx, node, transport.Foreground, method, codec.Append(nil, request))
	if err != nil {
		return err
	}
	return codec.Decode(reply, response)
}

// runTransaction is a boundary. Each grant, renewal and revocation allows for a transaction that fails.
func (m *Manager) runTransaction(ctx context.Context, options kv.TxnOptions, body func(kv.Txn) error) (err error) {
	defer invariant.RecoverPanic(m.config.Logger, "a transaction of session locks", &err)
	return kv.RunTransaction(ctx, m.config.Store.NewSession(), options, func(txn kv.Txn) error {
		start := time.Now()
		err := body(txn)
		if err == nil {
			m.expiryClock.recordRead(start, txn.ReadTimestamp())
		}
		return err
	})
}
