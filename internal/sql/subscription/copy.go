package subscription

import (
	"bufio"
	"bytes"
	"context"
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
	// maxUnstagedBytes bounds a text that is kept in memory to find out whether one transaction suffices.
	maxUnstagedBytes = 4 << 20
)

// maxCopyPartBytes keeps one transaction of a copy, with its index entries, below the limit of a bulk transaction.
var maxCopyPartBytes = 512 << 20

// copyTables copies the tables that need it from one snapshot, to which it first advances the others. After
// errSnapshotOutdated, another call copies the remaining ones.
func (w *worker) copyTables(ctx context.Context) error {
	if err := w.finishStagedCopy(ctx); err != nil {
		return err
	}
	var pending []*schema.Table
	hasCopiedTables := false
	for _, entry := range w.subscription.Tables {
		table := w.catalog.GetTable(entry.Table)
		if table == nil || !w.progress.needsCopy(entry) || entry.IsRemoved {
			hasCopiedTables = true
		} else if pending = append(pending, table); entry.CopyID == w.progress.partialCopyID {
			if err := w.removePartialCopy(ctx, table); err != nil {
				return err
			}
		}
	}
	slices.SortStableFunc(pending, func(a, b *schema.Table) int { return getDepth(w.catalog, a) - getDepth(w.catalog, b) })
	if len(pending) == 0 {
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
	if err == nil {
		_, err = source.query(ctx, "SAVEPOINT before_table")
	}
	for i := 0; i < len(pending) && err == nil; i++ {
		// The first lock precedes the stream, so a table that the publisher often truncates has to last for one round trip only.
		err = source.lockUnchangedTable(ctx, getTableName(w.catalog, pending[i]), current)
		if i == 0 && err == nil && hasCopiedTables {
			err = w.stream(ctx, snapshot)
		}
		if err == nil {
			err = w.copyTable(ctx, source, pending[i], snapshot)
		}
		if err == nil {
			// This keeps the snapshot and releases the table's lock, which could deadlock with a statement that locks a later table first.
			_, err = source.query(ctx, "ROLLBACK TO before_table")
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
	load := &tableLoad{worker: w, table: table, name: getTableName(w.catalog, table), snapshot: snapshot}
	columns, copyOut, err := source.describeCopy(ctx, load.name)
	if load.columns = columns; err != nil {
		return err
	}
	receiveText := func(ctx context.Context, output io.Writer) error {
		buffered := bufio.NewWriterSize(output, copyBufferBytes)
		_, err := source.CopyTo(ctx, buffered, copyOut)
		if err == nil {
			err = buffered.Flush()
		}
		return convertPublisherError(ctx, err)
	}
	return load.run(func() error {
		return w.pipeText(ctx, receiveText, func(input io.Reader) error { return load.loadText(ctx, input) })
	})
}

// pipeText calls consume with what a concurrent call of produce writes. An error of consume cancels that call.
func (w *worker) pipeText(ctx context.Context, produce func(context.Context, io.Writer) error, consume func(io.Reader) error) error {
	reader, writer := io.Pipe()
	var producer sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	producer.Go(func() { writer.CloseWithError(w.runRecovering(func() error { return produce(ctx, writer) })) })
	err := consume(reader)
	if err != nil {
		cancel()
	}
	reader.Close()
	producer.Wait()
	return err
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
	// staged is zero unless the rows come from a staged text. With neither, the copy is one transaction.
	staged staging
}

// run reports that the table is being copied during load.
func (l *tableLoad) run(load func() error) error {
	l.updateStatus(func(s *Status) { s.CopiedTable = l.table.OID })
	defer l.updateStatus(func(s *Status) { s.CopiedTable = 0 })
	return addContext(load(), "cannot copy the table %s", l.name)
}

// loadText is loadRows, but first stages input if that is large and no truncation could undo its parts.
func (l *tableLoad) loadText(ctx context.Context, input io.Reader) error {
	if err := l.begin(ctx); err != nil {
		return err
	}
	prefixes := l.listPrimaryPrefixes(l.table)
	if !l.service.storesExtendedProgress() || prefixes == nil {
		return l.loadRows(ctx, input)
	} else if !l.isShared(l.table) && listActiveTriggers(l.catalog, l.table) == nil {
		rowCount, err := l.session.Run(fmt.Sprintf("SELECT FROM %s LIMIT 1", l.name))
		if l.isRemovable = rowCount == 0; err != nil {
			return err
		} else if l.isRemovable {
			return l.loadRows(ctx, input)
		}
	}
	var start bytes.Buffer
	if _, err := io.CopyN(&start, input, int64(min(maxUnstagedBytes, maxCopyPartBytes))); err == io.EOF {
		return l.loadRows(ctx, &start)
	} else if err != nil {
		return err
	} else if err := l.allocateStaging(ctx, prefixes); err != nil {
		return err
	}
	byteCount, err := l.stageText(ctx, io.MultiReader(&start, input))
	if err != nil {
		return err
	}
	l.staged = staging{prefixes: l.progress.staging.prefixes, byteCount: byteCount}
	for _, name := range l.columns {
		l.staged.columns += name + "\x00"
	}
	return l.loadStagedText(ctx)
}

// loadRows commits the rows of input, which is in the text format of COPY, and ends the copy.
func (l *tableLoad) loadRows(ctx context.Context, input io.Reader) error {
	copyID, isStaged := l.subscription.FindTable(l.table.OID).CopyID, l.staged.prefixes != ""
	parts := &partReader{source: bufio.NewReaderSize(input, copyBufferBytes), isLimited: l.isRemovable || isStaged, offset: l.staged.loadedBytes}
	if isStaged {
		// The parts stand for one statement. No transaction could hold a transition table of them all.
		defer l.session.SkipTriggers(nil)
		l.session.SkipTriggers(func(trigger *schema.Trigger) bool {
			if trigger.IsRowLevel {
				return false
			} else if trigger.IsBefore {
				return l.progress.staging.loadedBytes > 0
			}
			return parts.offset < l.staged.byteCount && !trigger.HasTransitionTables()
		})
	}
	for isLast := false; !isLast; {
		parts.partBytes = 0
		if err := l.begin(ctx); err != nil {
			return err
		} else if err := l.loadPart(parts); err != nil {
			return err
		}
		_, err := parts.source.Peek(1)
		next := l.progress
		next.position, next.partialCopyID, next.staging = l.snapshot, copyID, l.staged
		if isLast = err == io.EOF; isLast {
			next.copyIDs, next.partialCopyID, next.staging = append(slices.Clip(next.copyIDs), copyID), 0, staging{}
		} else if err != nil {
			return err
		} else if isStaged {
			next.staging.loadedBytes = parts.offset
		}
		if err := l.commit(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

func (l *tableLoad) loadPart(part io.Reader) error {
	if len(l.columns) > 0 {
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
	// offset grows by each byte that is read, if isLimited is set.
	offset int64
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
	r.offset, r.isInLine = r.offset+int64(len(data)), data[len(data)-1] != '\n'
	return r.source.Discard(copy(buffer, data))
}
