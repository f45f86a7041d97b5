// Package expiry deletes the rows that have outlived the ttl of their table.
//
// Each home of such a table has one job, so an unavailable region delays no other. The job scans its rows again and again.
// The expired rows of a batch are deleted by one DELETE in a session of the table's owner, which tests them again under their locks.
package expiry

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	kind = "row expiry"
	// The pause after a scan is pauseFactor times its duration, within these bounds.
	pauseFactor = 9
	minPause    = 15 * time.Second
	maxPause    = time.Hour
	// schemaPollInterval bounds how long a pausing job outlasts its table's ttl.
	schemaPollInterval = 5 * time.Second
)

// Session is a session without a client.
type Session interface {
	// RunStatement runs body, once or more often, as a writing statement in its own transaction.
	RunStatement(text string, body func(*executor.Executor) error) error
	Close()
}

// SessionOpener starts a Session of the schema.Catalog.GetExpressionRole of relation, with the startup parameters of a client. It ends with ctx.
type SessionOpener func(ctx context.Context, catalog *schema.Catalog, relation *schema.Table, parameters map[string]string) (Session, error)

type service struct {
	node        *executor.Node
	registry    *jobs.Registry
	openSession SessionOpener
}

// RegisterJobs lets this node coordinate the jobs, and work for them.
func RegisterJobs(registry *jobs.Registry, node *executor.Node, openSession SessionOpener) {
	s := service{node, registry, openSession}
	registry.Register(jobs.Kind{
		Name: kind, Discover: s.discoverJobs, Includes: s.matchIncludedJobs, Run: s.runScan, ProcessBatch: s.deleteExpiredRows,
	})
}

// findExpiry returns nil unless relation, which may be nil, has a ttl.
func findExpiry(catalog *schema.Catalog, relation *schema.Table) *schema.Expiry {
	parameters := catalog.GetExpiryParameters(relation)
	if parameters == (schema.ExpiryParameters{}) {
		return nil
	}
	expiry, _ := relation.ResolveExpiry(parameters) // A schema change commits only valid parameters.
	return expiry
}

// matchIncludedJobs makes a pause apply to every job of a table and of its partitions, whatever their home and owner.
func (s service) matchIncludedJobs(ctx context.Context, txn kv.Txn, outerPayloads [][]byte) (func([]byte) bool, error) {
	catalog, err := s.node.Catalogs.GetCatalog(ctx, txn)
	if err != nil {
		return nil, err
	}
	getTableOID := func(encoded []byte) schema.OID {
		payload := new(jobspb.RowExpiry)
		_ = proto.Unmarshal(encoded, payload) // runScan reports a damaged payload.
		return payload.Table
	}
	included := map[schema.OID]bool{}
	for _, payload := range outerPayloads {
		oid := getTableOID(payload)
		if relation := catalog.GetTable(oid); relation != nil && !included[oid] {
			for _, partition := range catalog.ListDescendants(relation) {
				included[partition.OID] = true
			}
		}
		included[oid] = true
	}
	return func(payload []byte) bool { return included[getTableOID(payload)] }, nil
}

func (s service) getPrimaryIndex(catalog *schema.Catalog, relation *schema.Table) *table.Index {
	return table.NewLayout(relation, catalog.GetRegions(s.node.InitialRegions)).Primary()
}

func (s service) discoverJobs(ctx context.Context) error {
	return s.registry.EnsureJobs(ctx, func(txn kv.Txn) (definitions []jobs.Definition, err error) {
		catalog, err := s.node.Catalogs.GetCatalog(ctx, txn)
		if err != nil {
			return nil, err
		}
		for _, relation := range catalog.FilterTables(func(relation *schema.Table) bool { return findExpiry(catalog, relation) != nil }) {
			definitions = append(definitions, defineJobs(txn, s.node.Store, catalog, relation)...)
		}
		return definitions, nil
	})
}

func defineJobs(txn kv.Txn, store kv.Store, catalog *schema.Catalog, relation *schema.Table) (definitions []jobs.Definition) {
	for _, home := range table.NewLayout(relation, catalog.GetRegions(store.InitialRegions())).Homes {
		description := catalog.GetFullName(relation)
		if home != clusterid.GlobalHome {
			description += " in " + store.GetRegionName(home)
		}
		definitions = append(definitions, jobs.Definition{
			ID: deriveJobID(txn, catalog, relation, home), Kind: kind, Description: description, Owner: relation.Owner,
			Payload: &jobspb.RowExpiry{Table: relation.OID, Home: uint32(home), Owner: relation.Owner}, IsIrreversible: true, RedactsErrors: true,
		})
	}
	return definitions
}

// deriveJobID identifies the only job that may delete the rows of relation in home. A table with other ancestors thus gets
// a new job, which starts paused if one of theirs is.
func deriveJobID(txn kv.Txn, catalog *schema.Catalog, relation *schema.Table, home clusterid.RegionID) int64 {
	subject := []any{relation.OID, home, relation.Owner}
	for bound := relation.PartitionBound; bound != nil && txn.GetClusterVersion() >= clusterversion.Version6; {
		subject, bound = append(subject, bound.Parent), catalog.GetTable(bound.Parent).PartitionBound
	}
	return jobs.DeriveID(kind, subject...)
}

// listSpans returns none once the job has nothing more to do.
func (s service) listSpans(ctx context.Context, txn kv.Txn, jobID int64, payload *jobspb.RowExpiry) []kvkey.Span {
	catalog := pgerror.Must(s.node.Catalogs.GetCatalog(ctx, txn))
	relation := catalog.GetTable(payload.Table)
	if findExpiry(catalog, relation) == nil || deriveJobID(txn, catalog, relation, clusterid.RegionID(payload.Home)) != jobID {
		return nil
	}
	return slices.DeleteFunc(s.getPrimaryIndex(catalog, relation).ListSpans(), func(span kvkey.Span) bool {
		return kvkey.GetPartition(span.Start).Home != clusterid.RegionID(payload.Home)
	})
}

func (s service) runScan(ctx context.Context, job *jobs.Execution) error {
	payload := new(jobspb.RowExpiry)
	pgerror.Raise(job.DecodePayload(payload))
	var spans []kvkey.Span
	for isDue := false; !isDue; {
		pgerror.Raise(job.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
			if spans = s.listSpans(ctx, txn, job.GetID(), payload); len(spans) == 0 {
				return job.Finish(ctx, txn)
			}
			return nil
		}))
		if len(spans) == 0 {
			return nil
		}
		pause := time.Until(time.UnixMicro(payload.NextScanTime))
		isDue = pause <= 0
		pgerror.Raise(ctxtime.Sleep(ctx, min(pause, schemaPollInterval)))
	}
	if missingCount := pgerror.Must(s.countMissingDependents(ctx, job, payload.Table)); missingCount > 0 {
		job.RecordWarning(ctx, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
			"a scan was skipped, because %d foreign keys and triggers of the table's dump were missing; after a partial load, RESET (%s)",
			missingCount, schema.TTLAwaitedDependentsParameter))
		payload.NextScanTime = time.Now().Add(minPause).UnixMicro()
		return job.Restart(ctx, payload)
	}
	startTime := time.Now()
	keptCounts := pgerror.Must(job.ProcessSpans(ctx, jobs.Pass{Spans: spans, IsReadOnly: true}))
	for _, code := range slices.Sorted(maps.Keys(keptCounts)) {
		job.RecordWarning(ctx, pgerror.New(code, "%d expired rows were kept, because their DELETE fails", keptCounts[code]))
	}
	payload.NextScanTime = time.Now().Add(min(max(pauseFactor*time.Since(startTime), minPause), maxPause)).UnixMicro()
	return job.Restart(ctx, payload)
}
