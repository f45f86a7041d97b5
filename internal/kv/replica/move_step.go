package replica

import (
	"bytes"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
)

// maxMovePageRows bounds how long one step of a move holds a replica's mutex. Each step waits
// for a commit, which takes tens of milliseconds on the busy nodes that need moves most.
const maxMovePageRows = 1024

// moveCommand logs a step of a move. Its rows become ordinary versions at timestamp, so flushing,
// recovery and snapshots need nothing special; they are invisible while the group does not own them.
type moveCommand struct {
	protocol.MoveRequest
	timestamp hlc.Timestamp
	// response is set on the leader that proposed the command.
	response *protocol.Response
}

func (*moveCommand) getKind() commandKind { return kindMove }

func (m *moveCommand) Code(c *codec.Codec) {
	m.MoveRequest.Code(c)
	codec.Int(c, &m.timestamp)
}

func (m *moveCommand) applyLocked(r *Replica, _ uint64) {
	order := m.Position.Compare(r.lastMoveStep)
	if order < 0 && m.response != nil {
		m.response.Status = protocol.Expired
	}
	// A repeated purge has found further rows, which its response counts as deleted.
	if order < 0 || order == 0 && m.Step != protocol.MovePurge {
		return
	}
	r.lastMoveStep = m.Position
	r.versions.Install(m.Writes, m.timestamp, m.timestamp)
	switch m.Step {
	case protocol.MoveRelease:
		if r.owned = r.owned.remove(m.Span); r.leader != nil {
			r.leader.outgoing = nil
			r.releaseMovedLocksLocked(m.Span)
		}
	case protocol.MoveAcquire:
		r.owned = r.owned.add(ownedSpan{span: m.Span, since: m.timestamp, changesSince: min(m.ChangesSince, m.timestamp)})
	}
}

// runMoveStep logs request. The request carried its sender's clock, so the command's timestamp is
// above the changes that it imports, and above every read that the source served.
func (r *Replica) runMoveStep(request *protocol.MoveRequest, responder Responder) {
	step := &moveCommand{MoveRequest: *request, response: new(protocol.Response)}
	r.mutex.RLock()
	leader := r.leader
	r.mutex.RUnlock()
	var err error
	if request.Step == protocol.MovePurge && leader != nil {
		var page protocol.Page
		page, err = r.readMovePage(request.Span, request.Resume)
		for _, pair := range page.Pairs {
			step.Writes = append(step.Writes, protocol.Write{Key: pair.Key, Changed: kv.AllColumns})
		}
		step.response.Pages = []protocol.Page{{Boundary: page.Boundary}}
	}

	r.mutex.Lock()
	defer r.unlock()
	step.timestamp = r.host.Clock.Now()
	switch {
	case err != nil || r.leader != leader || !r.hasLeaseLocked():
		r.refuseLocked(responder, protocol.NotLeader)
	case len(step.Writes) > 0 && r.versions.ByteCount() > maxUnflushedBytes/2,
		step.Step == protocol.MoveAcquire && step.Position.Compare(r.lastMoveStep) > 0 && !r.releaseMovedLocksLocked(step.Span):
		r.refuseLocked(responder, protocol.NotReady)
	default:
		r.proposeLocked(proposal{step, responder, step.response})
	}
}

// releaseMovedLocksLocked releases the transactions that have a lock in a span which the group does
// not own, and reports whether none is left. Should the span return, such a lock would vouch for a
// row that has changed elsewhere (S11).
func (r *Replica) releaseMovedLocksLocked(moved kv.Span) (areAllReleased bool) {
	areAllReleased = true
	for _, held := range r.leader.locks.Describe() {
		if coversKeyOf(moved, held.Span) {
			r.maybeReleaseLocksLocked(held.Txn)
			areAllReleased = areAllReleased && r.leader.locks.FindOwner(held.Txn) == nil
		}
	}
	return areAllReleased
}

// readMovePage returns the newest rows whose routing keys lie in span, index by index. resume is nil
// or the Boundary of the previous page. A page may be empty; the last one has no Boundary.
func (r *Replica) readMovePage(span kv.Span, resume []byte) (protocol.Page, error) {
	if resume == nil {
		resume = make([]byte, kv.IndexPrefixLength)
		copy(resume[:kv.KeyspacePrefixLength], span.Start)
	}
	for {
		// A page of one row has a boundary, in that row's index, even if the row is deleted.
		first, _, err := r.readNewest(nil, protocol.Cursor{Span: kv.Span{Start: resume, End: storage.AllKeys.End}, Limit: 1})
		if err != nil || first.Boundary == nil || bytes.Compare(first.Boundary[:kv.KeyspacePrefixLength], span.End) >= 0 {
			return protocol.Page{}, err
		}
		prefix := first.Boundary[:kv.IndexPrefixLength]
		remaining, _ := kv.GetIndexSpan(prefix, span)
		remaining.Start = slices.MaxFunc([][]byte{remaining.Start, resume}, bytes.Compare)
		if resume = kv.PrefixSpan(prefix).End; remaining.IsEmpty() {
			continue
		}
		page, _, err := r.readNewest(nil, protocol.Cursor{Span: remaining, Limit: maxMovePageRows})
		if page.Boundary == nil {
			page.Boundary = resume
		}
		return page, err
	}
}

// readNewest returns the page of at most one cursor and the rows of keys, with every decided write.
func (r *Replica) readNewest(keys [][]byte, cursors ...protocol.Cursor) (page protocol.Page, rows []kv.Row, err error) {
	fetched, err := r.versions.Fetch(keys, cursors, hlc.MaxTimestamp)
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if err == nil && !r.versions.IsCurrent(&fetched) {
		fetched, err = r.versions.Fetch(keys, cursors, hlc.MaxTimestamp)
	}
	if err != nil {
		r.host.OnStorageError(err)
		return page, nil, err
	}
	probe := mvcc.Probe{Timestamp: hlc.MaxTimestamp}
	for i, key := range keys {
		rows = append(rows, r.versions.Get(key, &fetched, i, &probe))
	}
	for i := range cursors {
		page = r.versions.Scan(&cursors[i], &fetched, i, &probe)
	}
	return page, rows, probe.Err
}

// IsRetirable reports whether this node leads group, the group owns nothing, and no transaction's
// recovery can need it any more.
func (h *Host) IsRetirable(group kv.GroupID) bool {
	r := h.findReplica(group)
	if r == nil {
		return false
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if len(r.owned) > 0 || len(r.rounds) > 0 || len(r.outcomes.pages) > 0 || !r.hasLeaseLocked() {
		return false
	}
	resolved, _ := h.getGlobal().getReportedState()
	return r.leader.lastActivity <= resolved[group]
}
