package admin

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kvrow"
	"regionsql/internal/recovery"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/table"
)

// This file supplies the tables for which a backup is newer than the sources of a lost region.

func (r *Recovery) openBackup(input io.Reader) (err error) {
	if r.backup, err = backup.OpenRegionSource(input, r.Cluster, r.region); err != nil {
		return err
	}
	r.reportedLines = map[string]bool{}
	// Its rows may depend on lost schema changes and sequence reservations.
	snapshot := hlc.Timestamp(r.backup.SnapshotTime.UnixNano())
	containsSnapshot := func(lost frontier.LostPeriod) bool { return lost.After < snapshot && snapshot <= lost.Through }
	if slices.ContainsFunc(r.Service.Host.GetExports().LostPeriods, containsSnapshot) {
		return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
			"the backup is from %s, a time that the recovery of the global group has lost; use an earlier backup, "+
				"or restore this one into a new cluster", recovery.FormatTimestamp(snapshot))
	}
	return nil
}

// getBackupTimestamp returns zero if no backup has the table.
func (r *Recovery) getBackupTimestamp(layout *table.Layout) hlc.Timestamp {
	if r.backup == nil || !r.backup.HasTable(layout) {
		return 0
	}
	return hlc.Timestamp(r.backup.SnapshotTime.UnixNano())
}

func (r *Recovery) loadBackup(ctx context.Context, editor *ddl.RegionEditor, importer *recovery.Importer) error {
	if r.backup == nil {
		return nil
	}
	history, err := editor.LoadFills(ctx)
	if err != nil {
		return err
	}
	fills := map[*table.Layout][]*ddl.Fill{}
	for _, layout := range r.layouts {
		for _, index := range layout.Indexes {
			importer.ReplaceIndex(index.AppendPrefix(nil, r.region), r.getBackupTimestamp(layout))
		}
		if saved := r.backup.Catalog.GetTable(layout.Table.OID); saved != nil && r.backup.HasTable(layout) {
			// A backup omits a dropped column, and one whose fill is in progress.
			isMissing := func(id kvrow.ColumnID) bool {
				return id >= saved.NextColumnID || saved.GetColumn(id) == nil && layout.Table.GetColumn(id) != nil
			}
			fills[layout] = slices.DeleteFunc(history.ListFills(layout.Table), func(fill *ddl.Fill) bool {
				return !slices.ContainsFunc(fill.Source.Change.Fill, isMissing)
			})
		}
	}
	return r.backup.LoadTables(r.layouts, func(pairs []kv.Pair) (err error) {
		for _, layout := range r.layouts {
			for _, fill := range fills[layout] {
				if pairs, err = r.repeatFill(ctx, editor, r.catalog.GetFullName(layout.Table), fill, pairs); err != nil {
					return err
				}
			}
		}
		return importer.ImportRows(ctx, pairs, hlc.Timestamp(r.backup.SnapshotTime.UnixNano()))
	})
}

func (r *Recovery) reportOnce(line string) {
	if !r.reportedLines[line] {
		r.reportedLines[line] = true
		r.Report(line)
	}
}

// repeatFill reports each row that it cannot fill, and each column whose values it cannot reproduce.
func (r *Recovery) repeatFill(
	ctx context.Context, editor *ddl.RegionEditor, tableName string, fill *ddl.Fill, pairs []kv.Pair,
) ([]kv.Pair, error) {
	reportFailure := func(failure dml.ConversionFailure) {
		outcome := "NULL in an added column"
		if len(failure.Substitutions) > 0 {
			outcome = strings.Join(failure.Substitutions, " and ")
		}
		r.Report(fmt.Sprintf("Row (%s) of %s has %s, because a later ALTER TABLE cannot convert it: %v.",
			failure.Values, tableName, outcome, failure.Cause))
	}
	pairs, volatileColumns, err := editor.ConvertRows(ctx, r.Session, fill, pairs, reportFailure)
	if fill.Conversion.HasExhaustedSequence {
		r.reportOnce(fmt.Sprintf("A sequence of %s is exhausted, so some rows have values outside of its range.", tableName))
	}
	for _, column := range volatileColumns {
		r.reportOnce(fmt.Sprintf(`Column "%s" of %s is computed again, and its values may differ from the lost ones.`,
			column, tableName))
	}
	return pairs, err
}
