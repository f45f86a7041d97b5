package expiry

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

const (
	// splitFactor divides the rows of a DELETE that some of them have failed.
	splitFactor = 8
	// lockTimeout bounds the wait for a child row. It also covers the suspension of the read leases on a global row.
	lockTimeout = "2s"
)

var errNoClient = pgerror.Unsupported("a function that needs a client's session in the expiry of a row")

// deleteExpiredRows counts the rows that it must keep, by SQLSTATE, in batch.Counters.
func (s service) deleteExpiredRows(ctx context.Context, txn kv.Txn, batch *jobs.Batch) error {
	payload := new(jobspb.RowExpiry)
	pgerror.Raise(batch.DecodePayload(payload))
	catalog := pgerror.Must(s.node.Catalogs.GetCatalog(ctx, txn))
	relation := catalog.GetTable(payload.Table)
	expiry := findExpiry(relation)
	if expiry == nil {
		return nil
	}
	primary := s.getPrimaryIndex(catalog, relation)
	decoder, prefix := primary.NewDecoder([]int{expiry.Ordinal}), primary.AppendPrefix(nil, clusterid.RegionID(payload.Home))
	row, isExpired := make([]types.Value, len(relation.Columns)), expiry.NewFilter(time.Now())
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
	x := executor.New(s.node, executor.NewAbsentConnection(errNoClient, nil))
	values := pgerror.Must(settings.Import(relation.Owner, 0, map[string]string{"lock_timeout": lockTimeout}))
	x.Context.Ctx = ctx
	x.SetDatabase(catalog.GetNamespace(relation.Namespace).Database)
	x.Settings.Replace(values, values)
	d := deletion{x, batch, relation, func(row []types.Value) bool { return isExpired(row[expiry.Ordinal]) }}
	return d.deleteRows(keys)
}

type deletion struct {
	executor  *executor.Executor
	batch     *jobs.Batch
	relation  *schema.Table
	isExpired func(row []types.Value) bool
}

// deleteRows leaves the rows that are in use to the next scan.
func (d deletion) deleteRows(keys [][]byte) error {
	err := d.runTransaction(keys)
	code := pgerror.GetCode(err)
	isInUse := pgerror.IsRetryable(err) || code == pgerrcode.LockNotAvailable
	isRefused := pgerrcode.IsIntegrityConstraintViolation(code) || pgerrcode.IsPLpgSQLError(code) || pgerrcode.IsDataException(code)
	switch {
	case !isInUse && !isRefused:
		return err
	case len(keys) > 1:
		for part := range slices.Chunk(keys, max(len(keys)/splitFactor, 1)) {
			if err := d.deleteRows(part); err != nil {
				return err
			}
		}
	case isRefused:
		d.batch.Counters[code]++
	}
	return nil
}

func (d deletion) runTransaction(keys [][]byte) (err error) {
	t, c := d.executor.Txn, &d.executor.Context
	c.StatementTime, c.TransactionTime = time.Now(), time.Now()
	t.Start()
	defer t.EndRequest()
	defer t.RollBack()
	t.BeginRequest(sqltxn.Request{IsSingleStatement: true, IsLocal: true})
	t.BeginAttempts()
	for retry := sqltxn.RestartStatement; retry != sqltxn.NoRetry; retry, err = t.PrepareRetry(err, sqltxn.RestartStatement) {
		err = pgerror.Catch(func() { d.attemptDeletion(keys) })
	}
	return t.EndAttempts(err)
}

func (d deletion) attemptDeletion(keys [][]byte) {
	x := d.executor
	pgerror.Raise(x.Txn.BeginStatement(sqltxn.StatementStart{MayWrite: true}))
	pgerror.Raise(d.batch.CheckLease(x.Context.Ctx, x.Context.Txn))
	// After a schema change, the keys or the ttl may no longer apply.
	if !schema.Equal(x.Txn.Schema.Catalog.GetDescriptor(d.relation.OID), d.relation) {
		return
	}
	x.Txn.Schema.RecordUseOfAll()
	compiled := pgerror.Must(dml.CompileKeyDeletion(*x.NewEnvironment(""), d.relation, keys, d.isExpired))
	pgerror.Must(x.Run(executor.Frame{}, &executor.Plan{Statement: compiled}, nil, executor.SinkFunc(func([]types.Value) error { return nil })))
	pgerror.Raise(x.CommitTxn())
	x.Txn.FinishCommit()
}
