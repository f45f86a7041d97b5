package replication

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/storage/wal"
)

// VerifyOnlyCopy returns an error if the log in directory, or the store whose checkpoints are at storedIndexes,
// provably lacks data that had been synced. It changes nothing. No peer can tell a group's only voter of such a loss.
func VerifyOnlyCopy(fileSystem vfs.FS, directory string, marker *LogMarker, storedIndexes map[clusterid.GroupID]uint64) error {
	r := newLogReplay()
	lastSequence, err := wal.Read(wal.Options{FS: fileSystem, Directory: directory}, r.replayFrame)
	if err != nil {
		return err
	}
	if markedEnd, _ := marker.load(); marker.contradictsLog(r.disk.disk, lastSequence) {
		return fmt.Errorf("%w: it ends at frame %d, but frame %d had been synced (to start from an older "+
			"copy on purpose, delete /dev/shm/regionsql-UID)", wal.ErrCorrupt, lastSequence, markedEnd.sequence)
	}
	if lastSequence == 0 && len(storedIndexes) > 0 {
		return fmt.Errorf("%w: %q is missing or has no frame, but the store has data", wal.ErrCorrupt, directory)
	}
	logs, err := r.buildLogs()
	var missingGroups MissingGroupsError
	for id, log := range logs {
		index, isOnlyVoter := storedIndexes[id], log.isOnlyVoter()
		if isOnlyVoter && index == 0 && log.stateIndex > 0 {
			missingGroups = append(missingGroups, id)
		} else if isOnlyVoter && (index < log.stateIndex || index > log.getLastIndex()) {
			return fmt.Errorf("the store or the log is damaged: the store has group %d through entry %d, "+
				"but the log continues entries %d to %d", id, index, log.stateIndex, log.getLastIndex())
		}
	}
	if len(missingGroups) > 0 {
		slices.Sort(missingGroups)
		return missingGroups
	}
	return err
}

func (l *raftLog) isOnlyVoter() bool { return slices.Equal(l.getVoters(), []uint64{l.member}) }

// MissingGroupsError lists the groups whose log needs a checkpoint, and that have none. The log itself is intact.
type MissingGroupsError []clusterid.GroupID

func (e MissingGroupsError) Error() string {
	return fmt.Sprintf("the store is lost or damaged: it lacks the groups %v, which the log continues", []clusterid.GroupID(e))
}
