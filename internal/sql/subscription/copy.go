package subscription

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

const (
	// copyBufferBytes saves a switch of goroutines for each row.
	copyBufferBytes = 256 << 10
	// copiedRowOverheadBytes stands for the keys of a row, which its text lacks.
	copiedRowOverheadBytes = 64
)

// maxCopyPartBytes keeps one transaction of a copy, with its index entries, below the limit of a bulk transaction.
var maxCopyPartBytes = 512 << 20

// copyTables copies the tables that need it from one snapshot, to which it first advances the others. After
// errSnapshotOutdated, another call copies the remaining ones.
func (w *worker) copyTables(ctx context.Context) error {
	var pending, resumed []*schema.Table
	hasCopiedTables := false
	for _, entry := range w.subscription.Tables {
		table := w.catalog.GetTable(entry.Table)
		if table == nil || !w.progress.needsCopy(entry) || entry.IsRemoved {
			hasCopiedTables = true
		} else if w.progress.isResumed(entry) {
			resumed, hasCopiedTables = []*schema.Table{table}, true
		} else if pending = append(pending, table); entry.CopyID == w.progress.partialCopyID {
			if err := w.removePartialCopy(ctx, table); err != nil {
				return err
			}
		}
	}
	slices.SortStableFunc(pending, func(a, b *schema.Table) int { return getDepth(w.catalog, a) - getDepth(w.catalog, b) })
	if pending = append(resumed, pending...); len(pending) == 0 { // The progress has room for one unfinished copy.
		return nil
	}
	current, err := w.service.connect(ctx, w.subscription)
	if err != nil {
		return err
	}
	defer current.close()
	source, err := w.service.connect(ctx, w.subscription)
	if err != nil {
		return err
	}
	defer source.close()
	if _, err := source.query(ctx, "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return err
	}
	slot, err := pglogrepl.CreateReplicationSlot(ctx, source.PgConn, fmt.Sprintf("regionsql_copy_%d", schema.NewRandomID()), "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: true, Mode: pglogrepl.LogicalReplication, SnapshotAction: "USE_SNAPSHOT"})
	if err != nil {
		return convertPublisherError(ctx, err)
	}
	snapshot, err := pglogrepl.ParseLSN(slot.ConsistentPoint)
	for i := 0; i < len(pending) && err == nil; i++ {
		// The first lock precedes the stream, so a table that the publisher often truncates has to last for one round trip only.
		err = source.lockUnchangedTable(ctx, getTableName(w.catalog, pending[i]), current)
		if i == 0 && err == nil && hasCopiedTables {
			err = w.stream(ctx, snapshot)
		}
		if err == nil {
			err = w.copyTable(ctx, source, pending[i], snapshot)
		}
	}
	return err
}

// removePartialCopy empties table, since the snapshot of its rows is gone.
func (w *worker) removePartialCopy(ctx context.Context, table *schema.Table) error {
	name := getTableName(w.catalog, table)
	if err := w.begin(ctx); err != nil {
		return err
	} else if w.isShared(table) {
		return jobs.MarkFinal(pgerror.New(pgerrcode.ObjectInUse, "cannot repeat the interrupted copy of the table %s, because another subscription has it", name))
	} else if err := w.session.TruncateAlone(name.String()); err != nil {
		return addContext(err, "cannot remove the interrupted copy of the table %s", name)
	}
	next := w.progress
	next.partialCopyID = 0
	return w.commit(ctx, next)
}

// isShared reports whether another subscription can write rows of table.
func (w *worker) isShared(table *schema.Table) bool {
	for _, other := range w.catalog.ListSubscriptions() {
		for i := 0; i < len(other.Tables) && other.OID != w.subscription.OID; i++ {
			if written := w.catalog.GetTable(other.Tables[i].Table); written != nil && (w.containsTable(written, table) || w.containsTable(table, written)) {
				return true
			}
		}
	}
	return false
}

func (w *worker) copyTable(ctx context.Context, source *publisher, table *schema.Table, snapshot pglogrepl.LSN) error {
	w.updateStatus(func(s *Status) { s.CopiedTable = table.OID })
	defer w.updateStatus(func(s *Status) { s.CopiedTable = 0 })
	name := getTableName(w.catalog, table)
	columns, copyOut, err := source.describeCopy(ctx, name)
	if err := cmp.Or(err, w.begin(ctx)); err != nil {
		return err
	}
	load := &tableLoad{worker: w, table: table, name: name, columns: columns, snapshot: snapshot}
	if err := load.chooseMethod(ctx, source); err != nil {
		return addContext(err, "cannot copy the table %s", name)
	}
	reader, writer := io.Pipe()
	var sender sync.WaitGroup
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	sender.Go(func() {
		buffered := bufio.NewWriterSize(writer, copyBufferBytes)
		_, err := source.CopyTo(sending, buffered, copyOut)
		if err == nil {
			err = buffered.Flush()
		}
		writer.CloseWithError(convertPublisherError(sending, err))
	})
	if err = load.loadRows(ctx, reader); err != nil {
		stopSending()
	}
	reader.Close()
	sender.Wait()
	return addContext(err, "cannot copy the table %s", name)
}

// tableLoad writes the rows of one initial copy.
type tableLoad struct {
	*worker
	table    *schema.Table
	name     tableName
	columns  []string
	snapshot pglogrepl.LSN
	// isRemovable is set if removePartialCopy would undo exactly this copy.
	isRemovable bool
	// resumable is nil unless the copy may commit parts that it cannot undo.
	resumable *resumableCopy
}

// chooseMethod sets at most one of isRemovable and resumable. With neither, the copy is one transaction.
func (l *tableLoad) chooseMethod(ctx context.Context, source *publisher) (err error) {
	isResumed := l.progress.isResumed(*l.subscription.FindTable(l.table.OID))
	if !l.service.storesExtendedProgress() {
		return nil
	} else if !isResumed && !l.isShared(l.table) && listActiveTriggers(l.catalog, l.table) == nil {
		rowCount, err := l.session.Run(fmt.Sprintf("SELECT FROM %s LIMIT 1", l.name))
		if l.isRemovable = rowCount == 0; l.isRemovable || err != nil {
			return err
		}
	}
	l.resumable, err = l.newResumableCopy(ctx, source, isResumed)
	return err
}

// loadRows commits the rows of input, which is in the text format of COPY, and ends the copy.
func (l *tableLoad) loadRows(ctx context.Context, input io.Reader) error {
	copyID := l.subscription.FindTable(l.table.OID).CopyID
	parts := &partReader{source: bufio.NewReaderSize(input, copyBufferBytes), isLimited: l.isRemovable || l.resumable != nil}
	for isLast := false; !isLast; {
		parts.partBytes = 0
		if err := l.begin(ctx); err != nil {
			return err
		} else if err := l.loadPart(parts); err != nil {
			return err
		}
		_, err := parts.source.Peek(1)
		next := l.progress
		next.position, next.partialCopyID, next.resumesCopy = l.snapshot, copyID, l.resumable != nil
		if isLast = errors.Is(err, io.EOF); isLast {
			next.copyIDs, next.partialCopyID, next.resumesCopy = append(slices.Clip(next.copyIDs), copyID), 0, false
		} else if err != nil {
			return err
		} else if l.resumable != nil && l.resumable.hasAlteredRows {
			continue
		}
		if err := l.commit(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

func (l *tableLoad) loadPart(part io.Reader) error {
	if l.resumable != nil && l.resumable.comparesRows() {
		return l.resumable.loadPart(part)
	} else if len(l.columns) > 0 {
		return l.session.Copy(fmt.Sprintf("COPY %s (%s) FROM STDIN", l.name, joinQuoted(l.columns, types.QuoteIdentifier)), part)
	}
	rowCount, err := io.Copy(io.Discard, part) // Each row is a newline.
	if err != nil {
		return err
	}
	return l.runStatement(fmt.Sprintf("INSERT INTO %s SELECT FROM generate_series(1, %d)", l.name, rowCount))
}

// partReader ends with the first line after maxCopyPartBytes, if isLimited is set. Resetting partBytes starts the next part.
type partReader struct {
	source    *bufio.Reader
	isLimited bool
	partBytes int
	// isInLine is set if the latest byte was not a newline.
	isInLine bool
}

func (r *partReader) Read(buffer []byte) (int, error) {
	if !r.isLimited {
		return r.source.Read(buffer)
	} else if r.partBytes >= maxCopyPartBytes && !r.isInLine {
		return 0, io.EOF
	} else if _, err := r.source.Peek(1); err != nil || len(buffer) == 0 {
		return 0, err
	}
	data, _ := r.source.Peek(min(len(buffer), r.source.Buffered())) // The bytes are buffered.
	if end := bytes.IndexByte(data, '\n'); r.partBytes >= maxCopyPartBytes && end >= 0 {
		data = data[:end+1]
	}
	r.partBytes += len(data) + copiedRowOverheadBytes*bytes.Count(data, []byte{'\n'})
	r.isInLine = data[len(data)-1] != '\n'
	return r.source.Discard(copy(buffer, data))
}
