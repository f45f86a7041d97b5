package table

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/router"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

const (
	// A block grows by blockGrowthFactor while blocks last less than targetBlockLifetime.
	minBlockSize        = 32
	maxBlockSize        = 1 << 18
	blockGrowthFactor   = 8
	targetBlockLifetime = 5 * time.Second
	// minBlocksPerRange keeps one node from reserving most of a short sequence.
	minBlocksPerRange = 1024
	// maxCachedSequences bounds the memory that dropped and restarted sequences leave behind.
	maxCachedSequences = 1 << 16
	// fetchCheckInterval is how often a wait for a block reads the global group under its statement's timeouts.
	fetchCheckInterval = 500 * time.Millisecond
	// confirmationRetryInterval separates the attempts to confirm a block that exceeds its limit.
	confirmationRetryInterval = 100 * time.Millisecond
)

// errUnconfirmedUpdate replaces 40003, which would describe the client's transaction. That has not committed.
var errUnconfirmedUpdate = pgerror.New(pgerror.RegionUnavailable,
	"the global group did not confirm the update of a sequence")

// The columns of a state row and of a generation row.
const (
	lastValueColumn  kvrow.ColumnID = 1
	isCalledColumn   kvrow.ColumnID = 2
	runColumn        kvrow.ColumnID = 3
	generationColumn kvrow.ColumnID = 1
	// A generation row of release 0.3.0 can have column 2.
)

// Sequences hands out a node's sequence values. It is safe for concurrent use.
//
// A node reserves a block of values in a global transaction of its own, and the next block in the
// background once half is used. SetValue starts a new generation; NextValue reads the generation
// from the local replica each time, so every node abandons its blocks at once.
type Sequences struct {
	// CallPeers, unless nil, returns the replies of ServeTransfer on the other reachable nodes.
	CallPeers func(ctx context.Context, request []byte) map[clusterid.NodeID][]byte
	// GetGlobalFenceTime, unless nil, identifies the latest recovery of the global group, or returns zero.
	GetGlobalFenceTime func() hlc.Timestamp
	// ConfirmGlobalLog, unless nil, reports whether every region has the global log through a timestamp.
	ConfirmGlobalLog func(context.Context, hlc.Timestamp) bool

	catalogs *schema.Cache
	store    kv.Store
	ctx      context.Context
	cancel   context.CancelFunc
	fetchers sync.WaitGroup

	mutex        sync.Mutex               // guards the fields below and every sequenceCache
	caches       map[int64]*sequenceCache // by StateID
	idleSessions []kv.Session
}

// cacheKey changes whenever ALTER SEQUENCE invalidates the reserved values.
type cacheKey struct{ stateID, increment, minimum, maximum int64 }

func getCacheKey(sequence *schema.Sequence) cacheKey {
	return cacheKey{sequence.StateID, sequence.Increment, sequence.Minimum, sequence.Maximum}
}

// HaveSameValues reports whether two versions of a sequence give nextval the same results.
func HaveSameValues(a, b *schema.Sequence) bool {
	return getCacheKey(a) == getCacheKey(b) && a.Cycle == b.Cycle
}

// block is count reserved values, starting at next.
type block struct {
	next, count, generation, run int64
	key                          cacheKey
	confirmation                 confirmation
}

func (b block) isUsable(key cacheKey, minGeneration int64) bool {
	return b.count > 0 && b.generation >= minGeneration && b.key == key
}

// narrowBounds keeps the values of b that remain valid if ALTER SEQUENCE has only narrowed its bounds.
// The rest of the sequence may lie within b, so abandoning b could exhaust it.
func (b *block) narrowBounds(sequence *schema.Sequence) {
	key := getCacheKey(sequence)
	isNarrowed := key != b.key && key.increment == b.key.increment &&
		key.minimum >= b.key.minimum && key.maximum <= b.key.maximum
	if isNarrowed && b.count > 0 && key.minimum <= b.next && b.next <= key.maximum {
		b.key, b.count = key, int64(min(uint64(b.count-1), countSteps(sequence, b.next)))+1
	}
}

// Draw is a result of nextval.
type Draw struct {
	Value int64
	// Run, unless zero, identifies a series of reservations, each above the one before. So no two draws are equal
	// in both fields, whatever setval, RESTART or CYCLE do (S23).
	Run int64
	// key and generation are those of the block.
	key        cacheKey
	generation int64
}

// IsValidFor reports whether d belongs to this version of a sequence, and not to one that DDL has replaced.
func (d Draw) IsValidFor(sequence *schema.Sequence) bool { return d.key == getCacheKey(sequence) }

// Code implements codec.Message.
func (d *Draw) Code(c *codec.Codec) {
	for _, field := range []*int64{
		&d.Value, &d.Run, &d.generation, &d.key.stateID, &d.key.increment, &d.key.minimum, &d.key.maximum,
	} {
		codec.Int(c, field)
	}
}

// isRevoked reports whether txn sees a setval that followed the reservation of d.
func (d Draw) isRevoked(ctx context.Context, txn kv.Txn) (bool, error) {
	key := GetGenerationKey(&schema.Sequence{StateID: d.key.stateID})
	rows := make([]kvrow.Row, 1)
	err := txn.Get(ctx, [][]byte{key}, kv.ReadOptions{Columns: kvrow.AllColumns, IsUntracked: true}, rows)
	generation, _ := rows[0].GetInt(generationColumn)
	return generation > d.generation, err
}

type sequenceCache struct {
	blocks      []block
	blockSize   int64
	lastFetched time.Time
	fetch       *blockFetch
	lastDraw    Draw
	// relation and lastDrawnAt are those of lastDraw.
	relation    schema.OID
	lastDrawnAt time.Time
}

// blockFetch is a reservation or a confirmation in progress. Its results are valid once done is closed.
type blockFetch struct {
	confirmation confirmation
	done         chan struct{}
	err          error
}

// NewSequences returns the allocator of the node that store belongs to.
func NewSequences(store kv.Store, catalogs *schema.Cache) *Sequences {
	ctx, cancel := context.WithCancel(context.Background())
	return &Sequences{catalogs: catalogs, store: store, ctx: ctx, cancel: cancel, caches: map[int64]*sequenceCache{}}
}

// Close stops the background reservations. No other call may be in progress.
func (s *Sequences) Close() {
	s.cancel()
	s.fetchers.Wait()
}

func getStateKey(sequence *schema.Sequence) []byte {
	return GetSystemKey(kvkey.UnleasedGlobal, schema.SequenceStateIndex, sequence.StateID)
}

// GetGenerationKey returns the key of the row that each setval of sequence changes.
func GetGenerationKey(sequence *schema.Sequence) []byte {
	return GetSystemKey(kvkey.LeasedGlobal, schema.SequenceGenerationIndex, sequence.StateID)
}

// ListSequenceKeys returns the keys of the rows that hold the state of sequence.
func ListSequenceKeys(sequence *schema.Sequence) [][]byte {
	return [][]byte{getStateKey(sequence), GetGenerationKey(sequence)}
}

func (s *Sequences) runTransaction(ctx context.Context, options kv.TxnOptions, body func(kv.Txn) error) error {
	s.mutex.Lock()
	var session kv.Session
	if last := len(s.idleSessions) - 1; last >= 0 {
		session, s.idleSessions = s.idleSessions[last], s.idleSessions[:last]
	} else {
		session = s.store.NewSession()
	}
	s.mutex.Unlock()
	err := kv.RunTransaction(ctx, session, options, body)
	s.mutex.Lock()
	s.idleSessions = append(s.idleSessions, session)
	s.mutex.Unlock()
	if pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown {
		return errUnconfirmedUpdate
	}
	return err
}

func readGeneration(ctx context.Context, txn kv.Txn, sequence *schema.Sequence) (int64, error) {
	row, err := GetRow(ctx, txn, GetGenerationKey(sequence), kv.NoLock)
	generation, _ := row.GetInt(generationColumn)
	return generation, err
}

// ReadSequenceState returns the highest value that any node has reserved, or the next value if
// isCalled is false.
func ReadSequenceState(
	ctx context.Context, txn kv.Txn, sequence *schema.Sequence, lock kv.LockPolicy,
) (lastValue int64, isCalled bool, err error) {
	row, err := GetRow(ctx, txn, getStateKey(sequence), lock)
	lastValue, isCalled = decodeState(sequence, row)
	return lastValue, isCalled, err
}

func decodeState(sequence *schema.Sequence, row kvrow.Row) (lastValue int64, isCalled bool) {
	if row == nil {
		return sequence.Restart, false
	}
	lastValue, _ = row.GetInt(lastValueColumn)
	_, isCalled = row.GetInt(isCalledColumn)
	return lastValue, isCalled
}

// WriteSequenceState sets what ReadSequenceState returns, and ends the run. It does not revoke reserved values.
func WriteSequenceState(txn kv.Txn, sequence *schema.Sequence, lastValue int64, isCalled bool) error {
	row := kvrow.NewRow(nil).AppendInt(lastValueColumn, lastValue)
	if isCalled {
		row = row.AppendInt(isCalledColumn, 1)
	}
	return txn.Put(getStateKey(sequence), row, kvrow.AllColumns)
}

// EndRun makes every node draw the next values of sequence from a new Draw.Run.
func EndRun(ctx context.Context, txn kv.Txn, sequence *schema.Sequence) error {
	lastValue, isCalled, err := ReadSequenceState(ctx, txn, sequence, kv.NoLock)
	if err != nil {
		return err
	}
	return startGeneration(ctx, txn, sequence, SequencePosition{lastValue, isCalled})
}

// startGeneration is WriteSequenceState, but also revokes the reserved values.
func startGeneration(ctx context.Context, txn kv.Txn, sequence *schema.Sequence, position SequencePosition) error {
	generation, err := readGeneration(ctx, txn, sequence)
	if err != nil {
		return err
	}
	row := kvrow.NewRow(nil).AppendInt(generationColumn, generation+1)
	if err := txn.Put(GetGenerationKey(sequence), row, kvrow.AllColumns); err != nil {
		return err
	}
	return WriteSequenceState(txn, sequence, position.LastValue, position.IsCalled)
}

// NextValue is DrawValue for exactly this version of the sequence relation.
func (s *Sequences) NextValue(ctx context.Context, relation *schema.Table) (Draw, error) {
	return s.DrawValue(ctx, SequenceCall{Relation: relation})
}

// DrawValue implements nextval. It looks the sequence up again after each wait, because a reservation that
// follows a restart may have found the old state deleted.
func (s *Sequences) DrawValue(ctx context.Context, call SequenceCall) (Draw, error) {
	// A setval during the call need not apply to it, so a series of them cannot starve it.
	// A recovery of the global group must apply: the blocks of earlier generations may repeat lost values.
	var stateID, minGeneration int64
	var previousFenceTime hlc.Timestamp
	var waitStartedAt time.Time
	required := confirmed
	if call.Catalogs == nil {
		required = provisional
	}
	for {
		var relation *schema.Table
		var generation int64
		var fenceTime hlc.Timestamp
		err := s.runCall(ctx, call, func(txn kv.Txn, current *schema.Table) (err error) {
			relation = current
			if generation, err = readGeneration(ctx, txn, relation.Sequence); err != nil {
				return err
			}
			fenceTime, err = s.checkGlobalRecovery(ctx, txn)
			return err
		})
		if err != nil {
			return Draw{}, err
		}
		if stateID != relation.Sequence.StateID || fenceTime != previousFenceTime {
			stateID, minGeneration, previousFenceTime = relation.Sequence.StateID, generation, fenceTime
		}
		draw, fetch := s.takeValue(relation, minGeneration, required)
		if fetch == nil {
			return draw, nil
		}
		waitStartedAt = cmp.Or(waitStartedAt, time.Now())
		isDone, err := s.pollFetch(ctx, call, fetch)
		switch {
		case !isDone || fetch.confirmation != unconfirmed:
		case fetch.err != nil:
			err = fetch.err
		case time.Since(waitStartedAt) >= cmp.Or(call.Options.UnavailableTimeout, router.DefaultUnavailableTimeout):
			err = newLimitError(relation)
		default:
			err = ctxtime.Sleep(ctx, confirmationRetryInterval)
		}
		if err != nil {
			return Draw{}, err
		}
	}
}

// pollFetch waits for fetch, at most for fetchCheckInterval.
func (s *Sequences) pollFetch(ctx context.Context, call SequenceCall, fetch *blockFetch) (isDone bool, err error) {
	select {
	case <-fetch.done:
		return true, nil
	case <-time.After(fetchCheckInterval):
		// No read lease covers this read, so it waits as soon as the global log stops.
		_, err := s.ReadPosition(ctx, call)
		return false, err
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

// WaitForFetch returns once this node's reservation in progress, if any, can no longer move the sequence.
func (s *Sequences) WaitForFetch(ctx context.Context, call SequenceCall) (err error) {
	var fetch *blockFetch
	s.mutex.Lock()
	if cache := s.caches[call.Relation.Sequence.StateID]; cache != nil {
		fetch = cache.fetch
	}
	s.mutex.Unlock()
	for isDone := fetch == nil; !isDone && err == nil; {
		isDone, err = s.pollFetch(ctx, call, fetch)
	}
	return err
}

// takeValue returns a value of generation or a later one, or else the fetch to wait for.
func (s *Sequences) takeValue(relation *schema.Table, generation int64, required confirmation) (Draw, *blockFetch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := getCacheKey(relation.Sequence)
	cache := s.caches[key.stateID]
	if cache == nil {
		if len(s.caches) >= maxCachedSequences {
			clear(s.caches)
		}
		cache = &sequenceCache{}
		s.caches[key.stateID] = cache
	}
	for i := range cache.blocks {
		cache.blocks[i].narrowBounds(relation.Sequence)
	}
	for len(cache.blocks) > 0 && !cache.blocks[0].isUsable(key, generation) {
		if cache.blocks[0].count > 0 {
			// An abandoned block is no evidence of demand.
			cache.blockSize = 0
		}
		cache.blocks = cache.blocks[1:]
	}
	if len(cache.blocks) == 0 {
		return Draw{}, s.startFetchLocked(relation, cache, generation)
	} else if cache.blocks[0].confirmation < required {
		return Draw{}, s.startConfirmationLocked(relation, cache)
	}
	current := &cache.blocks[0]
	value := current.next
	current.next, current.count = value+relation.Sequence.Increment, current.count-1
	if len(cache.blocks) == 1 && current.count == cache.blockSize/2 && current.count > 0 {
		s.startFetchLocked(relation, cache, generation)
	}
	cache.lastDraw = Draw{value, current.run, key, current.generation}
	cache.relation, cache.lastDrawnAt = relation.OID, time.Now()
	return cache.lastDraw, nil
}

func (s *Sequences) startFetchLocked(relation *schema.Table, cache *sequenceCache, generation int64) *blockFetch {
	if cache.fetch != nil {
		return cache.fetch
	}
	size := cache.blockSize
	if lifetime := time.Since(cache.lastFetched); lifetime < targetBlockLifetime {
		size *= blockGrowthFactor
	} else if lifetime > 2*blockGrowthFactor*targetBlockLifetime {
		size /= blockGrowthFactor
	}
	size = min(max(size, minBlockSize, relation.Sequence.Cache), maxBlockSize)
	fetch := &blockFetch{done: make(chan struct{})}
	cache.fetch = fetch
	transfer, mayTransfer := cache.newTransferRequest(relation.Sequence, generation), len(cache.blocks) == 0
	s.fetchers.Go(func() {
		var reserved block
		err := s.movePosition(s.ctx, relation, kv.StatementOptions{}, nil, func(txn kv.Txn) (err error) {
			reserved, err = reserveBlock(s.ctx, txn, relation, size)
			return err
		})
		var blocks []block
		if fetch.err = err; err == nil {
			blocks = []block{reserved}
		} else if mayTransfer && s.CallPeers != nil && pgerror.GetCode(err) == pgerrcode.SequenceGeneratorLimitExceeded {
			blocks = s.requestTransfers(transfer)
		}
		if len(blocks) > 0 {
			fetch.confirmation, fetch.err = s.confirmBlocks(relation, blocks)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err == nil {
			cache.blockSize, cache.lastFetched = reserved.count, time.Now()
		}
		cache.finishFetch(blocks)
		cache.blocks = append(cache.blocks, blocks...)
	})
	return fetch
}

// startConfirmationLocked repeats confirmBlocks for the blocks of cache, to which only a fetch adds values.
func (s *Sequences) startConfirmationLocked(relation *schema.Table, cache *sequenceCache) *blockFetch {
	if cache.fetch == nil {
		fetch, blocks := &blockFetch{done: make(chan struct{})}, slices.Clone(cache.blocks)
		cache.fetch = fetch
		s.fetchers.Go(func() {
			fetch.confirmation, fetch.err = s.confirmBlocks(relation, blocks)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			cache.finishFetch(cache.blocks)
		})
	}
	return cache.fetch
}

func (c *sequenceCache) finishFetch(checked []block) {
	for i := range checked {
		checked[i].confirmation = max(checked[i].confirmation, c.fetch.confirmation)
	}
	close(c.fetch.done)
	c.fetch = nil
}

// countSteps returns how many increments fit between value and the end of sequence.
func countSteps(sequence *schema.Sequence, value int64) uint64 {
	if sequence.Increment > 0 {
		return uint64(sequence.Maximum-value) / uint64(sequence.Increment)
	}
	return uint64(value-sequence.Minimum) / uint64(-sequence.Increment)
}

func reserveBlock(ctx context.Context, txn kv.Txn, relation *schema.Table, size int64) (block, error) {
	sequence := relation.Sequence
	state, err := GetRow(ctx, txn, getStateKey(sequence), kv.LockWait)
	if err != nil {
		return block{}, err
	}
	lastValue, isCalled := decodeState(sequence, state)
	next, err := SequencePosition{lastValue, isCalled}.GetNextValue(relation)
	if err != nil {
		return block{}, err
	}
	count := int64(max(1, min(uint64(size), countSteps(sequence, next)/minBlocksPerRange)))
	generation, err := readGeneration(ctx, txn, sequence)
	if err != nil {
		return block{}, err
	}
	reserved := block{next, count, generation, chooseRun(sequence, state, next), getCacheKey(sequence), unconfirmed}
	state = kvrow.NewRow(nil).AppendInt(lastValueColumn, next+(count-1)*sequence.Increment)
	state = state.AppendInt(isCalledColumn, 1).AppendInt(runColumn, reserved.run)
	return reserved, txn.Put(getStateKey(sequence), state, kvrow.AllColumns)
}

// chooseRun returns the Draw.Run of a block that starts at first. state describes the previous block.
func chooseRun(sequence *schema.Sequence, state kvrow.Row, first int64) int64 {
	run, _ := state.GetInt(runColumn)
	lastValue, _ := state.GetInt(lastValueColumn)
	switch {
	case sequence.Increment < 0:
		return 0
	case run != 0 && first > lastValue:
		return run
	}
	return schema.NewRandomID()
}

// SetValue implements setval.
func (s *Sequences) SetValue(ctx context.Context, call SequenceCall, position SequencePosition) error {
	return s.SetValueIf(ctx, call, position, func(SequencePosition) bool { return true })
}

// SetValueIf is SetValue, but writes nothing unless canReplace accepts the stored position. After an internal
// conflict it calls canReplace again, and the last call counts.
func (s *Sequences) SetValueIf(
	ctx context.Context, call SequenceCall, position SequencePosition, canReplace func(stored SequencePosition) bool,
) error {
	// The write is in a second transaction. Its commit would lock the schema version, which the caller may hold.
	var relation *schema.Table
	err := s.runCall(ctx, call, func(txn kv.Txn, current *schema.Table) error {
		relation = current
		if _, err := s.checkGlobalRecovery(ctx, txn); err != nil {
			return err
		}
		return position.CheckBounds(relation)
	})
	if err != nil {
		return err
	}
	return s.movePosition(ctx, relation, call.Options, &position, func(txn kv.Txn) error {
		lastValue, isCalled, err := ReadSequenceState(ctx, txn, relation.Sequence, kv.LockWait)
		if err != nil || !canReplace(SequencePosition{lastValue, isCalled}) {
			return err
		}
		return startGeneration(ctx, txn, relation.Sequence, position)
	})
}
