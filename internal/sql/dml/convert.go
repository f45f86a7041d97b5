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

// ConvertRows returns the entries that Backfill would write for those of pairs that belong to the primary index of
// source, whatever constraints they violate. It passes each row that has no such entries to onFailure.
func ConvertRows(environment *plan.Environment, c *exec.Context, source *schema.Table, pairs []kv.Pair,
	onFailure func(values string, cause error)) ([]kv.Pair, error) {
	source = removeConstraints(source)
	primary, txn := table.NewLayout(source, environment.Regions).Primary(), &recordingTxn{Txn: c.Txn}
	c.Txn = txn
	var convertBatch func([]kv.Pair) error
	convertBatch = func(batch []kv.Pair) error {
		pairCount := len(txn.pairs)
		cause := Backfill(environment, c, source, func(_ kv.ReadOptions, visit func(kv.Pair) error) (err error) {
			for i := 0; i < len(batch) && err == nil; i++ {
				err = visit(batch[i])
			}
			return err
		})
		if !isRowError(cause) || len(batch) == 0 {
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
	return txn.pairs, err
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
