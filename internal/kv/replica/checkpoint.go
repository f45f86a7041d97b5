package replica

import (
	"fmt"
	"maps"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// checkpoint is the replicated state at a log index, except the rows. It is stored once the rows
// are flushed past every version of the entries up to that index, so that storage and the later
// entries together recover the replica.
type checkpoint struct {
	index uint64
	// newest is the timestamp that the flush must reach first.
	newest hlc.Timestamp
	// outcomePages holds the candidates for outcomes.
	outcomePages [][]outcome

	owned        ownership
	lastMoveStep protocol.MovePosition
	rounds       []*round
	outcomes     []outcome
	lastPrepare  hlc.Timestamp
	global       globalState
}

func (p *checkpoint) Code(c *codec.Codec) {
	codec.Messages(c, (*[]ownedSpan)(&p.owned))
	p.lastMoveStep.Code(c)
	codec.Slice(c, &p.rounds, codec.Pointer)
	codec.Messages(c, &p.outcomes)
	codec.Int(c, &p.lastPrepare)

	global := &p.global
	codec.Int(c, &global.closed)
	codec.Slice(c, &global.recordLog, codec.Pointer)
	global.resolved.Code(c)
	codec.Map(c, &global.pins, codec.Uint, codec.Nested)
	codec.Map(c, &global.leases, codec.Nested, codec.Int)
	codec.Map(c, &global.announcements, codec.Nested, codec.Pointer)
}

// captureCheckpointLocked copies only what is mutable; encoding happens later, without the mutex.
func (r *Replica) captureCheckpointLocked() *checkpoint {
	captured := &checkpoint{
		index: r.appliedIndex, newest: r.versions.Newest(), owned: r.owned, lastMoveStep: r.lastMoveStep,
		outcomePages: slices.Clone(r.outcomes.pages), lastPrepare: r.outcomes.lastPrepare,
	}
	for pending := range r.listRoundsLocked {
		if !pending.isProposed {
			captured.rounds = append(captured.rounds, pending)
		}
	}
	if global := r.global; global != nil {
		captured.newest = max(captured.newest, global.closed)
		captured.global = globalState{
			closed: global.closed, recordLog: global.recordLog,
			pins: maps.Clone(global.pins), leases: maps.Clone(global.leases), announcements: maps.Clone(global.announcements),
		}
	}
	return captured
}

// storeCheckpoint writes stored without the outcomes and records that no participant needs.
func (r *Replica) storeCheckpoint(stored *checkpoint, resolved watermarks) error {
	for _, page := range stored.outcomePages {
		stored.outcomes = append(stored.outcomes, filterSlice(page, resolved.needsOutcome)...)
	}
	if r.group.ID == kv.GlobalGroup {
		stored.global.recordLog = filterSlice(stored.global.recordLog, func(record *commitRecord) bool { return record.isNeeded(resolved) })
		stored.global.resolved = resolved
	}
	batch := r.store.NewBatch()
	batch.SetCheckpoint(stored.index, codec.Append(nil, stored))
	return batch.Commit()
}

func filterSlice[T any](elements []T, keep func(T) bool) (kept []T) {
	for _, element := range elements {
		if keep(element) {
			kept = append(kept, element)
		}
	}
	return kept
}

// Restore implements replication.StateMachine.
func (r *Replica) Restore(install func() error) (uint64, error) {
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	r.unload()
	if install != nil {
		if err := install(); err != nil {
			return 0, err
		}
	}
	state, err := r.store.LoadState()
	if err != nil {
		return 0, err
	}
	loaded := &checkpoint{index: state.Index, owned: r.getInitialOwnership(), global: *newGlobalState()}
	if state.Index != 0 {
		if err := codec.Decode(state.Checkpoint, loaded); err != nil {
			return 0, fmt.Errorf("checkpoint %d of group %d: %w", state.Index, r.group.ID, err)
		}
	}
	if err := r.load(loaded, state.Folded); err != nil {
		return 0, fmt.Errorf("bulk transactions of group %d: %w", r.group.ID, err)
	}
	if r.group.ID == kv.GlobalGroup {
		// The skipped entries may have decided rounds of this node's regional replicas.
		for _, regional := range r.host.getReplicas() {
			regional.lookUpCommitRecords()
		}
		r.host.globalDecided.advance(r.closed.get())
		r.host.OnTopologyWrite()
	}
	return state.Index, nil
}

func newGlobalState() *globalState {
	return &globalState{
		records: map[protocol.TxnID]*commitRecord{}, fences: map[protocol.TxnID]hlc.Timestamp{},
		resolved: watermarks{}, pins: map[kv.NodeID]pinList{},
		leases: map[holderID]hlc.Timestamp{}, announcements: map[protocol.TxnID]*announcement{},
	}
}

// unload makes the replica refuse requests and releases its versions. The caller holds flushMutex.
func (r *Replica) unload() {
	r.mutex.Lock()
	defer r.unlock()
	r.isLoaded, r.checkpoints = false, nil
	for pending := range r.listRoundsLocked {
		r.decideLocked(pending, 0)
	}
	r.rounds = map[protocol.TxnID][]*round{}
	r.versions.Reset(0)
	r.closed.reset()
}

func (r *Replica) load(loaded *checkpoint, flushed hlc.Timestamp) error {
	r.mutex.Lock()
	defer r.unlock()
	r.versions.Reset(flushed)
	if err := r.versions.LoadOverlays(); err != nil {
		return err
	}
	r.isLoaded, r.appliedIndex, r.checkpointIndex, r.owned = true, loaded.index, loaded.index, loaded.owned
	r.lastMoveStep = loaded.lastMoveStep
	pages := slices.Collect(slices.Chunk(loaded.outcomes, outcomePageSize))
	r.outcomes = outcomeLog{pages: pages, lastPrepare: loaded.lastPrepare, droppedThrough: loaded.lastPrepare}
	for _, pending := range loaded.rounds {
		r.addRoundLocked(pending)
	}
	if r.global != nil {
		r.global = &loaded.global
		r.global.droppedThrough = r.global.closed
		for _, record := range r.global.recordLog {
			r.global.records[record.txn] = record
		}
		r.closed.advance(r.global.closed)
	}
	return nil
}

func (r *Replica) lookUpCommitRecords() {
	r.mutex.Lock()
	defer r.unlock()
	for pending := range r.listRoundsLocked {
		if pending.Mode == protocol.Global && !pending.isDecided {
			r.lookUpCommitRecordLocked(pending)
		}
	}
}
