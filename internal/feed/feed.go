// Package feed streams the committed changes of the whole cluster in commit order.
//
// A Feed is a global row that makes every voter keep a change log (package changelog) from the feed's confirmed
// timestamp on. A Stream, on any node, merges those logs. Replication slots and the archive are feeds.
package feed

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/host"
	"regionsql/internal/kvrow"
)

// MaxFeedCount bounds the rows that every flush reads.
const MaxFeedCount = 256

// Feed retains changes for one consumer. Go field names are part of the stored format.
type Feed struct {
	Name string
	// Homes, unless empty, limits the feed. It always has the changes of the global group.
	Homes []clusterid.RegionID `json:",omitempty"`
	// IncludesIndexes retains the changes of secondary indexes too.
	IncludesIndexes bool `json:",omitempty"`
	// QuotaBytes bounds the changes that one node retains. Zero stands for a tenth of that node's disk.
	QuotaBytes uint64 `json:",omitempty"`
	// Confirmed is the timestamp through which the consumer needs no change.
	Confirmed hlc.Timestamp
	// Begun bounds the changes that the archive may have stored. An older copy of the cluster has a lower value.
	Begun hlc.Timestamp `json:",omitzero" version:"6"`
	// InvalidReason is set once the feed retains nothing.
	InvalidReason string `json:",omitempty"`
	// Slot is the state of a replication slot. It is empty for other feeds.
	Slot json.RawMessage `json:",omitempty"`
}

// Config is what a Service needs from its node.
type Config struct {
	Host   *host.Host
	Store  kv.Store
	Logger *slog.Logger
	// MeasureDisk returns zeros if the size of the disk is unknown. HasDiskSpace is false once it is down to its reserve.
	MeasureDisk  func() (freeBytes, totalBytes uint64)
	HasDiskSpace func() bool
	// ListSecondaryIndexes returns those of a committed schema.
	ListSecondaryIndexes func(context.Context) (changelog.IndexSet, error)
}

// Service is one node's access to the feeds. It is safe for concurrent use.
type Service struct {
	Config
	usages       atomic.Pointer[[]Usage]
	streamBudget *memory.Budget
}

// NewService returns a service that enforces no quota before Run.
func NewService(config Config) *Service {
	s := &Service{Config: config, streamBudget: memory.NewBudget(config.Host.MemoryLimitBytes, streamBudgetPercent, 0)}
	s.usages.Store(new([]Usage))
	s.registerUsageHandler()
	return s
}

func getKey(name string) []byte {
	return slices.Concat(changelog.FeedSpan.Start, []byte{0}, []byte(name))
}

func (f *Feed) encode() (kvrow.Row, error) {
	var demand changelog.Demand
	if f.InvalidReason == "" {
		demand = changelog.Demand{Confirmed: f.Confirmed, IncludesIndexes: f.IncludesIndexes}
	}
	text, err := json.Marshal(f)
	return changelog.NewFeedRow(demand, changelog.NewHomeSet(f.Homes)).AppendBytes(changelog.FirstOwnerColumn, text), err
}

// decodeFeed returns nil for an absent row.
func decodeFeed(row kvrow.Row) (*Feed, error) {
	if row == nil {
		return nil, nil
	}
	decoded, fields := new(Feed), row.Fields()
	fields.SeekColumn(changelog.FirstOwnerColumn)
	if err := json.Unmarshal(fields.Bytes, decoded); err != nil {
		return nil, pgerror.New(pgerrcode.DataCorrupted, "the row of a feed is malformed: %v", err)
	}
	return decoded, nil
}

func decodeFeeds(pairs []kv.Pair) (feeds []*Feed, err error) {
	feeds = make([]*Feed, len(pairs))
	for i := 0; i < len(pairs) && err == nil; i++ {
		feeds[i], err = decodeFeed(pairs[i].Row)
	}
	return feeds, err
}

// Update replaces the feed name with the result of edit, in a global transaction. Nil stands for an absent feed.
// edit may change its argument, and must be repeatable.
func (s *Service) Update(ctx context.Context, name string, edit func(*Feed) (*Feed, error)) error {
	key := getKey(name)
	return kv.RunTransaction(ctx, s.Store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
		var rows [1]kvrow.Row
		if err := txn.Get(ctx, [][]byte{key}, kv.ReadOptions{Columns: kvrow.AllColumns}, rows[:]); err != nil {
			return err
		}
		current, err := decodeFeed(rows[0])
		if err != nil {
			return err
		}
		next, err := edit(current)
		switch {
		case err != nil, next == nil && current == nil:
			return err
		case next == nil:
			return txn.Delete(key)
		}
		row, err := next.encode()
		if err != nil || slices.Equal(row, rows[0]) {
			return err
		}
		return txn.Put(key, row, kvrow.AllColumns)
	})
}

// Create stores created, whose Confirmed it sets. The feed has every change above start, which precedes the snapshot
// of every later transaction. It fails with 42710 if the name is in use.
func (s *Service) Create(ctx context.Context, created Feed) (start hlc.Timestamp, err error) {
	if len(s.Host.ListFeeds().Rows) >= MaxFeedCount {
		return 0, pgerror.New(pgerrcode.ConfigurationLimitExceeded, "all %d replication slots are in use", MaxFeedCount)
	}
	err = s.Update(ctx, created.Name, func(existing *Feed) (*Feed, error) {
		if existing != nil {
			return nil, pgerror.New(pgerrcode.DuplicateObject, `feed "%s" already exists`, created.Name)
		}
		created.Confirmed = s.Host.Clock.Now()
		return &created, nil
	})
	// The commit wait has ended, so every clock is at least this far past the commit (S10).
	return s.Host.Clock.Now().Add(-s.Host.Clock.MaxOffset()), err
}

// Confirm releases the changes at or below timestamp. It returns a *GapError if the feed is absent or invalid.
func (s *Service) Confirm(ctx context.Context, name string, timestamp hlc.Timestamp) error {
	_, err := s.ConfirmAndBegin(ctx, name, timestamp, 0)
	return err
}

// ConfirmAndBegin is Confirm that also raises Feed.Begun to begun, if the cluster version allows. It returns that field.
func (s *Service) ConfirmAndBegin(ctx context.Context, name string, timestamp, begun hlc.Timestamp) (stored hlc.Timestamp, err error) {
	err = s.Update(ctx, name, func(current *Feed) (*Feed, error) {
		switch {
		case current == nil:
			return nil, &GapError{Reason: "the feed has been dropped"}
		case current.InvalidReason != "":
			return nil, &GapError{Reason: current.InvalidReason}
		}
		current.Confirmed = max(current.Confirmed, timestamp)
		if s.Host.GetTopology().IsVersionActive(clusterversion.Version6) {
			current.Begun = max(current.Begun, begun)
		}
		stored = current.Begun
		return current, nil
	})
	return stored, err
}

// Drop deletes the feed name, if it exists.
func (s *Service) Drop(ctx context.Context, name string) error {
	return s.Update(ctx, name, func(*Feed) (*Feed, error) { return nil, nil })
}

// Find returns the feed name, or nil.
func (s *Service) Find(ctx context.Context, name string) (*Feed, error) {
	feeds, err := s.List(ctx)
	if index := slices.IndexFunc(feeds, func(f *Feed) bool { return f.Name == name }); index >= 0 {
		return feeds[index], nil
	}
	return nil, err
}

// List returns all feeds, ordered by name.
func (s *Service) List(ctx context.Context) (feeds []*Feed, err error) {
	err = kv.RunTransaction(ctx, s.Store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		feeds, err = ReadAll(ctx, txn)
		return err
	})
	return feeds, err
}

// ReadAll is List within txn.
func ReadAll(ctx context.Context, txn kv.Txn) ([]*Feed, error) {
	var pairs []kv.Pair
	for scans := []kv.Scan{{Span: changelog.FeedSpan}}; !scans[0].Done; pairs = append(pairs, scans[0].Pairs...) {
		if err := txn.Scan(ctx, scans, kv.ReadOptions{Columns: kvrow.AllColumns}); err != nil {
			return nil, err
		}
	}
	return decodeFeeds(pairs)
}

// ListKnown is List from this node's replica, which may lag. It never waits.
func (s *Service) ListKnown() ([]*Feed, error) { return decodeFeeds(s.Host.ListFeeds().Rows) }
