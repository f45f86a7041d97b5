package expiry

import (
	"google.golang.org/protobuf/proto"

	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// This file lets a backup keep the pauses.

// FindPausedTable returns the table of record if that is a paused expiry job, and otherwise zero. record may be nil.
func FindPausedTable(record *jobspb.Record) schema.OID {
	payload := new(jobspb.RowExpiry)
	if record.GetKind() != kind || record.State != jobspb.State_PAUSED || proto.Unmarshal(record.Payload, payload) != nil {
		return 0
	}
	return payload.Table
}

// CreatePausedJobs creates the jobs of relation, which txn publishes in catalog.
func CreatePausedJobs(txn kv.Txn, store kv.Store, catalog *schema.Catalog, relation *schema.Table) error {
	for _, definition := range defineJobs(txn, store, catalog, relation) {
		if err := jobs.CreatePaused(txn, definition); err != nil {
			return err
		}
	}
	return nil
}
