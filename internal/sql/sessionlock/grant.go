package sessionlock

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// A grant is a lease, so that the locks of a dead node become free. Its holder relies on it for
// leaseValidity. The rest of leaseDuration covers the time to notice that, a commit in flight and clock skew.
const (
	leaseDuration    = 45 * time.Second
	leaseValidity    = 30 * time.Second
	renewalInterval  = 3 * time.Second
	operationTimeout = 6 * time.Second
)

const (
	grantsColumn kv.ColumnID = 1
	// fencingFlag is added to the stored mode of a grant that has isFencing set.
	fencingFlag Mode = 0x40
)

var errOperationTimeout = pgerror.New(pgerror.RegionUnavailable,
	"the global log did not record the lock within %s", operationTimeout)

type grant struct {
	owner  owner
	mode   Mode
	expiry hlc.Timestamp
	// isFencing is set if the holder of a table lock could not ask every node for the table's users.
	isFencing bool
}

// grantList is the content of a lock's row, which exists only while it has grants.
type grantList []grant

func (l *grantList) Code(c *codec.Codec) {
	codec.Slice(c, (*[]grant)(l), func(c *codec.Codec, g *grant) {
		stored := g.mode
		if g.isFencing {
			stored |= fencingFlag
		}
		codec.Uint(c, &g.owner)
		codec.Uint(c, &stored)
		codec.Int(c, &g.expiry)
		g.mode, g.isFencing = stored&^fencingFlag, stored&fencingFlag != 0
		if int(g.mode) >= len(modes) {
			c.Fail()
		}
	})
}

// decodeGrants returns the grants of row, which may be nil, that have not expired at now.
func decodeGrants(row kv.Row, now hlc.Timestamp) (grants grantList, err error) {
	fields := row.Fields()
	if fields.Next() {
		err = codec.Decode(fields.Bytes, &grants)
	}
	return slices.DeleteFunc(grants, func(g grant) bool { return g.expiry < now }), err
}

// getKeyPrefix puts table locks under the read lease, because every statement depends on them.
func getKeyPrefix(space Space) []byte {
	partition := kv.UnleasedGlobal
	if space == TableSpace {
		partition = kv.LeasedGlobal
	}
	return append(kv.AppendIndexPrefix(nil, partition, kv.SchemaKeyspace, schema.AdvisoryLockIndex), byte(space))
}

// grantStore is one session's access to the rows that record grants.
type grantStore struct {
	manager  *Manager
	database schema.OID
	owner    owner
	// unsettled counts the grants that are committed but that a read may still miss.
	unsettled sync.WaitGroup
}

func (s *grantStore) getKey(id ID) []byte {
	key := binary.BigEndian.AppendUint32(getKeyPrefix(id.Space), s.database)
	return binary.BigEndian.AppendUint64(key, uint64(id.Key))
}

// decodeKey returns the ID.Key within the result of getKey.
func decodeKey(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[len(key)-8:])) }

// readGrants returns the session's grant of lock, or nil, and the other grants of its row.
func (s *grantStore) readGrants(ctx context.Context, txn kv.Txn, lock Lock) (own *grant, others grantList, err error) {
	var rows [1]kv.Row
	options := kv.ReadOptions{Columns: kv.AllColumns, SeeStatementWrites: true}
	if err := txn.Get(ctx, [][]byte{s.getKey(lock.ID)}, options, rows[:]); err != nil {
		return nil, nil, err
	}
	grants, err := decodeGrants(rows[0], txn.ReadTimestamp())
	for _, g := range grants {
		if g.owner == s.owner && g.mode == lock.Mode {
			own = &g
		} else {
			others = append(others, g)
		}
	}
	return own, others, err
}

// writeGrants replaces the row of lock by others and, unless it is nil, own with a new lease.
func (s *grantStore) writeGrants(txn kv.Txn, lock Lock, own *grant, others grantList) error {
	grants := others
	if own != nil {
		own.expiry = txn.ReadTimestamp().Add(leaseDuration)
		grants = append(grants, *own)
	}
	if len(grants) == 0 {
		return txn.Delete(s.getKey(lock.ID))
	}
	row := kv.NewRow(nil).AppendBytes(grantsColumn, codec.Append(nil, &grants))
	return txn.Put(s.getKey(lock.ID), row, kv.AllColumns)
}

// tryGrants grants locks in one commit, up to the first for which listBlockers finds any among the other
// grants. It returns blockers only if it has granted none.
func (s *grantStore) tryGrants(ctx context.Context, locks []Lock,
	listBlockers func(Lock, grantList) []owner) (granted []Lock, blockers []owner, err error) {
	err = s.commitGrants(ctx, func(ctx context.Context, txn kv.Txn) error {
		granted = nil
		for _, lock := range locks {
			_, others, err := s.readGrants(ctx, txn, lock)
			blockers = listBlockers(lock, others)
			if err != nil || len(blockers) > 0 {
				return err
			}
			if err := s.writeGrants(txn, lock, &grant{owner: s.owner, mode: lock.Mode}, others); err != nil {
				return err
			}
			granted = append(granted, lock)
		}
		return nil
	})
	switch {
	case pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown:
		s.revokeGrants(granted)
		return nil, nil, cmp.Or(context.Cause(ctx), error(errOperationTimeout))
	case err != nil:
		return nil, nil, err
	case len(granted) > 0:
		return granted, nil, nil
	}
	return nil, blockers, nil
}

// commitGrants runs a transaction, but does not wait for its commit timestamp to settle. Exclusion does
// not need that: a rival that misses the grant writes the same row, and the log's order refuses it (S9).
func (s *grantStore) commitGrants(ctx context.Context, body func(context.Context, kv.Txn) error) error {
	outcomes := make(chan error, 2)
	s.unsettled.Go(func() {
		ctx, cancel := context.WithTimeoutCause(ctx, operationTimeout, errOperationTimeout)
		defer cancel()
		options := kv.TxnOptions{OnDecided: func() { outcomes <- nil }}
		outcomes <- s.manager.runTransaction(ctx, options, func(txn kv.Txn) error { return body(ctx, txn) })
	})
	return <-outcomes
}

// changeGrants replaces the session's grant of each of locks, if it has one, by the result of change.
func (s *grantStore) changeGrants(ctx context.Context, locks []Lock, change func(*grant) *grant) error {
	ctx, cancel := context.WithTimeoutCause(ctx, operationTimeout, errOperationTimeout)
	defer cancel()
	err := s.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		for _, lock := range locks {
			own, others, err := s.readGrants(ctx, txn, lock)
			if err == nil && own != nil {
				err = s.writeGrants(txn, lock, change(own), others)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown {
		return errOperationTimeout // 40003 would describe the client's transaction.
	}
	return err
}

// renewGrants may miss an unsettled grant, whose lease is new anyway.
func (s *grantStore) renewGrants(ctx context.Context, locks []Lock) error {
	return s.changeGrants(ctx, locks, func(own *grant) *grant { return own })
}

func (s *grantStore) markFencing(ctx context.Context, lock Lock) error {
	return s.changeGrants(ctx, []Lock{lock}, func(own *grant) *grant {
		own.isFencing = true
		return own
	})
}

// revokeGrants cannot fail: a grant that it does not remove expires.
func (s *grantStore) revokeGrants(locks []Lock) {
	s.unsettled.Wait()
	err := s.changeGrants(s.manager.ctx, locks, func(*grant) *grant { return nil })
	if err != nil && !errors.Is(err, context.Canceled) {
		s.manager.config.Logger.Warn("locks stay held until their lease ends", "count", len(locks), "error", err)
	}
}
