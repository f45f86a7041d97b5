package logical

import (
	"bytes"
	"cmp"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// The messages before a commit have increasing positions from changeLSNOffset below it, up to half of that. Clients
// that confirm a message's position plus its length then stay below the commit.
const changeLSNOffset = 1 << 22

// The groups of transaction.ordered. Net changes precede the recorded operations, as an escrow update does in its row.
var deletionPhase, updatePhase, insertionPhase, recordedPhase = []byte{0}, []byte{1}, []byte{2}, []byte{3}

// transaction turns the changes of one commit into messages. It joins the operation records of each key with that key's
// net change, which has the first and the last row, and sends the operations in the order of their numbers. What no
// record explains is left to netChanges. Its methods raise their errors.
type transaction struct {
	decoder *Decoder
	// timestamp is zero between transactions.
	timestamp hlc.Timestamp
	// messageCount counts the messages so far, of which the first is BEGIN.
	messageCount int
	message, key []byte
	// describedRelations has the last description that the consumer has received of each table.
	describedRelations map[schema.OID]describedRelation

	rows rowSpool
	// byKey has the net changes and the records, grouped by the key of their row. ordered has what commit sends.
	byKey, ordered entrySorter
	net            netChanges
	catalogs       catalogHistory
}

type describedRelation struct {
	relation *relation
	messages [][]byte
}

func (t *transaction) initialize(d *Decoder) {
	t.decoder, t.describedRelations, t.rows.createFile = d, map[schema.OID]describedRelation{}, d.CreateTemporaryFile
	t.net.txn = t
	for _, sorter := range []*entrySorter{&t.byKey, &t.ordered, &t.net.uniqueKeys} {
		sorter.keys.CreateFile, sorter.keepAlive = d.CreateTemporaryFile, d.KeepAlive
	}
}

func (t *transaction) reset(timestamp hlc.Timestamp) {
	t.timestamp, t.messageCount, t.catalogs = timestamp, 0, catalogHistory{relations: t.decoder.relations}
	t.rows.reset()
	t.byKey.keys.Reset()
	t.ordered.keys.Reset()
	t.net.reset(t.decoder.relations)
}

func (t *transaction) sendMessage(message []byte) {
	if t.messageCount == 0 {
		t.outputMessage(t.decoder.plugin.appendBegin(nil, t.timestamp))
	}
	t.outputMessage(message)
}

func (t *transaction) outputMessage(message []byte) {
	position := getCommitLSN(t.timestamp) - changeLSNOffset + LSN(min(t.messageCount, changeLSNOffset/2))
	t.messageCount++
	pgerror.Raise(t.decoder.Output(position, GetTransactionID(t.timestamp), message))
}

// describeRelation precedes each message about r.
func (t *transaction) describeRelation(r *relation) {
	known := t.describedRelations[r.table.OID]
	if known.relation == r {
		return
	}
	messages := t.decoder.plugin.describeRelation(r)
	t.describedRelations[r.table.OID] = describedRelation{r, messages}
	if !slices.EqualFunc(messages, known.messages, bytes.Equal) {
		for _, message := range messages {
			t.sendMessage(message)
		}
	}
}

// sendTruncation sends one message for those of relations that publish truncations.
func (t *transaction) sendTruncation(relations []*relation, flags schema.Truncation) {
	relations = slices.DeleteFunc(relations, func(r *relation) bool { return r.operations&schema.PublishesTruncate == 0 })
	if len(relations) == 0 {
		return
	}
	slices.SortFunc(relations, func(a, b *relation) int { return cmp.Compare(a.table.OID, b.table.OID) })
	for _, r := range relations {
		r.compile(t.decoder)
		t.describeRelation(r)
	}
	t.sendMessage(t.decoder.plugin.appendTruncate(nil, relations, flags))
}

// sendRowChange sends an insertion if oldRow is nil, a deletion if newRow is nil, and nothing if both are.
func (t *transaction) sendRowChange(r *relation, oldRow, newRow []types.Value) {
	switch plugin := t.decoder.plugin; {
	case oldRow == nil && newRow == nil:
		return
	case oldRow == nil:
		t.message = plugin.appendInsert(t.message[:0], r, newRow)
	case newRow == nil:
		t.message = plugin.appendDelete(t.message[:0], r, oldRow)
	default:
		t.message = plugin.appendUpdate(t.message[:0], r, oldRow, newRow)
	}
	t.describeRelation(r)
	t.sendMessage(t.message)
}

// addChange takes the net change of a row, or an operation record.
func (t *transaction) addChange(change *feed.Change) {
	if !kvkey.IsOperationRecord(change.Key) {
		if change.Old != nil || change.New != nil || t.net.ignoresRecords(change.Key) {
			t.byKey.addEntry(change.Key, entry{oldRow: t.rows.addRow(change.Old), newRow: t.rows.addRow(change.New)})
		}
		return
	}
	var record entry
	if t.key, record.number, record.operation = kvkey.ParseOperationKey(t.key, change.Key); !t.net.ignoresRecords(t.key) {
		record.oldRow = t.rows.addRow(change.New)
		t.byKey.addEntry(t.key, record)
	}
}

// joinRecords moves the entries of byKey to ordered, with the rows before and after each.
func (t *transaction) joinRecords() {
	// net is the net change of the current key, and previous the entry of that key which waits for its new row.
	var net, previous entry
	// earlyNumbers are the identical updates that precede the key's other records. Its escrow updates may follow them, but
	// are sent first, so they must repeat the row after those.
	var earlyNumbers []uint64
	finishEntry := func(newRow rowReference) {
		for _, number := range earlyNumbers {
			t.ordered.addEntry(recordedPhase, entry{key: net.key, number: number, operation: kvkey.IdenticalUpdate, oldRow: newRow, newRow: newRow})
		}
		earlyNumbers = earlyNumbers[:0]
		if previous.newRow = newRow; previous.operation == 0 {
			t.net.addChange(previous)
		} else if previous.operation != kvkey.Backfill {
			t.ordered.addEntry(recordedPhase, previous)
		}
	}
	t.byKey.drainEntries(func(key []byte, e entry) {
		if e.key = key; !bytes.Equal(key, net.key) {
			if net.key != nil {
				finishEntry(net.newRow)
			}
			if net = (entry{key: key}); e.operation == 0 {
				net.oldRow, net.newRow = e.oldRow, e.newRow
			}
			previous = net
		}
		switch {
		case e.operation == kvkey.IdenticalUpdate && previous.operation == 0 && net.oldRow.isPresent():
			earlyNumbers = append(earlyNumbers, e.number)
		case e.operation == kvkey.IdenticalUpdate:
			e.newRow = e.oldRow
			t.ordered.addEntry(recordedPhase, e)
		case e.operation != 0:
			if e.operation.HasOldRow() && !e.oldRow.isPresent() {
				e.oldRow = net.oldRow
			}
			finishEntry(e.oldRow)
			previous = e
		}
	})
	if net.key != nil {
		finishEntry(net.newRow)
	}
}

// decodeRows returns the rows of an operation on r, or nil for each that is absent or that no publication has.
func (t *transaction) decodeRows(r *relation, oldEntry, newEntry entry) (oldRow, newRow []types.Value) {
	r.compile(t.decoder)
	operation := schema.PublishesUpdate
	if oldEntry.operation == kvkey.Insertion {
		operation = schema.PublishesInsert
	} else if oldEntry.operation == kvkey.Deletion {
		operation = schema.PublishesDelete
	}
	decodeRow := func(key []byte, reference rowReference, row []types.Value) []types.Value {
		if row = r.decodeRow(key, t.rows.readRow(reference), row); row == nil || !r.publishesRow(operation, row) || !t.decoder.isInShard(r, key, row) {
			return nil
		}
		return row
	}
	return decodeRow(oldEntry.key, oldEntry.oldRow, r.oldRow), decodeRow(newEntry.key, newEntry.newRow, r.newRow)
}

// sendOperation gets the same entry twice, except for an update that changes the key. An update with only one row in the
// slot or in the row filter becomes a deletion or an insertion.
func (t *transaction) sendOperation(relations relationSet, oldEntry, newEntry entry) {
	if r := relations[changelog.GetIndexID(oldEntry.key)]; r != nil {
		oldRow, newRow := t.decodeRows(r, oldEntry, newEntry)
		t.sendRowChange(r, oldRow, newRow)
	}
}

func (t *transaction) sendOrderedEntries() {
	// source is an UpdateSource that waits for its UpdateTarget.
	var source entry
	sendRecorded := func(oldEntry, newEntry entry) {
		t.sendOperation(t.catalogs.advance(t, oldEntry.number), oldEntry, newEntry)
		source = entry{}
	}
	t.ordered.drainEntries(func(phase []byte, e entry) {
		if source.key != nil && source.number != e.number {
			sendRecorded(source, source)
		}
		switch {
		case !bytes.Equal(phase, recordedPhase):
			t.net.sendEntry(e)
		case e.operation == kvkey.UpdateSource:
			source = e
		case source.key != nil:
			sendRecorded(source, e)
		default:
			sendRecorded(e, e)
		}
	})
	if source.key != nil {
		sendRecorded(source, source)
	}
	t.catalogs.advance(t, lastOperationNumber)
}

// commit sends nothing for a transaction without a published change.
func (t *transaction) commit() {
	t.joinRecords()
	t.net.splitCollidingUpdates()
	t.sendOrderedEntries()
	if t.messageCount > 0 {
		t.message = t.decoder.plugin.appendCommit(t.message[:0], t.timestamp)
		pgerror.Raise(t.decoder.Output(GetEndLSN(t.timestamp), GetTransactionID(t.timestamp), t.message))
	}
}
