package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
)

// An archive consists of chains, each named by its start. It has these files:
//
//	archive                                    the jobspb.ArchiveIndex
//	bases/CHAIN/NUMBER/...                     a base backup
//	changes/CHAIN/HOME-SHARD/AFTER-THROUGH...  the changes of one stream (change_file.go)
//
// The index refers only to complete files, and files are deleted only once it no longer refers to them.
const (
	archiveIndexName = "archive"
	// maxConcurrentRequests hides the latency of a store.
	maxConcurrentRequests = 8
)

func getBaseDirectory(chainStart int64, number uint32) string {
	return fmt.Sprintf("bases/%d/%d/", chainStart, number)
}

func formatTimestamp(timestamp int64) string { return formatTime(hlc.Timestamp(timestamp).Time()) }

// storedIndex is an index with the file from which it was read.
type storedIndex struct {
	*jobspb.ArchiveIndex
	// object is nil if there was no file.
	object []byte
}

func (l *location) readArchiveIndex(ctx context.Context) (index storedIndex, err error) {
	object, err := l.getStore(mainLocation).Get(ctx, archiveIndexName)
	if err != nil {
		return index, err
	}
	index = storedIndex{new(jobspb.ArchiveIndex), bytes.Clone(object)}
	payload, err := l.decodeObject(mainLocation, archiveIndexName, object)
	if err == nil && proto.Unmarshal(payload, index.ArchiveIndex) != nil {
		err = l.newCorruptionError(mainLocation, archiveIndexName, "is malformed")
	}
	return index, err
}

// writeArchiveIndex fails if another writer has changed the file, so a replaced coordinator or another cluster undoes nothing.
func (l *location) writeArchiveIndex(ctx context.Context, index *storedIndex) error {
	payload, err := proto.Marshal(index.ArchiveIndex)
	if err != nil {
		return err
	}
	object := l.encodeObject(archiveIndexName, payload)
	if err = l.getStore(mainLocation).PutIfEqual(ctx, archiveIndexName, index.object, object); err == nil {
		index.object = object
	}
	return err
}

// findBase returns the newest base from which timestamp can be restored, or nil.
func findBase(chain *jobspb.Chain, timestamp int64) *jobspb.Base {
	for _, base := range slices.Backward(chain.Bases) {
		if base.Snapshot <= timestamp && timestamp <= chain.Through {
			return base
		}
	}
	return nil
}

// describePeriods returns a line for each restorable period, and for each gap.
func describePeriods(index *jobspb.ArchiveIndex) (lines []string) {
	for i, chain := range index.Chains {
		if i > 0 {
			lines = append(lines, fmt.Sprintf("Gap after %s: %s.", formatTimestamp(index.Chains[i-1].Through), chain.GapReason))
		}
		if findBase(chain, chain.Through) != nil {
			lines = append(lines, fmt.Sprintf("Restorable from %s through %s.", formatTimestamp(chain.Bases[0].Snapshot), formatTimestamp(chain.Through)))
		} else {
			lines = append(lines, fmt.Sprintf("Not restorable from %s on: its first base backup is incomplete.", formatTimestamp(chain.Start)))
		}
	}
	if len(lines) == 0 {
		return []string{"Nothing is restorable yet."}
	}
	return lines
}

// DescribeArchive reports the restorable periods of an archive. It needs no cluster.
func DescribeArchive(ctx context.Context, description *jobspb.Location, report func(line string)) error {
	l, err := openLocation(description)
	if err != nil {
		return err
	}
	index, err := l.readArchiveIndex(ctx)
	if err == nil {
		report(strings.Join(describePeriods(index.ArchiveIndex), "\n"))
	}
	return err
}

// removeExpired keeps what restores the retention before the end of the last chain. It reports whether it has changed index.
func removeExpired(index *jobspb.ArchiveIndex, retention time.Duration) (isChanged bool) {
	last := index.Chains[len(index.Chains)-1]
	// While no new base succeeds, the older chains are all that can be restored.
	if findBase(last, last.Through) == nil {
		return false
	}
	oldest := last.Through - int64(retention)
	for ; index.Chains[0].Through < oldest; isChanged = true {
		index.Chains, index.ExpiredChains = index.Chains[1:], append(index.ExpiredChains, index.Chains[0].Start)
	}
	for first := index.Chains[0]; len(first.Bases) > 1 && first.Bases[1].Snapshot <= oldest; isChanged = true {
		first.Bases = first.Bases[1:]
	}
	return isChanged
}

// isExpired reports whether the file name is of a chain of this archive, and precedes all that its oldest chain needs.
func isExpired(index *jobspb.ArchiveIndex, name string) bool {
	first := index.Chains[0]
	var chainStart, number, ignored, through int64
	if _, err := fmt.Sscanf(name, "bases/%d/%d/", &chainStart, &number); err == nil {
		return slices.Contains(index.ExpiredChains, chainStart) ||
			chainStart == first.Start && len(first.Bases) > 0 && number < int64(first.Bases[0].Number)
	} else if _, err := fmt.Sscanf(name, "changes/%d/%d-%d/%d-%d", &chainStart, &ignored, &ignored, &ignored, &through); err == nil {
		return slices.Contains(index.ExpiredChains, chainStart) ||
			chainStart == first.Start && len(first.Bases) > 0 && through <= first.Bases[0].Snapshot
	}
	return false
}

func (l *location) deleteExpiredFiles(ctx context.Context, region string) error {
	index, err := l.readArchiveIndex(ctx)
	if err != nil || len(index.Chains) == 0 {
		return err
	}
	store := l.getStore(region)
	for _, directory := range []string{"bases/", "changes/"} {
		names, err := store.List(ctx, directory)
		if err != nil {
			return err
		}
		deletions, ctx := errgroup.WithContext(ctx)
		deletions.SetLimit(maxConcurrentRequests)
		for _, name := range names {
			if isExpired(index.ArchiveIndex, name) && ctx.Err() == nil {
				deletions.Go(func() error { return store.Delete(ctx, name) })
			}
		}
		if err := deletions.Wait(); err != nil {
			return err
		}
	}
	return nil
}
