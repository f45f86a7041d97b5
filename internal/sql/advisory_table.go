package sql

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// A grant is a lease, so that the locks of a dead node become free. Its holder relies on it for
// lockValidity. The rest of lockLease covers the time to notice that, a commit in flight and clock skew.
const (
	lockLease            = 45 * time.Second
	lockValidity         = 30 * time.Second
	lockRenewalInterval  = 3 * time.Second
	lockOperationTimeout = 6 * time.Second
)

type lockSpace byte

// The key spaces of locks. The first two have the values of pg_locks.objsubid.
const (
	integerLockSpace lockSpace = iota + 1
	pairLockSpace
	tableLockSpace
)

type lockID struct {
	space lockSpace
	key   int64
}

type lockMode struct {
	lockID
	isShared bool
}

type lockGrant struct {
	owner    uint64
	isShared bool
	expiry   hlc.Timestamp
}

// lockGrants is column 1 of a lock's row, which exists only while it has grants.
type lockGrants []lockGrant

func (g *lockGrants) Code(c *codec.Codec) {
	codec.Slice(c, (*[]lockGrant)(g), func(c *codec.Codec, grant *lockGrant) {
		codec.Uint(c, &grant.owner)
		codec.Bool(c, &grant.isShared)
		codec.Int(c, &grant.expiry)
	})
}

// lockTable is one session's access to the rows, in the global group, that record the holders of
// advisory and table locks. Being rows, they survive leader changes, which in-memory locks do not.
type lockTable struct {
	engine   *Engine
	database schema.OID
	owner    uint64
}

func newLockTable(engine *Engine, database schema.OID) lockTable {
	return lockTable{engine, database, rand.Uint64()}
}

func (t lockTable) getKey(id lockID) []byte {
	key := append(kv.AppendIndexPrefix(nil, kv.UnleasedGlobal, kv.SchemaKeyspace, schema.AdvisoryLockIndex), byte(id.space))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, t.database), uint64(id.key))
}

// readGrants returns the unexpired grants of lock's row, apart from this session's in lock's mode.
func (t lockTable) readGrants(ctx context.Context, txn kv.Txn, lock lockMode) (others lockGrants, isGranted bool, err error) {
	var rows [1]kv.Row
	err = txn.Get(ctx, [][]byte{t.getKey(lock.lockID)}, kv.ReadOptions{Columns: kv.AllColumns, SeeStatementWrites: true}, rows[:])
	if fields := rows[0].Fields(); err == nil && fields.Next() {
		err = codec.Decode(fields.Bytes, &others)
	}
	others = slices.DeleteFunc(others, func(grant lockGrant) bool {
		isOwn := grant.owner == t.owner && grant.isShared == lock.isShared
		isGranted = isGranted || isOwn
		return isOwn || grant.expiry < txn.ReadTimestamp()
	})
	return others, isGranted, err
}

func (t lockTable) writeGrants(txn kv.Txn, lock lockMode, grants lockGrants) error {
	if len(grants) == 0 {
		return txn.Delete(t.getKey(lock.lockID))
	}
	return txn.Put(t.getKey(lock.lockID), kv.NewRow(nil).AppendBytes(1, codec.Append(nil, &grants)), kv.AllColumns)
}

func (t lockTable) addGrant(txn kv.Txn, lock lockMode, others lockGrants) error {
	return t.writeGrants(txn, lock, append(others, lockGrant{t.owner, lock.isShared, txn.ReadTimestamp().Add(lockLease)}))
}

var errLockOperationTimeout = pgerror.New(pgerror.RegionUnavailable, "the global log did not record the lock within %s", lockOperationTimeout)

// tryGrant returns the time until which the session may rely on lock, or zero if another holds it.
func (t lockTable) tryGrant(ctx context.Context, lock lockMode) (validUntil time.Time, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, lockOperationTimeout, errLockOperationTimeout)
	defer cancel()
	start := time.Now()
	err = t.engine.runSideTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		others, _, err := t.readGrants(ctx, txn, lock)
		conflicts := func(grant lockGrant) bool { return grant.owner != t.owner && !(grant.isShared && lock.isShared) }
		if validUntil = (time.Time{}); err != nil || slices.ContainsFunc(others, conflicts) {
			return err
		}
		validUntil = start.Add(lockValidity)
		return t.addGrant(txn, lock, others)
	})
	if pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown {
		t.revoke([]lockMode{lock})
		err = cmp.Or(context.Cause(ctx), error(errLockOperationTimeout))
	}
	return validUntil, err
}

// changeGrants applies change to each of locks that the session still holds.
func (t lockTable) changeGrants(ctx context.Context, locks []lockMode, change func(kv.Txn, lockMode, lockGrants) error) error {
	return t.engine.runSideTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		for _, lock := range locks {
			others, isGranted, err := t.readGrants(ctx, txn, lock)
			if err == nil && isGranted {
				err = change(txn, lock, others)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (t lockTable) renew(ctx context.Context, locks []lockMode) error {
	return t.changeGrants(ctx, locks, t.addGrant)
}

// revoke cannot fail: a grant that it does not remove expires.
func (t lockTable) revoke(locks []lockMode) {
	ctx, cancel := context.WithTimeout(t.engine.ctx, lockOperationTimeout)
	defer cancel()
	if err := t.changeGrants(ctx, locks, t.writeGrants); err != nil && !errors.Is(err, context.Canceled) {
		t.engine.config.Logger.Warn("advisory locks stay held until their lease ends", "count", len(locks), "error", err)
	}
}
