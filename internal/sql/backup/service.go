package backup

import (
	"context"
	"fmt"
	"io"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterversion"
	"regionsql/internal/feed"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const maxRequestBytes = 1 << 20

// Service is a node's part in backups and restores.
type Service struct {
	Store     kv.Store
	Jobs      *jobs.Registry
	Catalogs  *schema.Cache
	Sequences *table.Sequences
	Keys      *Keyring
	// Feeds is nil without a cluster, which then has no archive.
	Feeds *feed.Service
	// Version and Cluster are those of Origin.
	Version, Cluster string
}

// RegisterJobs lets this node coordinate the jobs, and work for them.
func (s *Service) RegisterJobs() {
	s.Jobs.Register(jobs.Kind{
		Name: backupKind, Run: s.runBackup, ProcessSpan: s.exportSpan,
		RollBack: func(context.Context, kv.Txn, *jobs.Execution) error { return nil },
	})
	s.Jobs.Register(jobs.Kind{
		Name: restoreKind, Run: s.runRestore, ProcessSpan: s.importSpan, ServeCall: s.replayChanges, RollBack: discardRestoredRows,
	})
	s.Jobs.Register(jobs.Kind{Name: archiveKind, Run: s.runArchive, ServeCall: s.serveArchiveCall, RollBack: s.endArchive, IsContinuous: true})
}

// ServeRequest runs the jobspb.BackupRequest in input, which a superuser has sent. report receives lines for that user.
func (s *Service) ServeRequest(ctx context.Context, input io.Reader, report func(line string)) error {
	encoded, err := io.ReadAll(io.LimitReader(input, maxRequestBytes+1))
	if err != nil {
		return err
	}
	request := new(jobspb.BackupRequest)
	if len(encoded) > maxRequestBytes || proto.Unmarshal(encoded, request) != nil || len(request.ProtoReflect().GetUnknown()) > 0 {
		return pgerror.New(pgerrcode.BadCopyFileFormat, "the request is malformed, or of a later release")
	}
	switch request.Action {
	case jobspb.BackupRequest_STOP_ARCHIVE:
		return s.stopArchive(ctx, report)
	case jobspb.BackupRequest_DESCRIBE_ARCHIVE:
		return s.describeActiveArchive(ctx, report)
	}
	l, err := openLocation(request.Location)
	if err != nil {
		return err
	}
	sealed, unpin, err := s.sealLocation(ctx, request.Location)
	if err != nil {
		return err
	}
	defer unpin()
	switch request.Location = sealed; request.Action {
	case jobspb.BackupRequest_BACKUP:
		return s.backUp(ctx, request, l, report)
	case jobspb.BackupRequest_RESTORE:
		return s.restoreLocation(ctx, request, l, report)
	case jobspb.BackupRequest_START_ARCHIVE:
		return s.startArchive(ctx, request, l, report)
	}
	return pgerror.Unsupported("the backup action %d", request.Action)
}

// createJob commits the result of define. It fails if a job with the same ID is active.
func (s *Service) createJob(ctx context.Context, define func(kv.Txn) (jobs.Definition, error)) (id int64, err error) {
	err = kv.RunTransaction(ctx, s.Store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
		definition, err := define(txn)
		if err != nil {
			return err
		}
		id = definition.ID
		isCreated, err := s.Jobs.CreateUnlessActive(ctx, txn, definition)
		if err == nil && !isCreated {
			err = pgerror.New(pgerrcode.ObjectInUse, "the %s job %d is already active; see regionsql job list", definition.Kind, id)
		}
		return err
	})
	s.Jobs.WakeCoordinator()
	return id, err
}

// runJob is createJob, and then waits for the job's end.
func (s *Service) runJob(ctx context.Context, report func(string), define func(kv.Txn) (jobs.Definition, error)) error {
	id, err := s.createJob(ctx, define)
	if err != nil {
		return err
	}
	report(fmt.Sprintf("Started job %d, which continues without this command. regionsql job list shows its progress.", id))
	return s.Jobs.Await(ctx, id)
}

func (s *Service) checkRegionNames(ctx context.Context, txn kv.Txn, names []string) error {
	catalog, err := s.Catalogs.GetCatalog(ctx, txn)
	if err != nil {
		return err
	}
	regions := catalog.GetRegions(s.Store.InitialRegions())
	for _, name := range names {
		if _, exists := schema.FindRegion(regions, name); !exists {
			return table.NewUnknownRegionError(name, regions)
		}
	}
	return nil
}

func (s *Service) readClusterVersion() clusterversion.Version {
	txn := s.Store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	defer txn.Rollback()
	return txn.GetClusterVersion()
}
