package sessionlock

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// A grant is a lease, so that the locks of a dead node become free. Its holder relies on it for
// leaseValidity. The rest of leaseDuration covers the time to notice that, a commit in flight and clock skew.
const (
	leaseDuration   = 45 * time.Second
	leaseValidity   = 30 * time.Second
	renewalInterval = 3 * time.Second
	renewalTimeout  = 6 * time.Second
	// retryInterval follows a failed renewal or revocation.
	retryInterval = 250 * time.Millisecond
)

const (
	grantsColumn kvrow.ColumnID = 1
	tokenColumn  kvrow.ColumnID = 2
	// fencingFlag is added to the stored mode of a grant that has isFencing set.
	fencingFlag Mode = 0x40
)

var errUnconfirmedGrant = pgerror.New(pgerror.RegionUnavailable, "the global log did not confirm the lock in time")

// grantReadOptions take no row lock, which each waiter would keep for a round trip ahead of the holder's release.
var grantReadOptions = kv.ReadOptions{Columns: kvrow.AllColumns, SkipsOptionalLocks: true}

type grant struct {
	owner  owner
	mode   Mode
	expiry hlc.Timestamp
	// isFencing is set if the holder of a table lock could not ask every node for the table's users.
	isFencing bool
}

// grantList is the content of a row. It has one grant, or before format version 4 all those of a lock.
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

// decodeGrants returns the grants of row, which may be nil, that have not expired at the snapshot of txn.
func (m *Manager) decodeGrants(row kvrow.Row, txn kv.Txn) (grants grantList, err error) {
	fields := row.Fields()
	if fields.Next() {
		err = codec.Decode(fields.Bytes, &grants)
	}
	return slices.DeleteFunc(grants, func(g grant) bool { return m.isGrantExpired(g, txn.ReadTimestamp()) }), err
}

// getKeyPrefix puts table locks under the read lease, because every statement depends on them.
func getKeyPrefix(space Space) []byte {
	partition := kvkey.UnleasedGlobal
	if space == TableSpace || space == fencingTokenSpace {
		partition = kvkey.LeasedGlobal
	}
	return append(kvkey.AppendIndexPrefix(nil, partition, kvkey.SchemaKeyspace, schema.AdvisoryLockIndex), byte(space))
}

// grantStore is one session's access to the rows that record grants.
type grantStore struct {
	manager  *Manager
	database schema.OID
	owner    owner
	// unsettled counts the grants that are committed but that a read may still miss.
	unsettled sync.WaitGroup
}

// getLockPrefix returns the prefix of the keys of all grants of id. Appending to it makes a copy.
func (s *grantStore) getLockPrefix(id ID) []byte {
	key := binary.BigEndian.AppendUint32(getKeyPrefix(id.Space), s.database)
	return slices.Clip(binary.BigEndian.AppendUint64(key, uint64(id.Key)))
}

// decodeKey returns the ID.Key within a key that begins with a result of getLockPrefix.
func decodeKey(key []byte) int64 {
	const spaceAndDatabaseLength = 1 + 4
	return int64(binary.BigEndian.Uint64(key[kvkey.IndexPrefixLength+spaceAndDatabaseLength:]))
}

// getKey returns the key of the session's grant of lock. No two holders share a row. Grants of a table lock
// can coexist in every mode, because a transaction goes ahead of a locker that waits for it.
func (s *grantStore) getKey(lock Lock) []byte {
	key := s.getClaimKey(lock)
	if lock.Space == TableSpace && lock.conflictsWith(lock) {
		return binary.BigEndian.AppendUint32(key, uint32(s.owner.getPID()))
	}
	return key
}

// getClaimKey returns a key that sessions share if the mode of lock conflicts with itself.
func (s *grantStore) getClaimKey(lock Lock) []byte {
	key := append(s.getLockPrefix(lock.ID), byte(lock.Mode))
	if lock.conflictsWith(lock) {
		return key
	}
	return binary.BigEndian.AppendUint32(key, uint32(s.owner.getPID()))
}

// readGrants returns the grants that may conflict with lock, and the keys of such grants that have expired.
// It does not read those of a shared lock's own mode, so that requests for it do not conflict.
func (s *grantStore) readGrants(ctx context.Context, txn kv.Txn,
	lock Lock) (grants grantList, expiredKeys [][]byte, err error) {
	prefix := s.getLockPrefix(lock.ID)
	scans := []kv.Scan{{Span: kvkey.PrefixSpan(prefix)}}
	if !lock.conflictsWith(lock) {
		scans = append(scans, scans[0])
		scans[0].Span.End, scans[1].Span.Start = append(prefix, byte(lock.Mode)), append(prefix, byte(lock.Mode+1))
	}
	err = table.VisitPairs(ctx, txn, scans, grantReadOptions, func(pair kv.Pair) error {
		decoded, err := s.manager.decodeGrants(pair.Row, txn)
		if len(decoded) == 0 {
			expiredKeys = append(expiredKeys, pair.Key)
		}
		grants = append(grants, decoded...)
		return err
	})
	return grants, expiredKeys, err
}

// readLeaseRow returns the row at the key of held, and whether it is that grant.
func (s *grantStore) readLeaseRow(ctx context.Context, txn kv.Txn, held lease) (row kvrow.Row, isOwn bool, err error) {
	var rows [1]kvrow.Row
	err = txn.Get(ctx, [][]byte{s.getKey(held.lock)}, grantReadOptions, rows[:])
	token, hasToken := rows[0].GetInt(tokenColumn)
	return rows[0], hasToken && token == held.token, err
}

// writeGrant stores the grant of held with a new expiry.
func (s *grantStore) writeGrant(txn kv.Txn, held lease, isFencing bool) error {
	grants := grantList{{s.owner, held.lock.Mode, txn.ReadTimestamp().Add(leaseDuration), isFencing}}
	row := kvrow.NewRow(nil).AppendBytes(grantsColumn, codec.Append(nil, &grants)).AppendInt(tokenColumn, held.token)
	return txn.Put(s.getKey(held.lock), row, kvrow.AllColumns)
}

// tryGrants grants locks in one commit, up to the first for which listBlockers finds any among the other
// grants. It returns blockers only if it has granted none.
func (s *grantStore) tryGrants(ctx context.Context, locks []Lock, options Options,
	listBlockers func(Lock, grantList) []owner) (granted []lease, blockers []owner, err error) {
	token, validUntil := rand.Int64(), time.Now().Add(leaseValidity)
	err = s.commitGrants(ctx, options, func(txn kv.Txn, claims *attemptClaims) error {
		granted = nil
		for _, lock := range locks {
			grants, expiredKeys, err := s.readGrants(ctx, txn, lock)
			if err != nil {
				return err
			} else if blockers = listBlockers(lock, grants); len(blockers) > 0 {
				break
			} else if !claims.tryClaimKey(s.getClaimKey(lock)) && !options.NoWait {
				blockers = []owner{unknownOwner}
				break
			}
			for _, key := range expiredKeys {
				if err := txn.Delete(key); err != nil {
					return err
				}
			}
			granted = append(granted, lease{lock, token, validUntil})
		}
		for _, held := range granted {
			if err := s.writeGrant(txn, held, false); err != nil {
				return err
			}
		}
		return nil
	})
	switch {
	case pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown:
		s.startRevocation(granted)
		return nil, nil, convertUnknownOutcome(ctx, err)
	case err != nil:
		return nil, nil, err
	case len(granted) == 0:
		return nil, blockers, nil
	case time.Until(validUntil) < leaseValidity/2:
		// The commit took so long that the lease might end before its first renewal.
		s.startRevocation(granted)
		return s.tryGrants(ctx, locks, options, listBlockers)
	}
	return granted, nil, nil
}

// convertUnknownOutcome replaces 40003, which would describe the client's transaction.
func convertUnknownOutcome(ctx context.Context, err error) error {
	if pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown {
		return cmp.Or(context.Cause(ctx), error(errUnconfirmedGrant))
	}
	return err
}

// commitGrants runs a transaction, but does not wait for its commit timestamp to settle. Exclusion does
// not need that: a rival that misses the grant has read its key, and the log's order refuses it (S9).
func (s *grantStore) commitGrants(ctx context.Context, options Options,
	body func(kv.Txn, *attemptClaims) error) error {
	outcomes := make(chan error, 2)
	timeouts := kv.StatementOptions{
		UnavailableTimeout: options.UnavailableTimeout, UnavailableTime: new(kv.UnavailableTime),
	}
	s.unsettled.Go(func() {
		claims := &attemptClaims{manager: s.manager}
		defer claims.releaseKeys()
		txnOptions := kv.TxnOptions{OnDecided: func() { outcomes <- nil }}
		outcomes <- s.manager.runTransaction(ctx, txnOptions, func(txn kv.Txn) error {
			txn.BeginStatement(timeouts)
			return body(txn, claims)
		})
	})
	return <-outcomes
}

// renewGrants returns those of leases that it has renewed. It may miss an unsettled grant.
func (s *grantStore) renewGrants(ctx context.Context, leases []lease) (renewed []lease, err error) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	err = s.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		renewed = nil
		for _, held := range leases {
			row, isOwn, err := s.readLeaseRow(ctx, txn, held)
			if err != nil {
				return err
			}
			grants, err := s.manager.decodeGrants(row, txn)
			if err == nil && isOwn && len(grants) > 0 {
				renewed, err = append(renewed, held), s.writeGrant(txn, held, grants[0].isFencing)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return renewed, err
}

// startRevocation removes the grants of leases in the background, and retries until they have expired.
// It closes the returned channel when it ends.
func (s *grantStore) startRevocation(leases []lease) <-chan struct{} {
	ctx, cancel := context.WithTimeout(s.manager.ctx, leaseDuration)
	s.manager.startTask(func() {
		defer cancel()
		err := s.revokeGrants(ctx, leases)
		for err != nil && ctxtime.Sleep(ctx, retryInterval) == nil {
			err = s.revokeGrants(ctx, leases)
		}
		if err != nil && s.manager.ctx.Err() == nil {
			s.manager.config.Logger.Warn("locks stay held until their lease ends", "count", len(leases), "error", err)
		}
	})
	return ctx.Done()
}

// revokeGrants also deletes a row that it finds absent, so that its commit conflicts with an unsettled grant.
func (s *grantStore) revokeGrants(ctx context.Context, leases []lease) error {
	return s.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		for _, held := range leases {
			row, isOwn, err := s.readLeaseRow(ctx, txn, held)
			if err == nil && (isOwn || row == nil) {
				err = txn.Delete(s.getKey(held.lock))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// tryFencing marks the grant of held as fencing, unless listBlockers finds any among the other grants. Those went
// ahead of held. A fence cannot end their locks, which last until their release or the end of their lease.
func (s *grantStore) tryFencing(ctx context.Context, held lease, options Options,
	listBlockers func(Lock, grantList) []owner) (blockers []owner, err error) {
	err = s.commitGrants(ctx, options, func(txn kv.Txn, _ *attemptClaims) error {
		if _, isOwn, err := s.readLeaseRow(ctx, txn, held); err != nil || !isOwn {
			return cmp.Or(err, error(errUnconfirmedGrant))
		}
		grants, _, err := s.readGrants(ctx, txn, held.lock)
		blockers = listBlockers(held.lock, grants)
		if err != nil || len(blockers) > 0 {
			return err
		}
		if err := writeFencingTokens(txn, held); err != nil {
			return err
		}
		return s.writeGrant(txn, held, true)
	})
	s.unsettled.Wait()
	return blockers, convertUnknownOutcome(ctx, err)
}
