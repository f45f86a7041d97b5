package expiry

import (
	"bytes"
	"context"
	"reflect"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// splitFactor divides the rows of a DELETE that some of them have failed.
const splitFactor = 8

// sessionParameters override the stored settings. lock_timeout bounds the wait for a table or a child row, and also covers
// the suspension of the read leases on a global row. local_only is a guard for clients.
var sessionParameters = map[string]string{"application_name": kind, "lock_timeout": "2s", "local_only": "off", "role": "none"}

// deleteExpiredRows counts the rows that it must keep, by SQLSTATE, in batch.Counters.
func (s service) deleteExpiredRows(ctx context.Context, txn kv.Txn, batch *jobs.Batch) error {
	payload := new(jobspb.RowExpiry)
	pgerror.Raise(batch.DecodePayload(payload))
	catalog := pgerror.Must(s.node.Catalogs.GetCatalog(ctx, txn))
	relation := catalog.GetTable(payload.Table)
	expiry := findExpiry(catalog, relation)
	if expiry == nil {
		return nil
	}
	primary := s.getPrimaryIndex(catalog, relation)
	decoder, prefix := primary.NewDecoder([]int{expiry.Ordinal}), primary.AppendPrefix(nil, clusterid.RegionID(payload.Home))
	// Unlike time.Now, the snapshot has passed the cluster's check of this node's clock.
	row, isExpired := make([]types.Value, len(relation.Columns)), expiry.NewFilter(txn.ReadTimestamp().Time())
	var keys [][]byte
	for _, pair := range pgerror.Must(batch.ReadRows(ctx, txn, kv.ReadOptions{Columns: decoder.Columns, IsUntracked: true})) {
		if !bytes.HasPrefix(pair.Key, prefix) {
			return nil // The table was truncated or rewritten during the scan.
		} else if pgerror.Raise(decoder.Decode(pair.Key, pair.Row, row)); isExpired(row[expiry.Ordinal]) {
			keys = append(keys, pair.Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	session := pgerror.Must(s.openSession(ctx, catalog, relation, sessionParameters))
	defer session.Close()
	return deletion{session, batch, relation, clusterid.RegionID(payload.Home), expiry, isExpired}.deleteRows(keys)
}

type deletion struct {
	session   Session
	batch     *jobs.Batch
	relation  *schema.Table
	home      clusterid.RegionID
	expiry    *schema.Expiry
	isExpired func(types.Value) bool
}

// deleteRows leaves the rows that are in use to the next scan. It returns only the errors that no row has caused.
func (d deletion) deleteRows(keys [][]byte) error {
	var hasReachedRows bool
	err := d.session.RunStatement("-- row expiry", func(x *executor.Executor) (err error) {
		hasReachedRows = false
		compiled := d.prepareDeletion(x, keys)
		if hasReachedRows = compiled != nil; hasReachedRows {
			_, err = x.Run(executor.Frame{}, &executor.Plan{Statement: compiled}, nil, executor.SinkFunc(func([]types.Value) error { return nil }))
		}
		return err
	})
	if err == nil || !hasReachedRows {
		return err
	}
	code, origin := pgerror.GetCode(err), pgerror.GetOrigin(err)
	switch {
	case origin == pgerror.FromInterruption && code != pgerrcode.QueryCanceled: // Fewer rows may meet statement_timeout.
		return err
	case len(keys) > 1:
		for part := range slices.Chunk(keys, max(len(keys)/splitFactor, 1)) {
			if err := d.deleteRows(part); err != nil {
				return err
			}
		}
	case origin != pgerror.FromConflict && origin != pgerror.FromLock:
		d.batch.Counters[code]++
	}
	return nil
}

// prepareDeletion takes the table locks of the result. That is nil after a schema change, when keys or the ttl may no longer apply.
func (d deletion) prepareDeletion(x *executor.Executor, keys [][]byte) *exec.Statement {
	catalog, txn := x.Txn.Schema.Catalog, x.Context.Txn
	pgerror.Raise(x.Txn.CheckWritable("DELETE"))
	pgerror.Raise(d.batch.CheckLease(x.Context.Ctx, txn))
	if !schema.Equal(catalog.GetDescriptor(d.relation.OID), d.relation) || !reflect.DeepEqual(findExpiry(catalog, d.relation), d.expiry) ||
		deriveJobID(txn, catalog, d.relation, d.home) != d.batch.GetID() {
		return nil
	}
	x.Txn.Schema.RecordUseOfAll()
	compiled := pgerror.Must(dml.CompileKeyDeletion(*x.NewEnvironment(""), d.relation, keys,
		func(row []types.Value) bool { return d.isExpired(row[d.expiry.Ordinal]) }))
	// The owner of each ancestor can define code that the deletion runs.
	if other := catalog.FindUnrelatedOwner(d.relation, x.Settings.GetUser()); other != nil && (compiled.HasTriggers || len(compiled.Routines) > 0) {
		pgerror.Raise(pgerror.New(pgerrcode.InsufficientPrivilege,
			`row expiry cannot run the functions of partition "%s", because "%s" has an unrelated owner`, d.relation.Name, other.Name))
	}
	pgerror.Raise(x.Txn.UseTables(sqltxn.ListPlanLocks(catalog, compiled)))
	return compiled
}
