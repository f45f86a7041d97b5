package dml

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// substitution removes one step that can fail from the schema.Change of a table, so that ConvertRows keeps the row.
type substitution struct {
	description string
	applyTo     func(source *schema.Table)
}

func setConversion(source *schema.Table, id kvrow.ColumnID, expression string) {
	if source.Change.Conversions == nil {
		source.Change.Conversions = map[kvrow.ColumnID]string{}
	}
	source.Change.Conversions[id] = expression
}

func listSubstitutions(source *schema.Table) (substitutions []substitution) {
	target := source.Change.Target
	for _, column := range target.Columns {
		if id := column.ID; slices.Contains(source.Change.Fill, id) {
			storeNull := func(source *schema.Table) {
				change := source.Change
				change.Fill = slices.DeleteFunc(change.Fill, func(filled kvrow.ColumnID) bool { return filled == id })
				change.Target.GetColumn(id).Generated = ""
				setConversion(source, id, "NULL")
			}
			substitutions = append(substitutions, substitution{fmt.Sprintf(`NULL in column "%s"`, column.Name), storeNull})
		}
	}
	for _, index := range target.Indexes[1:] {
		omitIndex := func(source *schema.Table) {
			target := source.Change.Target
			target.Indexes = slices.DeleteFunc(target.Indexes, func(other schema.Index) bool { return other.OID == index.OID })
		}
		if !source.HasStorage(index.StorageID) {
			substitutions = append(substitutions, substitution{fmt.Sprintf(`no entry in index "%s"`, index.Name), omitIndex})
		}
	}
	return substitutions
}

// chooseSubstitutions describes a minimal set of substitutions with which convertRow, which has failed for source,
// succeeds. That set is the one of its last successful call.
func chooseSubstitutions(
	source *schema.Table, convertRow func(substituted *schema.Table) error,
) (descriptions []string, transientErr error) {
	isSufficient := func(substitutions []substitution) bool {
		substituted := schema.Clone(source)
		for _, s := range substitutions {
			s.applyTo(substituted)
		}
		err := convertRow(substituted)
		if err != nil && isTransientError(err) {
			transientErr = err
		}
		return err == nil
	}
	needed := listSubstitutions(source)
	if len(needed) == 0 || !isSufficient(needed) {
		return nil, transientErr
	}
	for i := 0; i < len(needed); {
		if fewer := slices.Delete(slices.Clone(needed), i, i+1); len(fewer) > 0 && isSufficient(fewer) {
			needed = fewer
		} else {
			descriptions = append(descriptions, needed[i].description)
			i++
		}
	}
	return descriptions, transientErr
}

// overflowBlock holds the unused results of table.Sequences.ReserveOverflowIndexes, from next to before end.
type overflowBlock struct{ next, end, usedCount int64 }

// A block grows with the number of used values, so at most minOverflowBlockSize or an eighth of them are wasted.
const minOverflowBlockSize, overflowBlockDivisor = 32, 8

// replaceExhaustedValue passes the results of nextval on, unless the sequence is exhausted: the lost backfill has used
// its values already. The replacement lies outside of the sequence's range, so no surviving row has drawn it.
func (s *conversionSession) replaceExhaustedValue(ctx context.Context, relation *schema.Table, value int64, err error) (int64, error) {
	if err == nil || pgerror.GetCode(err) != pgerrcode.SequenceGeneratorLimitExceeded {
		return value, err
	}
	v, sequence := s.conversion, relation.Sequence
	block := v.overflowBlocks[relation.OID]
	if block.next == block.end {
		size := max(minOverflowBlockSize, block.usedCount/overflowBlockDivisor)
		first, err := s.recorded.sequences.ReserveOverflowIndexes(ctx, relation.OID, block.end, size)
		if err != nil {
			return 0, err
		}
		block.next, block.end = first, first+size
		v.overflowBlocks[relation.OID] = block
	}
	_, lowest, highest, _ := sequence.Type.EscrowRange()
	switch {
	case sequence.Minimum > lowest+block.next:
		value = sequence.Minimum - 1 - block.next
	case sequence.Maximum < highest-block.next:
		value = sequence.Maximum + 1 + block.next
	default:
		return 0, err
	}
	v.overflowBlocks[relation.OID] = overflowBlock{block.next + 1, block.end, block.usedCount + 1}
	v.HasExhaustedSequence = true
	return value, nil
}
