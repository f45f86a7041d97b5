package sessionlock

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/table"
	"regionsql/internal/transport"
)

// A user of a table first notes its lock in its Holder, and then looks at the node's cached grants. A
// locker first commits its grant, and then has each node drop that cache and report the notes. So at least
// one of the two sees the other.
//
// A node that does not answer may have users that the locker cannot wait for. The locker then marks its
// grant as fencing and waits until every cache has expired. From then on those users cannot commit.
const (
	tableCacheLifetime = time.Second
	// fencingDelay allows for clocks that run at different rates.
	fencingDelay = tableCacheLifetime * 5 / 4
)

// tableGrants is an immutable copy of the grants of all table locks.
type tableGrants struct {
	byRelation map[int64]grantList
	// fencingTokenRows holds the encoded fencing token rows, which are never deleted.
	fencingTokenRows map[Lock]string
	// generation and readTime are from before the read.
	generation uint64
	readTime   time.Time
	timestamp  hlc.Timestamp
	// fencingTokenKeys caches getFencingTokenKey.
	fencingTokenKeys sync.Map
}

func (m *Manager) getTableGrants(ctx context.Context, options kv.StatementOptions,
	maxAge time.Duration) (*tableGrants, error) {
	cached, generation := m.tableGrants.Load(), m.tableGeneration.Load()
	if cached != nil && cached.generation == generation && time.Since(cached.readTime) < maxAge {
		return cached, nil
	}
	loaded := &tableGrants{generation: generation, readTime: time.Now()}
	err := m.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		txn.BeginStatement(options)
		loaded.byRelation, loaded.fencingTokenRows = map[int64]grantList{}, map[Lock]string{}
		end := kvkey.PrefixSpan(getKeyPrefix(fencingTokenSpace)).End
		scans := []kv.Scan{{Span: kvkey.Span{Start: getKeyPrefix(TableSpace), End: end}}}
		readOptions := kv.ReadOptions{Columns: kvrow.AllColumns}
		defer func() { loaded.timestamp = txn.ReadTimestamp() }()
		return table.VisitPairs(ctx, txn, scans, readOptions, func(pair kv.Pair) error {
			if lock, isFencingToken := decodeFencingTokenKey(pair.Key); isFencingToken {
				loaded.fencingTokenRows[lock] = string(pair.Row)
				return nil
			}
			relation := decodeKey(pair.Key)
			grants, err := m.decodeGrants(pair.Row, txn)
			loaded.byRelation[relation] = append(loaded.byRelation[relation], grants...)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	m.tableGrants.Store(loaded)
	return loaded, nil
}

// HasConflictingGrant reports whether a session holds or awaits a LOCK TABLE that conflicts with one of locks.
// If locks is nil, every one conflicts. It precedes the commit of txn.
func (m *Manager) HasConflictingGrant(ctx context.Context, txn kv.Txn, locks []Lock,
	options kv.StatementOptions) (bool, error) {
	if locks == nil {
		locks = []Lock{anyTableWrite}
	}
	for _, lock := range locks {
		grants, err := m.getGrantsForCommit(ctx, txn, lock, options)
		if err != nil {
			return false, err
		}
		for relation, list := range grants.byRelation {
			for _, g := range list {
				if lock == anyTableWrite || lock.Key == relation && g.mode.conflictsWith(lock.Mode) {
					return true, nil
				}
			}
		}
	}
	return false, nil
}

// UseTable takes lock for the transaction without a grant, so it excludes only the locks of LockTable.
func (h *Holder) UseTable(ctx context.Context, lock Lock, options Options) (hasWaited bool, err error) {
	if h.HasTransactionLock(lock) {
		h.maybeReuseRetainedLock(lock)
		return false, nil
	}
	blockers, err := h.tryUseTable(ctx, lock, options, tableCacheLifetime)
	if err != nil || len(blockers) == 0 {
		return false, err
	}
	// A release does not drop the cache, so only a read that begins from now on proves a conflict.
	start := time.Now()
	return true, h.waitUntilUnblocked(ctx, lock, options, func() ([]owner, error) {
		return h.tryUseTable(ctx, lock, options, min(time.Since(start), pollInterval))
	})
}

func (h *Holder) tryUseTable(ctx context.Context, lock Lock, options Options, maxAge time.Duration) ([]owner, error) {
	h.setCandidate(lock)
	defer h.setCandidate(Lock{})
	grants, err := h.manager.getTableGrants(ctx, options.StatementOptions, maxAge)
	if err != nil {
		return nil, err
	}
	blockers := h.listBlockers(lock, grants.byRelation[lock.Key])
	if len(blockers) == 0 {
		h.addTransactionLock(lock)
		h.recordFencingTokenRow(lock, grants.fencingTokenRows[lock])
	}
	return blockers, nil
}

func (h *Holder) setCandidate(lock Lock) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.candidate = lock
}

func newFencedError() error {
	return pgerror.New(pgerrcode.SerializationFailure,
		"could not serialize access due to a LOCK TABLE by a node that could not reach this one")
}

// checkFencingTokens fails a transaction that changes a table whose locker has not waited for it.
func (h *Holder) checkFencingTokens(ctx context.Context, txn kv.Txn, options kv.StatementOptions) error {
	for _, lock := range h.transactional {
		if lock.Space != TableSpace || lock.Mode == AccessShare {
			continue
		}
		grants, err := h.manager.getGrantsForCommit(ctx, txn, lock, options)
		if err != nil {
			return err
		}
		// The fencing grant may be gone, and the snapshot of txn may have moved past the fence.
		if !h.hasGrant(lock) && h.recordFencingTokenRow(lock, grants.fencingTokenRows[lock]) {
			return newFencedError()
		}
		for _, g := range grants.byRelation[lock.Key] {
			if g.isFencing && g.owner != h.store.owner && g.mode.conflictsWith(lock.Mode) {
				return newFencedError()
			}
		}
	}
	return nil
}

// LockTable takes lock for the transaction, once no other transaction uses the table in a conflicting mode.
func (h *Holder) LockTable(ctx context.Context, lock Lock, options Options) error {
	if h.hasGrant(lock) {
		h.maybeReuseRetainedLock(lock)
		return nil
	}
	if err := h.obtainGrants(ctx, []Lock{lock}, options); err != nil {
		return err
	}
	h.store.unsettled.Wait()
	if err := h.waitForTableUsers(ctx, lock, options); err != nil {
		if done, leaseEnd := h.revokeGrants([]Lock{lock}); pgerror.GetCode(err) != pgerror.RegionUnavailable {
			h.session.WaitForRelease(done, leaseEnd)
		}
		return err
	}
	h.addTransactionLock(lock)
	return nil
}

func (h *Holder) waitForTableUsers(ctx context.Context, lock Lock, options Options) error {
	poll := userPoll{nodes: h.manager.listNodes()}
	err := h.waitUntilUnblocked(ctx, lock, options, func() ([]owner, error) {
		users := h.pollTableUsers(ctx, lock, &poll)
		if len(users) > 0 || !poll.hasMissedNode || ctx.Err() != nil {
			return users, context.Cause(ctx)
		}
		blockers, err := h.store.tryFencing(ctx, h.getLease(lock), options, h.listBlockers)
		if len(blockers) > 0 {
			poll = userPoll{nodes: h.manager.listNodes()} // A node that has returned by then needs no fence.
		}
		return blockers, err
	})
	if err != nil || !poll.hasMissedNode {
		return err
	}
	for _, used := range h.transactional {
		if lock.conflictsWith(used) {
			h.recordFencingTokenRow(used, string(encodeFencingTokenRow(h.getLease(lock))))
		}
	}
	return ctxtime.Sleep(ctx, fencingDelay)
}

// userPoll is the progress of waitForTableUsers.
type userPoll struct {
	// nodes may still have users. A node that has reported none gets no new ones.
	nodes         []clusterid.NodeID
	hasMissedNode bool
}

func (h *Holder) pollTableUsers(ctx context.Context, lock Lock, poll *userPoll) (users []owner) {
	replies, failures := make([]ownerList, len(poll.nodes)), make([]error, len(poll.nodes))
	var calls sync.WaitGroup
	for i, node := range poll.nodes {
		if h.manager.isLocal(node) {
			replies[i] = h.manager.listTableUsers(lock)
		} else {
			calls.Go(func() {
				failures[i] = h.manager.callNode(ctx, node, protocol.MethodListTableUsers, &lock, &replies[i])
			})
		}
	}
	calls.Wait()
	var remaining []clusterid.NodeID
	for i, node := range poll.nodes {
		others := slices.DeleteFunc(replies[i], h.store.owner.matches)
		if failures[i] != nil {
			poll.hasMissedNode = true
		} else if len(others) > 0 {
			remaining = append(remaining, node)
			users = append(users, others...)
		}
	}
	poll.nodes = remaining
	return users
}

type ownerList []owner

func (l *ownerList) Code(c *codec.Codec) { codec.Slice(c, (*[]owner)(l), codec.Uint) }

// listTableUsers returns the sessions of this node whose locks conflict with lock, which has a grant.
func (m *Manager) listTableUsers(lock Lock) (users ownerList) {
	m.tableGeneration.Add(1)
	for _, h := range m.ListHolders() {
		h.mutex.Lock()
		if lock.conflictsWith(h.candidate) || slices.ContainsFunc(h.transactional, lock.conflictsWith) {
			users = append(users, h.store.owner)
		}
		h.mutex.Unlock()
	}
	return users
}

func (m *Manager) serveListTableUsers(request transport.Request) {
	var lock Lock
	if err := codec.Decode(request.Payload, &lock); err != nil {
		request.Reply(nil)
		return
	}
	users := m.listTableUsers(lock)
	request.Reply(codec.Append(nil, &users))
}
