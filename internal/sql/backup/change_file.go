package backup

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// The file AFTER-THROUGH has all changes of a stream in that period, in the order of their timestamps:
//
//	number of parts | length of the attempt | attempt | changes
//
// A change is its timestamp minus the previous one, followed by an entry. Changes that exceed maxFileBytes continue those of
// the parts AFTER-THROUGH.ATTEMPT.NUMBER, which are written first. Periods overlap after a change of the coordinator.

// gapCode is the SQLSTATE of a period whose changes the cluster or the archive lacks.
const gapCode = pgerrcode.ObjectNotInPrerequisiteState

func getStreamDirectory(period *jobspb.StreamPeriod) string {
	return fmt.Sprintf("changes/%d/%d-%d/", period.ChainStart, period.Stream.Home, period.Stream.Shard)
}

func getPartName(name, attempt string, number uint64) string {
	return fmt.Sprintf("%s.%s.%d", name, attempt, number)
}

// listStateSpans returns the part of the cluster's own state that an archive has, after filterJobRow.
func listStateSpans() []kvkey.Span { return append(schema.ListCatalogSpans(), activeJobSpan) }

// isArchived excludes the rows of temporary tables, and the rest of the cluster's own state.
func isArchived(key []byte, stateSpans []kvkey.Span) bool {
	return binary.BigEndian.Uint32(key[kvkey.KeyspacePrefixLength-4:]) >= kvkey.FirstUserKeyspace && !schema.IsTemporaryKey(key) ||
		slices.ContainsFunc(stateSpans, func(span kvkey.Span) bool { return span.Contains(key) })
}

func convertGap(err error) error {
	if gap, isGap := errors.AsType[*feed.GapError](err); isGap {
		return pgerror.New(gapCode, "%s", gap.Reason)
	}
	return err
}

// visitFeed passes the changes of period that the archive stores to visit, in order.
func visitFeed(ctx context.Context, feeds *feed.Service, period *jobspb.StreamPeriod, visit func(feed.Change) error) error {
	stream := feeds.Open(feed.Options{
		After: hlc.Timestamp(period.After), Homes: []clusterid.RegionID{clusterid.RegionID(period.Stream.Home)},
		Shard: feed.Shard{Index: int(period.Stream.Shard), Count: int(period.Stream.ShardCount)},
	})
	defer stream.Close()
	stateSpans, through := listStateSpans(), hlc.Timestamp(period.Through)
	for isComplete := false; !isComplete; {
		batch, err := stream.Next(ctx)
		if err != nil {
			return convertGap(err)
		}
		isComplete = batch.Resolved >= through
		for _, change := range batch.Changes {
			if change.Timestamp > through || !isArchived(change.Key, stateSpans) {
				continue
			}
			change.New = filterJobRow(change.Key, change.New)
			if err := visit(change); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareStreamMarker returns the marker of writeBeside. In the location of a region, the stream's first worker writes one.
func (l *location) prepareStreamMarker(ctx context.Context, period *jobspb.StreamPeriod) (name string, err error) {
	if !slices.Contains(l.listSeparateRegions(), period.Stream.Region) {
		return archiveIndexName, nil
	}
	if name = getStreamDirectory(period) + "marker"; period.After == period.Stream.Start {
		err = l.writeFile(ctx, period.Stream.Region, name, nil)
	}
	return name, err
}

func (l *location) writeChanges(ctx context.Context, feeds *feed.Service, period *jobspb.StreamPeriod) error {
	marker, err := l.prepareStreamMarker(ctx, period)
	if err != nil {
		return err
	}
	name, attempt := fmt.Sprintf("%s%d-%d", getStreamDirectory(period), period.After, period.Through), rand.Text()
	var encoder entryEncoder
	var previous hlc.Timestamp
	var partCount uint64
	err = visitFeed(ctx, feeds, period, func(change feed.Change) (err error) {
		encoder.payload, previous = binary.AppendUvarint(encoder.payload, uint64(change.Timestamp-previous)), change.Timestamp
		if encoder.addEntry(change.Key, change.New); len(encoder.payload) >= maxFileBytes {
			_, err = l.writeBeside(ctx, period.Stream.Region, marker, getPartName(name, attempt, partCount), encoder.payload)
			encoder, previous, partCount = entryEncoder{payload: encoder.payload[:0]}, 0, partCount+1
		}
		return err
	})
	if err != nil {
		return err
	}
	header := append(binary.AppendUvarint(binary.AppendUvarint(nil, partCount), uint64(len(attempt))), attempt...)
	_, err = l.writeBeside(ctx, period.Stream.Region, marker, name, append(header, encoder.payload...))
	return err
}

// changeFile contributes the changes in (after, through] to a period.
type changeFile struct {
	name           string
	after, through hlc.Timestamp
}

// listChangeFiles returns files that cover period, in order.
func (l *location) listChangeFiles(ctx context.Context, period *jobspb.StreamPeriod) (files []changeFile, err error) {
	store, directory := l.getStore(period.Stream.Region), getStreamDirectory(period)
	names, err := store.List(ctx, directory)
	if err != nil {
		return nil, err
	}
	var candidates []changeFile
	for _, name := range names {
		file := changeFile{name: name}
		if _, err := fmt.Sscanf(name[len(directory):], "%d-%d", &file.after, &file.through); err == nil && !strings.Contains(name, ".") {
			candidates = append(candidates, file)
		}
	}
	slices.SortFunc(candidates, func(a, b changeFile) int { return int(a.after - b.after) })
	position, through := hlc.Timestamp(period.After), hlc.Timestamp(period.Through)
	for _, file := range candidates {
		if position < through && file.after <= position && position < file.through {
			file.after, file.through = position, min(file.through, through)
			files, position = append(files, file), file.through
		}
	}
	if position < through {
		return nil, pgerror.New(pgerrcode.UndefinedFile, "the archive has a gap: %s lacks the file with the changes after %d (%s)",
			store.FormatURL(directory), position, formatTimestamp(int64(position)))
	}
	return files, nil
}

// changeVisitor receives the changes of a period in order.
type changeVisitor struct {
	// visitChange gets a nil row for a deletion. The row stays valid after the call, unlike the key.
	visitChange func(key []byte, row kvrow.Row) error
	// finishFile, unless nil, follows the changes through a timestamp.
	finishFile func(through hlc.Timestamp) error
}

func (l *location) visitChanges(ctx context.Context, period *jobspb.StreamPeriod, visitor changeVisitor) error {
	files, err := l.listChangeFiles(ctx, period)
	if err != nil {
		return err
	}
	for files := range slices.Chunk(files, maxConcurrentRequests) {
		payloads := make([][]byte, len(files))
		var reads errgroup.Group
		for i, file := range files {
			reads.Go(func() (err error) {
				payloads[i], err = l.readFile(ctx, period.Stream.Region, file.name)
				return err
			})
		}
		err := reads.Wait()
		for i := 0; i < len(files) && err == nil; i++ {
			err = l.visitChangeFile(ctx, period.Stream.Region, files[i], payloads[i], visitor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *location) visitChangeFile(ctx context.Context, region string, file changeFile, payload []byte, visitor changeVisitor) error {
	partCount, offset := binary.Uvarint(payload)
	attempt, lastPart, isValid := cutBytes(payload[max(offset, 0):])
	for number := uint64(0); number <= partCount && isValid; number++ {
		part, err := lastPart, error(nil)
		if number < partCount {
			part, err = l.readFile(ctx, region, getPartName(file.name, string(attempt), number))
		}
		for entries, timestamp := (entryDecoder{rest: part}), hlc.Timestamp(0); len(entries.rest) > 0 && isValid && err == nil; {
			difference, offset := binary.Uvarint(entries.rest)
			entries.rest, timestamp = entries.rest[max(offset, 0):], timestamp+hlc.Timestamp(difference)
			if isValid = offset > 0 && entries.decodeNext(); isValid && file.after < timestamp && timestamp <= file.through {
				err = visitor.visitChange(entries.key, entries.row)
			}
		}
		if err != nil {
			return err
		}
	}
	if !isValid {
		return l.newCorruptionError(region, file.name, "is malformed")
	} else if visitor.finishFile == nil {
		return nil
	}
	return visitor.finishFile(file.through)
}
