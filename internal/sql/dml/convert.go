package dml

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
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

func (t *recordingTxn) Get(_ context.Context, _ [][]byte, _ kv.ReadOptions, rows []kvrow.Row) error {
	clear(rows)
	return nil
}

func (*recordingTxn) Delete([]byte) error { return nil }

func (t *recordingTxn) Put(key []byte, row kvrow.Row, _ kvrow.ColumnSet) error {
	t.pairs = append(t.pairs, kv.Pair{Key: bytes.Clone(key), Row: bytes.Clone(row)})
	return nil
}

// isRowError reports whether the values of a row have caused err, or an expression that fails for every row.
func isRowError(err error) bool {
	code := pgerror.GetCode(err)
	_, isInvalid := errors.AsType[plan.InvalidExpressionError](err)
	return isInvalid || pgerrcode.IsDataException(code) || pgerrcode.IsIntegrityConstraintViolation(code) ||
		pgerrcode.IsProgramLimitExceeded(code) || pgerror.IsRaised(err) || pgerrcode.IsPLpgSQLError(code)
}

// isTransientError reports whether a repetition may avoid err, which then says nothing about a row or an expression.
func isTransientError(err error) bool {
	return pgerror.GetOrigin(err) != pgerror.FromStatement
}

// Conversion is the state of the calls of ConvertRows for one schema change. It is not safe for concurrent use.
type Conversion struct {
	settings map[string]string
	// HasExhaustedSequence is set once a row has got a value outside of the range of its sequence.
	HasExhaustedSequence bool
	// overflowBlocks is indexed by the OID of a sequence.
	overflowBlocks map[schema.OID]overflowBlock
}

// NewConversion takes ChangeInputs.Settings.
func NewConversion(settings map[string]string) *Conversion {
	return &Conversion{settings: settings, overflowBlocks: map[schema.OID]overflowBlock{}}
}

func isEntryOf(index *table.Index, pair kv.Pair) bool {
	return bytes.HasPrefix(pair.Key, index.AppendPrefix(nil, kvkey.GetPartition(pair.Key).Home))
}

// ConversionFailure describes a row for which a schema change fails.
type ConversionFailure struct {
	// Values are those of the old row.
	Values string
	Cause  error
	// Substitutions describes how the new row differs from the result of the change. It is empty if the row is unchanged.
	Substitutions []string
}

// ConvertRows returns the entries that Backfill would write for those of pairs that belong to the primary index of
// source, whatever constraints they violate. The change must keep that index. If it fails for a row, ConvertRows calls
// onFailure. The result includes the unchanged pairs.
// volatileColumns names the columns that may have got other values than in the original backfill.
func (v *Conversion) ConvertRows(
	environment *plan.Environment, c *exec.Context, source *schema.Table, pairs []kv.Pair,
	onFailure func(ConversionFailure),
) (_ []kv.Pair, volatileColumns []string, _ error) {
	source = removeConstraints(source)
	c.Session = &conversionSession{c.Session, v,
		fillSession{sequences: c.Sequences, catalog: environment.Catalog, user: schema.RootRoleOID}}
	primary := table.NewLayout(source, environment.Regions).Primary()
	txn := &recordingTxn{Txn: c.Txn}
	c.Txn = txn
	backfillBatch := func(source *schema.Table, batch []kv.Pair) error {
		pairCount := len(txn.pairs)
		err := Backfill(environment, c, source, func(_ kv.ReadOptions, visit func(kv.Pair) error) (err error) {
			for i := 0; i < len(batch) && err == nil; i++ {
				err = visit(batch[i])
			}
			return err
		})
		if err != nil {
			txn.pairs = txn.pairs[:pairCount]
		}
		return err
	}
	convertFailedRow := func(pair kv.Pair, cause error) (err error) {
		failure, earlierPairs, entries := ConversionFailure{Cause: cause}, txn.pairs, []kv.Pair(nil)
		failure.Substitutions, err = chooseSubstitutions(source, func(substituted *schema.Table) error {
			txn.pairs = nil
			err := backfillBatch(substituted, []kv.Pair{pair})
			if err == nil {
				entries = txn.pairs
			}
			return err
		})
		txn.pairs = append(earlierPairs, entries...)
		if err == nil {
			failure.Values, err = formatStoredRow(plan.NewScope(environment).NewState(c), primary, pair)
			onFailure(failure)
		}
		return err
	}
	var convertBatch func([]kv.Pair) error
	convertBatch = func(batch []kv.Pair) error {
		if len(batch) == 0 {
			return nil
		}
		err := backfillBatch(source, batch)
		switch {
		case err == nil || isTransientError(err) || c.Ctx.Err() != nil:
		case len(batch) == 1:
			err = convertFailedRow(batch[0], err)
		default:
			if err := convertBatch(batch[:len(batch)/2]); err != nil {
				return err
			}
			return convertBatch(batch[len(batch)/2:])
		}
		return err
	}
	err := convertBatch(slices.DeleteFunc(slices.Clone(pairs), func(pair kv.Pair) bool {
		return !isEntryOf(primary, pair)
	}))
	if len(txn.pairs) > 0 && err == nil {
		volatileColumns, err = listVolatileColumns(environment, source)
	}
	isWritten := map[string]bool{}
	for _, pair := range txn.pairs {
		isWritten[string(pair.Key)] = true
	}
	for _, pair := range pairs {
		if !isWritten[string(pair.Key)] {
			txn.pairs = append(txn.pairs, pair)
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
