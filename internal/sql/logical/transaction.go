package logical

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

const (
	// The messages before a commit have increasing positions from changeLSNOffset below it, up to half of that. Clients
	// that confirm a message's position plus its length then stay below the commit.
	changeLSNOffset = 1 << 22
	// maxKeyUpdateBytes bounds the updates of unique keys that a transaction examines. It splits all further ones.
	maxKeyUpdateBytes = 8 << 20
)

// transaction orders the net changes of one commit so that a consumer with the same unique indexes can apply them one
// by one: truncations, deletions, updates, insertions. An update whose old key another update takes becomes a deletion
// and an insertion. Its methods raise their errors.
type transaction struct {
	decoder *Decoder
	// timestamp is zero between transactions.
	timestamp hlc.Timestamp
	// messageCount counts the messages so far, of which the first is BEGIN.
	messageCount int
	message      []byte
	// describedRelations has the last description that the consumer has received of each table.
	describedRelations map[schema.OID]describedRelation

	updates, insertions spool
	// keyUpdates holds the updates that change a unique key, unless they have exceeded maxKeyUpdateBytes.
	keyUpdates     []keyUpdate
	keyUpdateBytes int
	// rewritten marks the storage to which this commit has copied its table, besides other changes. replaced has the
	// previous storage of those tables.
	rewritten changelog.IndexSet
	replaced  relationSet
	// copied marks the storage to which this commit has done nothing but copy its table.
	copied changelog.IndexSet
}

type describedRelation struct {
	relation *relation
	messages [][]byte
}

type keyUpdate struct {
	relation *relation
	change   feed.Change
	// oldKeys and newKeys identify the entries of unique indexes that the update removes and adds.
	oldKeys, newKeys []string
}

func (t *transaction) reset(timestamp hlc.Timestamp) {
	t.timestamp, t.messageCount, t.keyUpdates, t.keyUpdateBytes = timestamp, 0, nil, 0
	t.rewritten, t.replaced, t.copied = nil, nil, nil
	t.updates.reset()
	t.insertions.reset()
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

// addStorageChanges handles the tables to which this commit has given new storage.
func (t *transaction) addStorageChanges(previous relationSet) {
	previousByOID := map[schema.OID]*relation{}
	for _, r := range previous {
		previousByOID[r.table.OID] = r
	}
	t.rewritten, t.replaced, t.copied = changelog.IndexSet{}, relationSet{}, changelog.IndexSet{}
	var truncated []*relation
	for index, r := range t.decoder.relations {
		old := previousByOID[r.table.OID]
		if old == nil || getIndexID(old.table) == index {
			continue
		}
		r.compile(t.decoder)
		isTruncated := r.table.LastTruncation != old.table.LastTruncation
		switch {
		case !isTruncated && r.table.CopiedStorageID == r.table.PrimaryIndex().StorageID:
			t.copied[index] = true
		case !isTruncated && r.table.FindIdentityIndex() == r.table.PrimaryIndex() && r.canSplitUpdates() && r.hasLosslessKey():
			t.rewritten[index], t.replaced[getIndexID(old.table)] = true, old
		case r.operations&schema.PublishesTruncate != 0:
			truncated = append(truncated, r)
		}
	}
	if len(truncated) == 0 {
		return
	}
	slices.SortFunc(truncated, func(a, b *relation) int { return cmp.Compare(a.table.OID, b.table.OID) })
	var flags schema.Truncation
	for _, r := range truncated {
		if t.describeRelation(r); r.table.LastTruncation != previousByOID[r.table.OID].table.LastTruncation {
			flags = r.table.LastTruncation
		}
	}
	t.sendMessage(t.decoder.plugin.appendTruncate(nil, truncated, flags))
}

func (t *transaction) addChange(index changelog.IndexID, change *feed.Change) {
	r, isReplaced := t.decoder.relations[index], t.replaced[index] != nil
	if isReplaced {
		r = t.replaced[index]
	}
	if r == nil || t.copied[index] || r.isSerialKey(change.Key) {
		return
	}
	r.compile(t.decoder)
	oldRow, newRow := r.decodeRow(change.Key, change.Old, r.oldRow), r.decodeRow(change.Key, change.New, r.newRow)
	switch {
	case isReplaced && newRow != nil: // The new storage has the row.
	case t.rewritten[index]:
		// The copy cannot be told from the transaction's other changes, so the row is replaced if the consumer has it.
		if newRow == nil {
			t.sendDeletion(r, r.decodeRow(change.Key, kvrow.NewRow(nil), r.oldRow))
		} else if t.sendDeletion(r, newRow); r.publishesRow(schema.PublishesInsert, newRow) {
			t.queueInsertion(r, newRow)
		}
	case oldRow == nil && newRow == nil:
	case oldRow == nil:
		if r.publishesRow(schema.PublishesInsert, newRow) {
			t.queueInsertion(r, newRow)
		}
	case newRow == nil:
		if r.publishesRow(schema.PublishesDelete, oldRow) {
			t.sendDeletion(r, oldRow)
		}
	default:
		t.addUpdate(r, change, oldRow, newRow)
	}
}

func (t *transaction) sendDeletion(r *relation, oldRow []types.Value) {
	t.describeRelation(r)
	t.message = t.decoder.plugin.appendDelete(t.message[:0], r, oldRow)
	t.sendMessage(t.message)
}

func (t *transaction) queueInsertion(r *relation, newRow []types.Value) {
	t.message = t.decoder.plugin.appendInsert(t.message[:0], r, newRow)
	t.insertions.addMessage(t.decoder, r, t.message)
}

func (t *transaction) queueUpdate(r *relation, oldRow, newRow []types.Value) {
	t.message = t.decoder.plugin.appendUpdate(t.message[:0], r, oldRow, newRow)
	t.updates.addMessage(t.decoder, r, t.message)
}

func (t *transaction) addUpdate(r *relation, change *feed.Change, oldRow, newRow []types.Value) {
	hadRow, hasRow := r.publishesRow(schema.PublishesUpdate, oldRow), r.publishesRow(schema.PublishesUpdate, newRow)
	switch {
	case !hadRow && !hasRow, r.isInvisible(change):
	case !hadRow:
		t.queueInsertion(r, newRow)
	case !hasRow:
		t.sendDeletion(r, oldRow)
	default:
		if !t.maybeAddKeyUpdate(r, change, oldRow, newRow) {
			t.queueUpdate(r, oldRow, newRow)
		}
	}
}

// isInvisible reports whether an update changes at most hidden and dropped columns, as a schema change does.
func (r *relation) isInvisible(change *feed.Change) bool {
	isVisible := func(id kvrow.ColumnID) bool {
		column := r.table.GetColumn(id)
		return column != nil && !column.Hidden
	}
	return bytes.Equal(change.Old.RetainColumns(isVisible), change.New.RetainColumns(isVisible))
}

func (t *transaction) maybeAddKeyUpdate(r *relation, change *feed.Change, oldRow, newRow []types.Value) bool {
	if len(r.uniqueKeys) == 0 || !r.canSplitUpdates() {
		return false
	}
	update := keyUpdate{relation: r}
	for number, key := range r.uniqueKeys {
		if differsIn(oldRow, newRow, key.ordinals) {
			update.oldKeys = appendEntryKey(update.oldKeys, r, number, oldRow)
			update.newKeys = appendEntryKey(update.newKeys, r, number, newRow)
		}
	}
	if update.oldKeys == nil && update.newKeys == nil {
		return false
	}
	const overheadBytes = 200
	if t.keyUpdateBytes += len(change.Key) + len(change.Old) + len(change.New) + overheadBytes; t.keyUpdateBytes > maxKeyUpdateBytes {
		t.sendDeletion(r, oldRow)
		t.queueInsertion(r, newRow)
		return true
	}
	update.change = feed.Change{Key: bytes.Clone(change.Key), Old: bytes.Clone(change.Old), New: bytes.Clone(change.New)}
	t.keyUpdates = append(t.keyUpdates, update)
	return true
}

// appendEntryKey appends a value that is equal for all rows which may collide in a unique index, if there can be any.
func appendEntryKey(keys []string, r *relation, number int, row []types.Value) []string {
	key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, r.table.OID), uint32(number))
	for _, ordinal := range r.uniqueKeys[number].keyOrdinals {
		if row[ordinal].IsNull() && !r.uniqueKeys[number].areNullsEqual {
			return keys
		}
		key = types.AppendKey(key, row[ordinal], types.KeyOrder{})
	}
	return append(keys, string(key))
}

func (t *transaction) resolveKeyUpdates() {
	takerCounts := map[string]int{}
	for _, update := range t.keyUpdates {
		for _, key := range update.newKeys {
			takerCounts[key]++
		}
	}
	for _, update := range t.keyUpdates {
		r, change := update.relation, &update.change
		oldRow, newRow := r.decodeRow(change.Key, change.Old, r.oldRow), r.decodeRow(change.Key, change.New, r.newRow)
		if slices.ContainsFunc(update.oldKeys, func(key string) bool {
			return takerCounts[key] > 1 || takerCounts[key] == 1 && !slices.Contains(update.newKeys, key)
		}) {
			t.sendDeletion(r, oldRow)
			t.queueInsertion(r, newRow)
		} else {
			t.queueUpdate(r, oldRow, newRow)
		}
	}
}

// commit sends nothing for a transaction without a published change.
func (t *transaction) commit() {
	if len(t.keyUpdates) > 0 {
		t.resolveKeyUpdates()
	}
	for _, queued := range []*spool{&t.updates, &t.insertions} {
		queued.visitMessages(func(r *relation, message []byte) {
			t.describeRelation(r)
			t.sendMessage(message)
		})
	}
	if t.messageCount > 0 {
		t.message = t.decoder.plugin.appendCommit(t.message[:0], t.timestamp)
		pgerror.Raise(t.decoder.Output(GetEndLSN(t.timestamp), GetTransactionID(t.timestamp), t.message))
	}
}
