package dml

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// recordingTxn finds no row, and collects its writes.
type recordingTxn struct {
	kv.Txn
	pairs []kv.Pair
}

func (*recordingTxn) Get(_ context.Context, _ [][]byte, _ kv.ReadOptions, rows []kv.Row) error {
	clear(rows)
	return nil
}

func (*recordingTxn) Delete([]byte) error { return nil }

func (t *recordingTxn) Put(key []byte, row kv.Row, _ kv.ColumnSet) error {
	t.pairs = append(t.pairs, kv.Pair{Key: bytes.Clone(key), Row: bytes.Clone(row)})
	return nil
}

// isRowError reports whether the values of a row have caused err.
func isRowError(err error) bool {
	code := pgerror.GetCode(err)
	return pgerrcode.IsDataException(code) || pgerrcode.IsIntegrityConstraintViolation(code) ||
		pgerrcode.IsProgramLimitExceeded(code)
}

// isTransientError reports whether a repetition may avoid err, which then says nothing about a row or an expression.
func isTransientError(err error) bool {
	code := pgerror.GetCode(err)
	return code == pgerror.RegionUnavailable || pgerrcode.IsOperatorIntervention(code) || pgerrcode.IsSystemError(code) ||
		pgerrcode.IsTransactionRollback(code) || pgerrcode.IsInsufficientResources(code) ||
		pgerrcode.IsConnectionException(code) || pgerrcode.IsInternalError(code) || code == pgerrcode.LockNotAvailable
}

// ConvertRows returns the entries that Backfill would write for those of pairs that belong to the primary index of
// source, whatever constraints they violate. It passes each row that has no such entries to onFailure. If the change
// keeps the primary index, the result includes the unchanged pairs. settings is ChangeInputs.Settings.
// volatileColumns names the columns that may have got other values than in the original backfill.
func ConvertRows(
	environment *plan.Environment, c *exec.Context, source *schema.Table, settings map[string]string, pairs []kv.Pair,
	onFailure func(values string, cause error),
) (_ []kv.Pair, volatileColumns []string, _ error) {
	source = removeConstraints(source)
	c.Session = &conversionSession{c.Session, settings,
		fillSession{sequences: c.Sequences, catalog: environment.Catalog, user: schema.RootRoleOID}}
	primary, txn := table.NewLayout(source, environment.Regions).Primary(), &recordingTxn{Txn: c.Txn}
	c.Txn = txn
	var convertBatch func([]kv.Pair) error
	convertBatch = func(batch []kv.Pair) error {
		if len(batch) == 0 {
			return nil
		}
		pairCount := len(txn.pairs)
		cause := Backfill(environment, c, source, func(_ kv.ReadOptions, visit func(kv.Pair) error) (err error) {
			for i := 0; i < len(batch) && err == nil; i++ {
				err = visit(batch[i])
			}
			return err
		})
		if cause == nil || isTransientError(cause) || c.Ctx.Err() != nil {
			return cause
		}
		txn.pairs = txn.pairs[:pairCount]
		if len(batch) == 1 {
			values, err := formatStoredRow(plan.NewScope(environment).NewState(c), primary, batch[0])
			onFailure(values, cause)
			return err
		}
		if err := convertBatch(batch[:len(batch)/2]); err != nil {
			return err
		}
		return convertBatch(batch[len(batch)/2:])
	}
	err := convertBatch(slices.DeleteFunc(slices.Clone(pairs), func(pair kv.Pair) bool {
		return !bytes.HasPrefix(pair.Key, primary.AppendPrefix(nil, kv.GetPartition(pair.Key).Home))
	}))
	if len(txn.pairs) > 0 && err == nil {
		volatileColumns, err = listVolatileColumns(environment, source)
	}
	if source.HasStorage(source.Change.Target.PrimaryIndex().StorageID) {
		isWritten := map[string]bool{}
		for _, pair := range txn.pairs {
			isWritten[string(pair.Key)] = true
		}
		for _, pair := range pairs {
			if !isWritten[string(pair.Key)] {
				txn.pairs = append(txn.pairs, pair)
			}
		}
	}
	return txn.pairs, volatileColumns, err
}

// removeConstraints returns a copy of source and its target with only the constraints that a stored key needs.
func removeConstraints(source *schema.Table) *schema.Table {
	source = schema.Clone(source)
	target := source.Change.Target
	source.Checks, source.ForeignKeys, source.Change.ForeignKeys = nil, nil, nil
	target.Checks, target.ForeignKeys = nil, nil
	keyColumns := append(target.PrimaryIndex().ListColumnIDs(), target.Locality.RegionColumn)
	for i := range target.Columns {
		target.Columns[i].NotNull = slices.Contains(keyColumns, target.Columns[i].ID)
	}
	return source
}

func formatStoredRow(s *exec.State, primary *table.Index, pair kv.Pair) (string, error) {
	row, texts := make([]types.Value, primary.Layout.Width), []string(nil)
	if err := primary.NewFullDecoder().Decode(pair.Key, pair.Row, row); err != nil {
		return "", err
	}
	for ordinal, column := range primary.Layout.Table.Columns {
		if !column.Hidden {
			texts = append(texts, formatValue(s, column.Type, row[ordinal]))
		}
	}
	return strings.Join(texts, ", "), nil
}
