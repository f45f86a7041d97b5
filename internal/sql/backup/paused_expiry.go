package backup

import (
	"context"
	"slices"

	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/expiry"
	"regionsql/internal/sql/schema"
)

// A restore starts no job of its backup. Expiry jobs return by themselves, so their pauses must return with the tables.

// readPausedExpiries fills m.PausedExpiries.
func (m *Manifest) readPausedExpiries(ctx context.Context, txn kv.Txn) error {
	records, err := jobs.ListActiveRecords(ctx, txn)
	for _, record := range records {
		if oid := expiry.FindPausedTable(record); oid != 0 {
			m.PausedExpiries = append(m.PausedExpiries, oid)
		}
	}
	slices.Sort(m.PausedExpiries)
	m.PausedExpiries = slices.Compact(m.PausedExpiries)
	return err
}

// filterJobRow returns nil for the row of any job but a paused expiry, because that may have secrets, and otherwise row.
func filterJobRow(key []byte, row kvrow.Row) kvrow.Row {
	if !activeJobSpan.Contains(key) {
		return row
	} else if record, err := jobs.DecodeRecord(row); err != nil || expiry.FindPausedTable(record) == 0 {
		return nil
	}
	return row
}

var activeJobSpan = jobs.GetActiveSpan()

// restorePausedExpiries takes the restored relations by their OIDs in the backup.
func (p *restorePlan) restorePausedExpiries(txn kv.Txn, catalog *schema.Catalog, relations map[schema.OID]*schema.Table) error {
	for _, oid := range p.manifest.PausedExpiries {
		if relations[oid] == nil {
			continue
		} else if err := expiry.CreatePausedJobs(txn, p.service.Store, catalog, relations[oid]); err != nil {
			return err
		}
	}
	return nil
}
