// Package kvtest is an in-memory kv.Store for tests of the SQL engine. It is serializable in the
// simplest way: snapshots are copies of one tree, and reads are compared with the latest tree
// whenever the snapshot moves.
package kvtest

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Counters count calls, so that tests can bound the round trips of a statement.
type Counters struct {
	Gets, Scans, Adds, Puts, Deletes, Commits, Forwards atomic.Int64
	// RowsRead counts the keys of Get and the rows that Scan returned.
	RowsRead atomic.Int64
}

type tree = btree.Map[string, kvrow.Row]

// database is the state that all gateways share.
type database struct {
	regions []string

	mutex    sync.Mutex
	latest   *tree
	version  int
	locks    map[string]*transaction
	released chan struct{} // Closed and replaced whenever locks are released.
	handlers map[clusterid.RegionID]kv.ForwardHandler
}

// Store is one gateway to an in-memory database.
type Store struct {
	Counters
	// PageRows bounds the rows of a scan's page. Set it before the first transaction.
	PageRows int
	// BeforeCommit, if set, can fail the commit of a transaction that has writes.
	BeforeCommit func() error

	*database
	region clusterid.RegionID
}

// NewStore returns a gateway, in the first of regions, to an empty database. The default regions
// are us-east, us-west and eu-west.
func NewStore(regions ...string) *Store {
	if len(regions) == 0 {
		regions = []string{"us-east", "us-west", "eu-west"}
	}
	return &Store{PageRows: 100, region: clusterid.PrimaryRegion, database: &database{
		regions:  regions,
		latest:   new(tree),
		locks:    map[string]*transaction{},
		released: make(chan struct{}),
		handlers: map[clusterid.RegionID]kv.ForwardHandler{},
	}}
}

// NewGateway returns a gateway in region to the same database, with its own counters.
func (s *Store) NewGateway(region clusterid.RegionID) *Store {
	return &Store{PageRows: s.PageRows, region: region, database: s.database}
}

// NewSession implements kv.Store.
func (s *Store) NewSession() kv.Session { return s }

// Begin implements kv.Session.
func (s *Store) Begin(options kv.TxnOptions) kv.Txn { return &transaction{store: s, options: options} }

// PaceRefusedRetry implements kv.Session.
func (s *Store) PaceRefusedRetry(context.Context) {}

// InitialRegions implements kv.Store.
func (s *Store) InitialRegions() []string { return s.regions }

// GetRegionName implements kv.Store.
func (s *Store) GetRegionName(region clusterid.RegionID) string { return s.regions[region-1] }

// LocalRegion implements kv.Store.
func (s *Store) LocalRegion() clusterid.RegionID { return s.region }

// PlaceEmptySpan implements kv.Store. There is only one node.
func (s *Store) PlaceEmptySpan(context.Context, kvkey.Span) {}

// EnsurePartitions implements kv.Store. Every partition exists.
func (s *Store) EnsurePartitions(context.Context, []kvkey.Partition) error { return nil }

// ClearIndex implements kv.Store.
func (s *Store) ClearIndex(_ context.Context, prefix []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, pair := range listPairs(s.latest, kvkey.PrefixSpan(prefix), false, 0) {
		s.latest.Delete(string(pair.Key))
	}
	return nil
}

// Forward implements kv.Store. This gateway stands in for a region without a handler.
func (s *Store) Forward(
	ctx context.Context, target *kv.ForwardError, _ kv.StatementOptions, encodeRequest func() []byte,
) ([]byte, error) {
	s.Forwards.Add(1)
	handler := s.getHandler(kvkey.GetPartition(target.Key).Home)
	if handler == nil {
		handler = s.getHandler(s.region)
	}
	response := handler(ctx, kv.ForwardOrigin{}, encodeRequest()).Response // This store fences no request.
	return response, nil
}

// RouteSpan implements kv.Store. Each home is one group.
func (s *Store) RouteSpan(span kvkey.Span) (clusterid.GroupID, []byte) {
	return clusterid.GroupID(kvkey.GetPartition(span.Start).Home), nil
}

// SetForwardHandler implements kv.Store. A lock forwards its statement only to a region with a handler.
func (s *Store) SetForwardHandler(handler kv.ForwardHandler) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handlers[s.region] = handler
}

func (d *database) getHandler(region clusterid.RegionID) kv.ForwardHandler {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.handlers[region]
}

// CountLocks returns the number of locked keys.
func (s *Store) CountLocks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.locks)
}

// listPairs returns the rows of span, at most limit of them if that is positive.
func listPairs(rows *tree, span kvkey.Span, reverse bool, limit int) (pairs []kv.Pair) {
	visit := func(key string, row kvrow.Row) bool {
		if !span.Contains([]byte(key)) {
			return reverse && key == string(span.End)
		}
		pairs = append(pairs, kv.Pair{Key: []byte(key), Row: row})
		return len(pairs) != limit
	}
	if reverse && !span.IsPoint() {
		rows.Descend(string(span.End), visit)
	} else {
		rows.Ascend(string(span.Start), visit)
	}
	return pairs
}
