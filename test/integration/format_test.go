package integration

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const membershipPath = servertest.DataDirectory + "/membership"

func TestDataDirectoryOfUnknownVersionIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, membership := vfs.NewCrashableMem(), []byte{200}
		servertest.WriteFile(t, disk, membershipPath, binary.BigEndian.AppendUint32(membership, crc32.ChecksumIEEE(membership)))
		cluster := servertest.StartUninitialized(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1})
		cluster.ReplaceDisk(1, disk)
		cluster.Restart(1)
		synctest.Wait()
		if err := cluster.KillAndGetError(1); err == nil || !strings.Contains(err.Error(), "has cluster version 200, but the node's binary supports only version") {
			t.Errorf("the node stopped with %v, expected an error that names both versions", err)
		}
		if _, err := disk.Stat(servertest.DataDirectory + "/store"); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("looking up the store returned %v, expected that none was created", err)
		}
	})
}

// Release 0.1.0 reads version 1 only. It would take the newer log commands for corruption.
func TestDataDirectoryIsUpgradedBeforeItsLogIsOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isLogUnavailable atomic.Bool
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1, Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isLogUnavailable.Load() && strings.Contains(operation.Path, "/wal") {
					return errorfs.ErrInjected
				}
				return nil
			}))
		}})
		cluster.Kill(1)
		disk := cluster.CopyDisk(1)
		data := readMembershipFile(t, disk)
		data = append([]byte{1}, data[1:len(data)-crc32.Size]...)
		servertest.WriteFile(t, disk, membershipPath, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
		cluster.ReplaceDisk(1, disk)
		isLogUnavailable.Store(true)
		cluster.Restart(1)
		time.Sleep(time.Second)
		if err := cluster.KillAndGetError(1); !errors.Is(err, errorfs.ErrInjected) {
			t.Errorf("the node stopped with %v, expected the injected error", err)
		}
		if version := readMembershipFile(t, cluster.CopyDisk(1))[0]; version < 2 {
			t.Errorf("format version %d, expected at least 2", version)
		}
	})
}

func readMembershipFile(t *testing.T, disk vfs.FS) []byte {
	file, err := disk.Open(membershipPath)
	testutil.RequireNoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	testutil.RequireNoError(t, err)
	return data
}
