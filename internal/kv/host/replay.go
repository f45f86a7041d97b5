package host

import (
	"errors"
	"fmt"
	"io"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/storage"
)

// maxReplayVersionBytes is the size of the versions in memory from which a replay flushes.
const maxReplayVersionBytes = 8 << 20

// ErrNoSpaceForReplay ends a Replay whose copy would use more than half of the disk's reserve.
var ErrNoSpaceForReplay = errors.New("the disk has no space for a temporary copy of a lost group")

// ReplayOptions select the state that a Replay builds.
type ReplayOptions struct {
	Group clusterid.GroupID
	// Through is the highest timestamp of an applied command. hlc.MaxTimestamp selects the whole log.
	Through hlc.Timestamp
	// UsesCheckpoint starts from what this node has stored of Group, instead of from log index 1.
	UsesCheckpoint bool
	// OmitsRows builds only the attempts and the owned spans, which needs no copy of the stored rows.
	OmitsRows bool
}

// Replay rebuilds the state of a regional group from a checkpoint and the log entries after it (S20). It writes only to
// a temporary copy, so the checkpoint remains for another try. It is not safe for concurrent use.
//
// The caller repeats CopyNextChunk until that returns true, and then ApplyEntry until IsComplete or the end of the log.
type Replay struct {
	FencedReplica
	options ReplayOptions
	// store is nil with OmitsRows. exported and imported are nil except during the copy.
	store    *storage.TemporaryStore
	exported *storage.Export
	imported *storage.Import
	// hasCopiedChunk is set after the first chunk, which is small enough for any disk.
	hasCopiedChunk bool
	// lastWriteAt is the highest result of regional.Machine.ReplayEntry.
	lastWriteAt hlc.Timestamp
}

// StartReplay returns a replay that the caller must close.
func (h *Host) StartReplay(options ReplayOptions) (_ *Replay, err error) {
	group := h.GetTopology().Groups[options.Group]
	if group == nil || group.ID == clusterid.GlobalGroup {
		return nil, fmt.Errorf("this node knows no regional group %d", options.Group)
	}
	r, original := &Replay{options: options}, h.Engine.Group(group.ID)
	if options.OmitsRows {
		r.replica = h.newReplicaOnStore(group, original)
		return r, nil
	}
	if r.store, err = h.Engine.NewTemporaryStore(group.ID); err != nil {
		return nil, err
	}
	r.replica = h.newReplicaOnStore(group, r.store.GroupStore)
	if options.UsesCheckpoint {
		if r.exported, err = original.Export(); err == nil {
			r.imported, err = r.store.NewImport()
		}
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// CopyNextChunk copies a part of the stored rows. After the last one it loads the checkpoint.
func (r *Replay) CopyNextChunk() (isLoaded bool, _ error) {
	if r.replica.state.IsLoaded {
		return true, nil
	}
	if r.exported != nil {
		chunk, err := r.exported.Next()
		if err == nil && r.hasCopiedChunk {
			err = r.checkDiskSpace()
		}
		if err == nil {
			r.hasCopiedChunk = true
			return false, r.imported.Write(chunk)
		}
		if err == io.EOF {
			err = r.imported.Commit()
		}
		if err != nil {
			return false, err
		}
		r.endCopy()
	}
	return true, r.loadCheckpoint()
}

func (r *Replay) checkDiskSpace() error {
	if hasSpace := r.replica.host.HasSpaceForRewrites; hasSpace != nil && !hasSpace() {
		return ErrNoSpaceForReplay
	}
	return nil
}

func (r *Replay) endCopy() {
	if r.exported != nil {
		r.exported.Close()
	}
	if r.imported != nil {
		r.imported.Abort()
	}
	r.exported, r.imported = nil, nil
}

func (r *Replay) loadCheckpoint() (err error) {
	var stored storage.State
	if r.options.UsesCheckpoint {
		if stored, err = r.replica.store.LoadState(); err != nil {
			return err
		}
	}
	timestamp, err := r.replica.loadDetached(stored, r.options.OmitsRows)
	if err == nil && timestamp > r.options.Through {
		return fmt.Errorf("the checkpoint of group %d has advanced to %v, beyond the recovery timestamp %v",
			r.options.Group, timestamp.Time(), r.options.Through.Time())
	}
	return err
}

// loadDetached loads a regional replica that no other goroutine knows, and returns Checkpoint.Timestamp.
func (r *Replica) loadDetached(stored storage.State, omitsRows bool) (hlc.Timestamp, error) {
	flushed := stored.FlushedThrough
	if omitsRows {
		stored.FlushedThrough = hlc.MaxTimestamp // The version table then ignores every write.
	}
	err := r.load(stored)
	return max(flushed, r.regional.GetLastWriteTimestamp()), err
}

// Checkpoint describes what a node has stored of a regional group.
type Checkpoint struct {
	// Index is that of the last log entry that a Replay does not need.
	Index uint64
	// Timestamp is the lowest possible ReplayOptions.Through.
	Timestamp hlc.Timestamp
}

// DescribeCheckpoint describes what this node has stored of a regional group.
func (h *Host) DescribeCheckpoint(group clusterid.GroupID) (Checkpoint, error) {
	replay, err := h.StartReplay(ReplayOptions{Group: group, OmitsRows: true})
	if err != nil {
		return Checkpoint{}, err
	}
	defer replay.Close()
	stored, err := replay.replica.store.LoadState()
	if err != nil {
		return Checkpoint{}, err
	}
	timestamp, err := replay.replica.loadDetached(stored, true)
	return Checkpoint{stored.Index, timestamp}, err
}

// GetNextIndex returns the log index of the next argument of ApplyEntry.
func (r *Replay) GetNextIndex() uint64 { return r.replica.state.AppliedIndex + 1 }

// IsComplete reports whether all further entries lie above ReplayOptions.Through.
func (r *Replay) IsComplete() bool { return r.lastWriteAt > r.options.Through }

// ApplyEntry applies the log entry at GetNextIndex, which it retains.
func (r *Replay) ApplyEntry(data []byte) error {
	r.replica.mutex.Lock()
	lastWriteAt, err := r.replica.regional.ReplayEntry(data, r.options.Through)
	r.replica.finishStep()
	if err != nil {
		return fmt.Errorf("log entry %d of group %d: %w", r.GetNextIndex(), r.options.Group, err)
	}
	r.lastWriteAt = max(r.lastWriteAt, lastWriteAt)
	if r.options.OmitsRows || r.replica.state.Versions.ByteCount() < maxReplayVersionBytes {
		return nil
	}
	return r.flushVersions()
}

func (r *Replay) flushVersions() error {
	if err := r.checkDiskSpace(); err != nil {
		return err
	}
	// In this order, every global commit through globalDecided is installed.
	globalDecided := r.replica.host.globalDecided.Get()
	r.replica.mutex.Lock()
	r.replica.regional.LookUpCommitRecords()
	r.replica.closed.advance(min(r.lastWriteAt-1, r.options.Through, globalDecided))
	limit := r.replica.regional.GetFlushLimit()
	r.replica.finishStep()
	versions := r.replica.state.Versions
	err := versions.Flush(mvcc.AlignFlushTimestamp(limit), nil)
	for hasChunks := true; hasChunks && err == nil; {
		if hasChunks, err = versions.RewriteNextChunks(); hasChunks && err == nil {
			err = r.checkDiskSpace()
		}
	}
	return err
}

// Close deletes the temporary copy.
func (r *Replay) Close() error {
	r.endCopy()
	r.replica.unload()
	if r.store == nil {
		return nil
	}
	return r.store.Close()
}
