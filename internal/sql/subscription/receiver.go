package subscription

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/sql/types"
)

const (
	// reportInterval is how often the publisher learns the applied position, and is asked for its own.
	reportInterval = 200 * time.Millisecond
	// silenceTimeout is the default of PostgreSQL's wal_receiver_timeout.
	silenceTimeout = time.Minute
	// A batch ends with the first commit after either bound. A larger transaction is applied in parts of that size.
	maxBatchBytes   = 8 << 20
	maxBatchChanges = 10_000
	// emptyInsertBytes is the length of the message that inserts a row without columns.
	emptyInsertBytes = 8
)

// change is an insert, an update, a delete or a truncation on the publisher.
type change struct {
	operation pglogrepl.MessageType
	// commit is the LSN of the transaction, as ALTER SUBSCRIPTION ... SKIP takes it.
	commit pglogrepl.LSN
	// relations has one element, except for a truncation.
	relations []*pglogrepl.RelationMessage
	// oldRow has at least the replica identity. It is nil for an insert.
	oldRow, newRow    []*pglogrepl.TupleDataColumn
	restartsSequences bool
}

// batch is what the worker applies next.
type batch struct {
	changes []change
	// end, unless zero, follows the changes and lies between two transactions. endTime is by the publisher's clock.
	end     pglogrepl.LSN
	endTime time.Time
	// needsCommit is set if end must be stored even without changes, as after a skipped transaction.
	needsCommit bool
}

// receiver reads the stream of a slot while the worker applies the previous batch.
type receiver struct {
	source       *publisher
	updateStatus func(func(*Status)) Status
	// limit, unless zero, is the position at which the stream ends.
	limit pglogrepl.LSN

	relations map[uint32]*pglogrepl.RelationMessage
	// commit is that of the open transaction, or zero. Its changes are in partial.
	commit       pglogrepl.LSN
	partial      []change
	partialBytes int
	// isSplit is set once a part of the open transaction has been queued.
	isSplit bool
	// isSkipped is set from the start of the transaction that the subscription skips until its end is queued.
	isSkipped  bool
	reportTime time.Time

	mutex sync.Mutex
	// queued has whole transactions, or one part of a transaction. queuedBytes is its size.
	queued      batch
	queuedBytes int
	// isSealed is set if nothing may be added to queued.
	isSealed bool
	// queueFilled and queueEmptied have the capacity 1.
	queueFilled, queueEmptied chan struct{}
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// takeBatch may return an empty batch.
func (r *receiver) takeBatch() (taken batch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken, r.queued, r.queuedBytes, r.isSealed = r.queued, batch{}, 0, false
	signal(r.queueEmptied)
	return taken
}

// tryEnqueue adds r.partial, which ends at end, to the queued batch. The parts of a split transaction stay apart from all others.
func (r *receiver) tryEnqueue(end pglogrepl.LSN, endTime time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isSealed || r.isSplit && (len(r.queued.changes) > 0 || r.queued.end != 0) {
		return false
	}
	r.queued = batch{append(r.queued.changes, r.partial...), max(end, r.queued.end), endTime, r.queued.needsCommit || r.isSkipped}
	r.queuedBytes += r.partialBytes
	r.isSealed = r.isSplit || r.queuedBytes >= maxBatchBytes || len(r.queued.changes) >= maxBatchChanges
	r.partial, r.partialBytes, r.isSplit, r.isSkipped = r.partial[:0], 0, end == 0, false
	signal(r.queueFilled)
	return true
}

// enqueue keeps reporting while it waits, so that the publisher's wal_sender_timeout does not expire.
func (r *receiver) enqueue(ctx context.Context, end pglogrepl.LSN, endTime time.Time) (err error) {
	for err == nil && !r.tryEnqueue(end, endTime) {
		select {
		case <-r.queueEmptied:
		case <-time.After(reportInterval):
			err = r.report(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (r *receiver) report(ctx context.Context) error {
	r.reportTime = time.Now()
	// pglogrepl would report a zero flush position as the write position, so all three are equal.
	applied := r.updateStatus(func(*Status) {}).Applied
	return pglogrepl.SendStandbyStatusUpdate(ctx, r.source.PgConn, pglogrepl.StandbyStatusUpdate{WALWritePosition: applied, ReplyRequested: true})
}

// run returns only after an error or the end of ctx.
func (r *receiver) run(ctx context.Context, start pglogrepl.LSN) error {
	subscription := r.source.subscription
	err := pglogrepl.StartReplication(ctx, r.source.PgConn, types.QuoteIdentifier(subscription.SlotName), start, pglogrepl.StartReplicationOptions{
		Mode: pglogrepl.LogicalReplication, PluginArgs: []string{
			"proto_version '1'", "publication_names " + quoteOption(joinQuoted(subscription.Publications, types.QuoteIdentifier)),
		},
	})
	for receiptTime := time.Now(); err == nil; {
		var isActive bool
		if isActive, err = r.receiveUntilReport(ctx); isActive {
			receiptTime = time.Now()
		}
		if err == nil && time.Since(receiptTime) > silenceTimeout {
			err = fmt.Errorf("it has sent nothing for %v", silenceTimeout)
		} else if err == nil {
			err = r.report(ctx)
		}
	}
	return convertPublisherError(ctx, err)
}

func (r *receiver) receiveUntilReport(ctx context.Context) (isActive bool, err error) {
	// One deadline serves many messages. ReceiveMessage would start a goroutine for each that has a cancellable context.
	if err := r.source.Conn().SetReadDeadline(time.Now().Add(reportInterval)); err != nil {
		return false, err
	}
	for deadline := time.Now().Add(reportInterval); err == nil && time.Now().Before(deadline); isActive = true {
		var message pgproto3.BackendMessage
		if message, err = r.source.ReceiveMessage(context.Background()); pgconn.Timeout(err) {
			return isActive, ctx.Err()
		}
		switch message := message.(type) {
		case *pgproto3.CopyData:
			err = r.handleCopyData(ctx, message.Data)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = fmt.Errorf("it has ended the stream")
		}
	}
	return isActive, cmp.Or(err, ctx.Err())
}

func (r *receiver) recordReceipt(position pglogrepl.LSN, sendTime time.Time) {
	r.updateStatus(func(s *Status) {
		s.Received, s.SendTime, s.ReceiptTime = max(s.Received, position), sendTime, time.Now()
	})
}

func (r *receiver) handleCopyData(ctx context.Context, data []byte) (err error) {
	defer func() {
		if value := recover(); value != nil { // pglogrepl does not check the lengths within a message.
			err = fmt.Errorf("it has sent a malformed message: %v", value)
		}
	}()
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if r.recordReceipt(keepalive.ServerWALEnd, keepalive.ServerTime); err != nil || r.commit != 0 || keepalive.ServerWALEnd == 0 {
			return err
		}
		return r.advance(ctx, keepalive.ServerWALEnd, keepalive.ServerTime)
	}
	record, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	if len(record.WALData) == emptyInsertBytes && pglogrepl.MessageType(record.WALData[0]) == insertOperation {
		record.WALData = append(slices.Clip(record.WALData), 0) // pglogrepl requires at least one column.
	}
	message, err := pglogrepl.Parse(record.WALData)
	added := change{operation: pglogrepl.MessageType(record.WALData[0]), commit: r.commit}
	var relationIDs []uint32
	switch message := message.(type) {
	case *pglogrepl.RelationMessage:
		r.relations[message.RelationID] = message
	case *pglogrepl.BeginMessage:
		if r.commit = message.FinalLSN; r.limit != 0 && r.commit >= r.limit {
			return r.advance(ctx, r.limit, message.CommitTime)
		}
		r.isSkipped = uint64(r.commit) == r.source.subscription.SkippedCommit
	case *pglogrepl.CommitMessage:
		r.commit = 0
		r.recordReceipt(message.TransactionEndLSN, record.ServerTime)
		return r.advance(ctx, message.TransactionEndLSN, message.CommitTime)
	case *pglogrepl.InsertMessage:
		relationIDs, added.newRow = []uint32{message.RelationID}, message.Tuple.Columns
	case *pglogrepl.UpdateMessage:
		relationIDs, added.newRow = []uint32{message.RelationID}, message.NewTuple.Columns
		added.oldRow = cmp.Or(message.OldTuple, message.NewTuple).Columns
	case *pglogrepl.DeleteMessage:
		relationIDs, added.oldRow = []uint32{message.RelationID}, message.OldTuple.Columns
	case *pglogrepl.TruncateMessage:
		relationIDs, added.restartsSequences = message.RelationIDs, message.Option&pglogrepl.TruncateOptionRestartIdentity != 0
	}
	if len(relationIDs) == 0 || r.isSkipped {
		return err
	}
	for _, id := range relationIDs {
		relation := r.relations[id]
		for _, row := range [][]*pglogrepl.TupleDataColumn{added.oldRow, added.newRow} {
			if relation == nil || row != nil && len(row) != len(relation.Columns) {
				return fmt.Errorf("it has sent a change that matches no description of the relation %d", id)
			}
		}
		added.relations = append(added.relations, relation)
	}
	r.partial, r.partialBytes = append(r.partial, added), r.partialBytes+len(data)
	if r.partialBytes < maxBatchBytes && len(r.partial) < maxBatchChanges {
		return nil
	}
	r.isSplit = true
	return r.enqueue(ctx, 0, time.Time{})
}

// advance follows the last change before position.
func (r *receiver) advance(ctx context.Context, position pglogrepl.LSN, positionTime time.Time) error {
	if r.limit == 0 || position < r.limit {
		return r.enqueue(ctx, position, positionTime)
	} else if err := r.enqueue(ctx, r.limit, positionTime); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// quoteOption returns a string of the replication protocol, in which a backslash is an ordinary character.
func quoteOption(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
