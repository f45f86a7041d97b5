// Package subscription applies the publications of a PostgreSQL server, or of another cluster, to local tables.
//
// An enabled schema.Subscription has a job, whose worker writes through a Session. Each of its
// transactions holds whole transactions of the publisher, and updates the subscription's progress row.
//
// Invariants:
//   - Every copied table has exactly the publisher's commits before progress.position. One whose load is unfinished has a part of those rows,
//     and no change is applied meanwhile.
//   - A transaction commits only if the row still has the progress that its worker last read or wrote. So a change is
//     applied once, even if an earlier worker's commit arrives late.
//   - A child of region_from is in its parent's region. If it has no parent, its foreign key has MayHaveOrphans.
//   - The publisher's slot advances past a change only after that has committed here.
package subscription

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"regionsql/internal/clusterversion"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

const jobKind = "subscription"

// Session is a local SQL session in which foreign keys have no checks and no actions.
type Session interface {
	// Run runs one statement. The rowCount is that of its command tag.
	Run(statement string) (rowCount int64, err error)
	// ApplyChanges runs changes as one statement.
	ApplyChanges(changes *dml.KeyedChanges) error
	// FinishWrites must precede COMMIT. It fires the deferred triggers, and moves the children of region_from to their parents.
	// It returns the tables that have got orphans.
	FinishWrites() (orphanTables []schema.OID, err error)
	// TruncateAlone runs TRUNCATE with arguments, whatever references those tables.
	TruncateAlone(arguments string) error
	// Copy runs a COPY FROM STDIN of input.
	Copy(statement string, input io.Reader) error
	// SkipTriggers sets exec.Context.SkipsTrigger.
	SkipTriggers(isSkipped func(*schema.Trigger) bool)
	// RunInTransaction runs body as a statement of the open transaction, which then depends on the descriptor oid.
	RunInTransaction(oid schema.OID, body func(kv.Txn, *schema.Catalog) error) error
	BackendPID() int32
	Close()
}

// Config is what a Service needs from its node.
type Config struct {
	Host      *host.Host
	Store     kv.Store
	Jobs      *jobs.Registry
	Catalogs  *schema.Cache
	ClusterID string
	// OpenSession takes the parameters of a startup message. The end of ctx interrupts the session.
	OpenSession func(ctx context.Context, parameters map[string]string) (Session, error)
	// Dial connects to a publisher's TCP address.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Service runs the statements on subscriptions, and their jobs. It is safe for concurrent use.
type Service struct {
	Config
	mutex    sync.Mutex
	statuses map[schema.OID]Status
}

// Status is what pg_stat_subscription shows of a worker.
type Status struct {
	ProcessID int32
	// CopiedTable is the table whose initial copy is running, or zero.
	CopiedTable schema.OID
	// Applied has committed. AppliedTime and SendTime are by the publisher's clock.
	Received, Applied                  pglogrepl.LSN
	SendTime, ReceiptTime, AppliedTime time.Time
}

// NewService registers the kind of job and the transport handler.
func NewService(config Config) *Service {
	s := &Service{Config: config, statuses: map[schema.OID]Status{}}
	s.Jobs.Register(jobs.Kind{Name: jobKind, Run: s.runJob, RollBack: s.disableAfterJob, Discover: s.createJobs})
	s.Jobs.Register(jobs.Kind{Name: upgradeKind, Run: s.runUpgrade})
	s.Host.Transport.Handle(protocol.MethodListSubscriptionWorkers, func(request transport.Request) {
		s.mutex.Lock()
		statuses := maps.Clone(s.statuses)
		s.mutex.Unlock()
		reply, _ := json.Marshal(statuses) // It has only numbers and times.
		request.Reply(reply)
	})
	return s
}

func (s *Service) updateStatus(subscription schema.OID, update func(*Status)) Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.statuses[subscription]
	update(&status)
	s.statuses[subscription] = status
	return status
}

func (s *Service) removeStatus(subscription schema.OID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.statuses, subscription)
}

// CollectStatuses returns the workers by subscription, or none if the coordinator of the jobs does not answer.
func (s *Service) CollectStatuses(ctx context.Context) (statuses map[schema.OID]Status) {
	if node := s.Host.GetTopology().Nodes[s.Jobs.GetCoordinator()]; node != nil {
		replies := s.Host.PollNodes(ctx, []*topology.Node{node}, protocol.MethodListSubscriptionWorkers, nil)
		_ = json.Unmarshal(replies[node.ID], &statuses) // An absent reply leaves statuses nil.
	}
	return statuses
}

func (s *Service) createJobs(ctx context.Context) error {
	return s.Jobs.EnsureJobs(ctx, func(txn kv.Txn) (definitions []jobs.Definition, err error) {
		catalog, err := s.Catalogs.GetCatalog(ctx, txn)
		if err != nil {
			return nil, err
		}
		for _, subscription := range catalog.ListSubscriptions() {
			if subscription.IsEnabled {
				definitions = append(definitions, defineJob(subscription))
			}
		}
		return definitions, nil
	})
}

func defineJob(subscription *schema.Subscription) jobs.Definition {
	return jobs.Definition{
		ID: jobs.DeriveID(jobKind, subscription.OID), Kind: jobKind, Description: "subscription " + subscription.Name,
		Owner: subscription.Owner, Payload: wrapperspb.UInt32(subscription.OID),
	}
}

// getSubscription returns nil if oid was dropped.
func getSubscription(catalog *schema.Catalog, oid schema.OID) *schema.Subscription {
	subscription, _ := catalog.GetDescriptor(oid).(*schema.Subscription)
	return subscription
}

// runJob starts a new worker after each change of the subscription, and ends once that is disabled or dropped.
func (s *Service) runJob(ctx context.Context, execution *jobs.Execution) error {
	var oid wrapperspb.UInt32Value
	err := execution.DecodePayload(&oid)
	for err == nil || errors.Is(err, errSubscriptionChanged) || errors.Is(err, errOrphansRecorded) {
		w := &worker{service: s, execution: execution}
		err = execution.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) (err error) {
			if w.catalog, err = s.Catalogs.GetCatalog(ctx, txn); err != nil {
				return err
			} else if w.subscription = getSubscription(w.catalog, oid.Value); w.subscription == nil || !w.subscription.IsEnabled {
				w.subscription = nil
				return execution.Finish(ctx, txn)
			}
			w.progress, err = readProgress(ctx, txn, oid.Value, kv.NoLock)
			return err
		})
		if err != nil || w.subscription == nil {
			break
		}
		err = w.run(ctx)
	}
	return err
}

func (s *Service) disableAfterJob(ctx context.Context, txn kv.Txn, execution *jobs.Execution) error {
	var oid wrapperspb.UInt32Value
	if err := execution.DecodePayload(&oid); err != nil {
		return err
	}
	catalog, err := s.Catalogs.LockCatalog(ctx, txn)
	if err != nil || getSubscription(catalog, oid.Value) == nil {
		return err
	}
	editor, disabled := catalog.Edit(), schema.Clone(getSubscription(catalog, oid.Value))
	disabled.IsEnabled = false
	editor.Put(disabled)
	return editor.Save(txn)
}

// progress is a global row.
type progress struct {
	// position is zero until the first commit, and then stands for that of the slot.
	position pglogrepl.LSN
	// copyIDs has the schema.SubscribedTable.CopyID of each finished copy.
	copyIDs []int64
	// partialCopyID, unless zero, is that of a copy of which only some parts have committed.
	partialCopyID int64
	// staging belongs to that copy once a part of it has committed.
	staging staging
}

// storesExtendedProgress reports whether all nodes can read partialCopyID and staging.
func (s *Service) storesExtendedProgress() bool {
	return s.Host.GetTopology().IsVersionActive(clusterversion.Version6)
}

const (
	progressIndex                 = 2
	positionColumn kvrow.ColumnID = 1
	copyIDsColumn  kvrow.ColumnID = 2
	// The following columns are absent if they are zero.
	partialCopyIDColumn  kvrow.ColumnID = 3
	stagedPrefixesColumn kvrow.ColumnID = 4
	stagedColumnsColumn  kvrow.ColumnID = 5
	stagedBytesColumn    kvrow.ColumnID = 6
	loadedBytesColumn    kvrow.ColumnID = 7
)

func getProgressKey(subscription schema.OID) []byte {
	prefix := kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.FeedKeyspace, progressIndex)
	return binary.BigEndian.AppendUint32(append(prefix, 0), subscription)
}

func readProgress(ctx context.Context, txn kv.Txn, subscription schema.OID, lock kv.LockPolicy) (p progress, err error) {
	var rows [1]kvrow.Row
	err = txn.Get(ctx, [][]byte{getProgressKey(subscription)}, kv.ReadOptions{Columns: kvrow.AllColumns, Lock: lock}, rows[:])
	if err != nil || rows[0] == nil {
		return p, err
	}
	position, _ := rows[0].GetInt(positionColumn)
	p.position = pglogrepl.LSN(position)
	fields := rows[0].Fields()
	fields.SeekColumn(copyIDsColumn)
	for encoded := range slices.Chunk(fields.Bytes, 8) {
		p.copyIDs = append(p.copyIDs, int64(binary.BigEndian.Uint64(encoded)))
	}
	p.partialCopyID, _ = rows[0].GetInt(partialCopyIDColumn)
	if fields.SeekColumn(stagedPrefixesColumn) {
		p.staging.prefixes = string(fields.Bytes)
		fields.SeekColumn(stagedColumnsColumn)
		p.staging.columns = string(fields.Bytes)
		p.staging.byteCount, _ = rows[0].GetInt(stagedBytesColumn)
		p.staging.loadedBytes, _ = rows[0].GetInt(loadedBytesColumn)
	}
	return p, nil
}

func (p progress) encode() kvrow.Row {
	var copyIDs []byte
	for _, id := range p.copyIDs {
		copyIDs = binary.BigEndian.AppendUint64(copyIDs, uint64(id))
	}
	encoded := kvrow.NewRow(nil).AppendInt(positionColumn, int64(p.position)).AppendBytes(copyIDsColumn, copyIDs)
	if p.partialCopyID != 0 {
		encoded = encoded.AppendInt(partialCopyIDColumn, p.partialCopyID)
	}
	if s := p.staging; s.prefixes != "" {
		encoded = encoded.AppendBytes(stagedPrefixesColumn, []byte(s.prefixes)).AppendBytes(stagedColumnsColumn, []byte(s.columns)).
			AppendInt(stagedBytesColumn, s.byteCount).AppendInt(loadedBytesColumn, s.loadedBytes)
	}
	return encoded
}

func (p progress) needsCopy(table schema.SubscribedTable) bool {
	return table.CopyID != 0 && !slices.Contains(p.copyIDs, table.CopyID)
}

// ListUncopiedTables returns the tables of subscription whose initial copy has not committed.
func (s *Service) ListUncopiedTables(ctx context.Context, subscription *schema.Subscription) (tables []schema.OID, err error) {
	var stored progress
	err = kv.RunTransaction(ctx, s.Store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		stored, err = readProgress(ctx, txn, subscription.OID, kv.NoLock)
		return err
	})
	for _, table := range subscription.Tables {
		if stored.needsCopy(table) {
			tables = append(tables, table.Table)
		}
	}
	return tables, err
}
