package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/recovery"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// This file completes the copies of a lost region's tables: from a newer backup, or from the rows that a table had
// before a rewrite that its copy lacks.

type committedRewrite struct {
	*ddl.Rewrite
	timestamp hlc.Timestamp
	// supersededSpans are the spans of the old primary index in which rows from an earlier index are outdated.
	supersededSpans []kv.Span
}

// getBackupTimestamp returns zero if no backup has the table.
func (r *Recovery) getBackupTimestamp(layout *table.Layout) hlc.Timestamp {
	if r.backup == nil || !r.backup.HasTable(layout) {
		return 0
	}
	return hlc.Timestamp(r.backup.SnapshotTime.UnixNano())
}

// findLastImportTimestamp returns recovery.RegionPlan.LastImportAt.
func (r *Recovery) findLastImportTimestamp() (last hlc.Timestamp) {
	for _, layout := range r.layouts {
		last = max(last, r.getBackupTimestamp(layout))
		for _, rewrite := range r.rewrites[layout.Table.OID] {
			last = max(last, rewrite.timestamp)
		}
	}
	return last
}

func (r *Recovery) loadBackup(
	ctx context.Context, editor *ddl.RegionEditor, plan *recovery.RegionPlan, importer *recovery.Importer,
) error {
	if r.backup == nil {
		return nil
	}
	if err := r.skipBackupSequenceValues(ctx, editor); err != nil {
		return err
	}
	revivedColumns := map[schema.OID][]kv.ColumnID{}
	for _, layout := range r.layouts {
		for _, index := range layout.Indexes {
			importer.ReplaceIndex(index.AppendPrefix(nil, r.region), r.getBackupTimestamp(layout))
		}
		revivedColumns[layout.Table.OID] = r.listRevivedColumns(layout)
		isReplaced := func(part recovery.Part) bool { return part.CompleteThrough < r.getBackupTimestamp(layout) }
		if !slices.ContainsFunc(r.listIndexParts(plan, layout.Primary()), isReplaced) {
			continue
		}
		for _, id := range revivedColumns[layout.Table.OID] {
			r.reportOnce(fmt.Sprintf(`The backup lacks column "%s" of %s. A row has its value from the older copy, `+
				"or else NULL or the default with which the column was added.",
				layout.Table.GetColumn(id).Name, r.catalog.GetFullName(layout.Table)))
		}
	}
	return r.backup.LoadTables(r.layouts, func(pairs []kv.Pair) (err error) {
		for _, layout := range r.layouts {
			if err := r.mergeRevivedColumns(ctx, importer, layout, revivedColumns[layout.Table.OID], pairs); err != nil {
				return err
			}
			if rewrites := r.rewrites[layout.Table.OID]; len(rewrites) > 0 && r.getBackupTimestamp(layout) != 0 {
				if pairs, err = r.applyRewrites(ctx, editor, layout, rewrites, pairs); err != nil {
					return err
				}
			}
		}
		return importer.ImportRows(ctx, pairs, hlc.Timestamp(r.backup.SnapshotTime.UnixNano()))
	})
}

// listRevivedColumns returns the columns that the backup has dropped, and that a later recovery of the global group has
// brought back.
func (r *Recovery) listRevivedColumns(layout *table.Layout) (ids []kv.ColumnID) {
	saved := r.backup.Catalog.GetTable(layout.Table.OID)
	if saved == nil || !r.backup.HasTable(layout) || r.catalog.GetRecoveryID() < r.backup.SnapshotTime.UnixNano() {
		return nil
	}
	for _, column := range layout.Table.Columns {
		// A backup also omits a column whose fill is in progress.
		isFilled := slices.ContainsFunc(r.rewrites[layout.Table.OID], func(rewrite committedRewrite) bool {
			return slices.Contains(rewrite.Source.Change.Fill, column.ID)
		})
		if column.ID < saved.NextColumnID && saved.GetColumn(column.ID) == nil && !isFilled {
			ids = append(ids, column.ID)
		}
	}
	return ids
}

// mergeRevivedColumns adds the copy's values of the columns ids to pairs, if that batch of the backup has rows of layout.
func (r *Recovery) mergeRevivedColumns(
	ctx context.Context, importer *recovery.Importer, layout *table.Layout, ids []kv.ColumnID, pairs []kv.Pair,
) error {
	if len(ids) == 0 || len(pairs) == 0 || !bytes.HasPrefix(pairs[0].Key, layout.Primary().AppendPrefix(nil, r.region)) {
		return nil
	}
	isRevived := func(id kv.ColumnID) bool { return slices.Contains(ids, id) }
	compareKey := func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) }
	slices.SortFunc(pairs, func(a, b kv.Pair) int { return compareKey(a, b.Key) })
	span := kv.Span{Start: pairs[0].Key, End: slices.Concat(pairs[len(pairs)-1].Key, []byte{0})}
	return importer.VisitOlderCopies(ctx, span, r.getBackupTimestamp(layout), func(copied []kv.Pair) {
		for _, pair := range copied {
			if i, exists := slices.BinarySearchFunc(pairs, pair.Key, compareKey); exists {
				kept := pairs[i].Row.RetainColumns(func(id kv.ColumnID) bool { return !isRevived(id) })
				pairs[i].Row = kv.MergeRows(kept, pair.Row.RetainColumns(isRevived))
			}
		}
	})
}

// skipBackupSequenceValues covers the reservations that the backup has, and a later recovery of the global group has lost.
func (r *Recovery) skipBackupSequenceValues(ctx context.Context, editor *ddl.RegionEditor) error {
	if r.catalog.GetRecoveryID() < r.backup.SnapshotTime.UnixNano() {
		return nil
	}
	sequences := map[schema.OID]ddl.SavedSequence{}
	for _, relation := range r.backup.ListRelations(schema.SequenceKind) {
		sequences[relation.OID] = ddl.SavedSequence{
			Position: table.SequencePosition(r.backup.Sequences[relation.OID]), IsAscending: relation.Sequence.Increment > 0,
		}
	}
	return editor.SkipReservedValues(ctx, sequences, hlc.Timestamp(r.backup.SnapshotTime.UnixNano()))
}

func (r *Recovery) loadRewrites(ctx context.Context, editor *ddl.RegionEditor) error {
	history, err := editor.LoadRewrites(ctx)
	if err != nil {
		return err
	}
	r.rewrites, r.reportedLines = map[schema.OID][]committedRewrite{}, map[string]bool{}
	for _, layout := range r.layouts {
		for _, rewrite := range history.ListRewrites(layout.Table) {
			timestamp, err := r.Service.Host.GetGlobalWriteTimestamp(ctx, rewrite.Key)
			if err != nil {
				return err
			}
			if backupTime := r.getBackupTimestamp(layout); backupTime != 0 && (timestamp <= backupTime || !rewrite.IsInPlace()) {
				continue
			}
			r.rewrites[layout.Table.OID] = append(r.rewrites[layout.Table.OID], committedRewrite{rewrite, timestamp, nil})
		}
	}
	return nil
}

// listIndexParts returns the parts of plan that can have entries of index.
func (r *Recovery) listIndexParts(plan *recovery.RegionPlan, index *table.Index) []recovery.Part {
	return slices.DeleteFunc(slices.Clone(plan.Parts), func(part recovery.Part) bool {
		_, hasRows := kv.GetIndexSpan(index.AppendPrefix(nil, r.region), part.Span)
		return !hasRows
	})
}

// isMissingFrom is true for a part without a copy only if other groups may have the old rows.
func (c committedRewrite) isMissingFrom(part recovery.Part) bool {
	return (part.RowTimestamp != 0 || c.MovesRows()) && part.RowTimestamp < c.timestamp
}

func (r *Recovery) repeatRewrites(
	ctx context.Context, editor *ddl.RegionEditor, plan *recovery.RegionPlan, importer *recovery.Importer,
) error {
	for _, layout := range r.layouts {
		rewrites := r.rewrites[layout.Table.OID]
		for i, rewrite := range rewrites {
			if rewrite.IsInPlace() && i+1 < len(rewrites) {
				continue // The next rewrite reads the same index.
			}
			if !slices.ContainsFunc(r.listIndexParts(plan, layout.Primary()), rewrite.isMissingFrom) {
				continue
			}
			if err := r.importOldRows(ctx, editor, plan, importer, layout, i); err != nil {
				return fmt.Errorf(`repeat a rewrite of table "%s": %w`, layout.Table.Name, err)
			}
		}
	}
	return nil
}

// setSupersededSpans finds the spans in which the source of a later one of rewrites replaces that of the first. A row
// that the later source lacks there has been deleted.
func (r *Recovery) setSupersededSpans(
	ctx context.Context, editor *ddl.RegionEditor, plan *recovery.RegionPlan, importer *recovery.Importer,
	layout *table.Layout, rewrites []committedRewrite,
) error {
	uncollected, err := editor.LoadUncollectedPrefixes(ctx)
	if err != nil {
		return err
	}
	sourceCreatedAt := rewrites[0].timestamp
	for i := 1; i < len(rewrites); i++ {
		later := &rewrites[i]
		if later.IsInPlace() {
			continue
		}
		isImported := slices.ContainsFunc(r.listIndexParts(plan, layout.Primary()), later.isMissingFrom)
		for _, prefix := range editor.ListSourcePrefixes(later.Rewrite) {
			if !isImported || !uncollected[string(prefix)] {
				continue
			}
			completeThrough, err := importer.GetRebuiltCompleteThrough(ctx, prefix, later.timestamp)
			if err != nil {
				return err
			}
			if completeThrough < later.timestamp {
				r.reportOnce(fmt.Sprintf("Table %s may lack rows or have deleted ones, because an ALTER TABLE moved it "+
					"from region %s, which was recovered since.",
					r.catalog.GetFullName(layout.Table), r.Service.Registry.Get().GetRegionName(kv.GetPartition(prefix).Home)))
			}
			if completeThrough < sourceCreatedAt {
				continue
			}
			later.supersededSpans = append(later.supersededSpans, importer.ListCompleteSpans(prefix, sourceCreatedAt)...)
		}
		sourceCreatedAt = later.timestamp
	}
	return nil
}

// importOldRows converts and imports the primary index that the table's rewrite at index was the last to read.
func (r *Recovery) importOldRows(
	ctx context.Context, editor *ddl.RegionEditor, plan *recovery.RegionPlan, importer *recovery.Importer,
	layout *table.Layout, index int,
) error {
	rewrites := slices.Clone(r.rewrites[layout.Table.OID])
	if err := r.setSupersededSpans(ctx, editor, plan, importer, layout, rewrites[index:]); err != nil {
		return err
	}
	rewrite := rewrites[index]
	visitor := recovery.CopyVisitor{Timestamp: rewrite.timestamp}
	visitor.VisitPage = func(pairs []kv.Pair, completeThrough hlc.Timestamp) error {
		if rewrite.IsInPlace() && (completeThrough >= rewrite.timestamp || completeThrough < r.getBackupTimestamp(layout)) {
			return nil
		}
		first := index
		for first > 0 && rewrites[first-1].IsInPlace() && completeThrough < rewrites[first-1].timestamp {
			first--
		}
		converted, err := r.convertRows(ctx, editor, layout, rewrites[first:], pairs)
		if err != nil {
			return err
		}
		return importer.ImportRows(ctx, converted, rewrite.timestamp)
	}
	visitor.OnIncomplete = func(region kv.RegionID, completeThrough hlc.Timestamp) {
		reason := "a region that has no complete copy of them"
		if completeThrough != 0 {
			reason = fmt.Sprintf("region %s, whose copy is complete through %s",
				r.Service.Registry.Get().GetRegionName(region), r.formatCompleteThrough(completeThrough))
		}
		r.reportOnce(fmt.Sprintf("Table %s may lack rows that an ALTER TABLE moved from %s.",
			r.catalog.GetFullName(layout.Table), reason))
	}
	for _, prefix := range editor.ListSourcePrefixes(rewrite.Rewrite) {
		otherSpans, err := importer.VisitCopies(ctx, prefix, visitor)
		if rewrite.IsInPlace() {
			importer.ReplaceIndex(prefix, rewrite.timestamp)
		} else if err == nil {
			err = editor.VisitPages(ctx, otherSpans, func(pairs []kv.Pair) error {
				return visitor.VisitPage(pairs, hlc.MaxTimestamp)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Recovery) reportOnce(line string) {
	if !r.reportedLines[line] {
		r.reportedLines[line] = true
		r.Report(line)
	}
}

// applyRewrites reports each row that it cannot convert, and each column whose values it cannot reproduce.
func (r *Recovery) applyRewrites(
	ctx context.Context, editor *ddl.RegionEditor, layout *table.Layout, rewrites []committedRewrite, pairs []kv.Pair,
) (_ []kv.Pair, err error) {
	name := r.catalog.GetFullName(layout.Table)
	for _, rewrite := range rewrites {
		pairs = slices.DeleteFunc(pairs, func(pair kv.Pair) bool {
			return slices.ContainsFunc(rewrite.supersededSpans, func(span kv.Span) bool { return span.Contains(pair.Key) })
		})
		reportFailure := func(failure dml.ConversionFailure) {
			outcome := "is omitted"
			if len(failure.Substitutions) > 0 {
				outcome = "has " + strings.Join(failure.Substitutions, " and ")
			} else if rewrite.IsInPlace() {
				outcome = "has NULL in an added column"
			}
			r.Report(fmt.Sprintf("Row (%s) of %s %s, because a later ALTER TABLE cannot convert it: %v.",
				failure.Values, name, outcome, failure.Cause))
		}
		var volatileColumns []string
		pairs, volatileColumns, err = editor.ConvertRows(ctx, r.Session, rewrite.Rewrite, pairs, reportFailure)
		if err != nil {
			return nil, err
		}
		if rewrite.Conversion.HasExhaustedSequence {
			r.reportOnce(fmt.Sprintf("A sequence of %s is exhausted, so some rows have values outside of its range.", name))
		}
		for _, column := range volatileColumns {
			r.reportOnce(fmt.Sprintf(`Column "%s" of %s is computed again, and its values may differ from the lost ones.`,
				column, name))
		}
	}
	return pairs, nil
}

// convertRows applies rewrites to pairs, and returns the resulting entries of the indexes of layout.
func (r *Recovery) convertRows(
	ctx context.Context, editor *ddl.RegionEditor, layout *table.Layout, rewrites []committedRewrite, pairs []kv.Pair,
) ([]kv.Pair, error) {
	pairs, err := r.applyRewrites(ctx, editor, layout, rewrites, pairs)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(pairs, func(pair kv.Pair) bool {
		return !slices.ContainsFunc(layout.Indexes, func(index *table.Index) bool {
			return bytes.HasPrefix(pair.Key, index.AppendPrefix(nil, r.region))
		})
	}), nil
}

// prepareSchema keeps statements from relying on what may not hold for the recovered rows: an index or a serial
// record that is newer than their source, or any index if a commit may be partial.
func (r *Recovery) prepareSchema(ctx context.Context, editor *ddl.RegionEditor, plan *recovery.RegionPlan) (err error) {
	var unrepaired []schema.OID
	var serialIndexes []*table.Index
	for _, layout := range r.layouts {
		isNewerThanSource := func(key []byte, index *table.Index) bool {
			timestamp, readErr := r.Service.Host.GetGlobalWriteTimestamp(ctx, key)
			err = cmp.Or(err, readErr)
			return slices.ContainsFunc(r.listIndexParts(plan, index), func(part recovery.Part) bool {
				return max(part.CompleteThrough, r.getBackupTimestamp(layout)) < timestamp
			})
		}
		for _, index := range layout.Indexes {
			mayBePartial := (plan.PartialCount > 0 || plan.MayHaveMorePartial) && len(r.listIndexParts(plan, index)) > 0
			if len(layout.Indexes) > 1 && (mayBePartial || isNewerThanSource(layout.Table.GetKey(), index)) {
				unrepaired = append(unrepaired, layout.Table.OID)
			}
			if !index.HasSerialRecord() {
				continue
			}
			key := index.GetSerialRecordKey()
			if isNewerThanSource(key, index) || isNewerThanSource(key, layout.Primary()) {
				serialIndexes = append(serialIndexes, index)
			}
		}
	}
	if err != nil {
		return err
	}
	return editor.PrepareForRecoveredRows(ctx, unrepaired, serialIndexes)
}

// describeTableSources returns the columns "source" and "complete through" for each lost part of a table.
func (r *Recovery) describeTableSources(plan *recovery.RegionPlan, layout *table.Layout) (descriptions []string) {
	for _, part := range r.listIndexParts(plan, layout.Primary()) {
		// The old rows of such a rewrite may be in another group, which may have deleted them.
		hasMovedRows := func(rewrite committedRewrite) bool { return rewrite.isMissingFrom(part) && rewrite.MovesRows() }
		description := describeSource(part.Source) + "\t" + r.formatCompleteThrough(part.CompleteThrough)
		switch {
		case part.CompleteThrough < r.getBackupTimestamp(layout):
			description = "the backup\t" + r.formatCompleteThrough(r.getBackupTimestamp(layout))
		case part.Node == 0:
			description = "no copy\tits rows are lost"
			if slices.ContainsFunc(r.rewrites[layout.Table.OID], hasMovedRows) {
				description += ", except those that other groups still have from before an ALTER TABLE"
			}
		case part.CompleteThrough == 0:
			description = describeSource(part.Source) + "\tit lacks rows that were being moved"
		case slices.ContainsFunc(r.rewrites[layout.Table.OID], hasMovedRows):
			description += ", but it may lack rows that a later ALTER TABLE moved"
		}
		descriptions = append(descriptions, description)
	}
	slices.Sort(descriptions)
	return slices.Compact(descriptions)
}
