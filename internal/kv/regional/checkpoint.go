package regional

import (
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/storage"
)

// checkpointBody implements replica.CheckpointBody.
type checkpointBody struct {
	// outcomePages holds the candidates for outcomes.
	outcomePages []outcomePage

	lastMoveStep protocol.MovePosition
	attempts     []*attempt
	outcomes     []outcome
	lastPrepare  hlc.Timestamp
	released     replica.Ownership
}

func (b *checkpointBody) Code(c *codec.Codec) {
	b.lastMoveStep.Code(c)
	codec.Slice(c, &b.attempts, codec.Pointer)
	codec.Messages(c, &b.outcomes)
	codec.Int(c, &b.lastPrepare)
	codec.Messages(c, (*[]replica.OwnedSpan)(&b.released)) // Formats before 5 have an empty field here.
	replica.CodeEmptyFields(c, replica.GlobalFieldCount-1)
}

func (b *checkpointBody) DropResolved(resolved replica.Watermarks) {
	for _, page := range b.outcomePages {
		b.outcomes = page.appendNeeded(b.outcomes, resolved)
	}
}

// CaptureCheckpoint implements replica.Machine.
func (m *Machine) CaptureCheckpoint() *replica.Checkpoint {
	if err := m.decodeLocks(); err != nil {
		m.Fail(err)
		return nil
	}
	body := &checkpointBody{
		outcomePages: slices.Clone(m.outcomes.pages),
		lastMoveStep: m.lastMoveStep,
		released:     m.released,
		lastPrepare:  m.outcomes.lastPrepare,
	}
	for pending := range m.listAttempts {
		if pending.isLogged {
			body.attempts = append(body.attempts, pending.retain())
		}
	}
	captured := m.NewCheckpoint(body)
	// A pending prepare or a release adds no version, but a replay could not undo it either (X3).
	captured.Newest = max(captured.Newest, m.GetLastWriteTimestamp())
	return captured
}

// Load implements replica.Machine.
func (m *Machine) Load(stored storage.State) error {
	var body checkpointBody
	if err := m.LoadCheckpoint(stored, &body); err != nil {
		return err
	}
	m.lastMoveStep, m.lastMoveStepAt, m.released = body.lastMoveStep, 0, body.released
	m.outcomes = outcomeLog{lastPrepare: body.lastPrepare, droppedThrough: body.lastPrepare}
	m.receipts = receiptLog{droppedThrough: body.lastPrepare}
	for _, loaded := range body.outcomes {
		m.outcomes.appendOutcome(loaded)
	}
	for _, pending := range body.attempts {
		m.addLoggedAttempt(pending)
	}
	return nil
}

// Unload implements replica.Machine.
func (m *Machine) Unload() {
	for _, pending := range slices.Collect(m.listAttempts) {
		m.discardAttempt(pending)
	}
	m.State.Unload()
}

// DropExpired implements replica.Machine.
func (m *Machine) DropExpired(resolved replica.Watermarks, now hlc.Timestamp) {
	if m.Leader == nil {
		// Once the log has stopped, a recovery needs its last outcomes to compare the copies (S20).
		now = min(now, m.Closed.Get())
	}
	m.outcomes.dropExpired(resolved, now)
	m.receipts.dropExpired(now)
}

// GetFlushLimit implements replica.Machine.
func (m *Machine) GetFlushLimit() hlc.Timestamp {
	return min(m.Closed.Get(), m.Versions.FindOldestLocalIntent()-1)
}
