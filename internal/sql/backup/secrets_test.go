package backup_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/testutil"
	"regionsql/internal/testutil/disktest"
)

func newSecretLocation(t *testing.T) *jobspb.Location {
	location := newLocation(t)
	location.SecretAccessKey, location.EncryptionKey = rand.Text(), make([]byte, backup.EncryptionKeyBytes)
	rand.Read(location.EncryptionKey)
	return location
}

// expectSealedSecrets requires keyCount sealing keys on each disk, and none of the secrets of location.
func expectSealedSecrets(t *testing.T, cluster *servertest.Cluster, location *jobspb.Location, keyCount int) {
	t.Helper()
	for _, node := range cluster.ListNodes() {
		keyBytes := 0
		for path, content := range cluster.ReadFiles(t, node) {
			if bytes.Contains(content, location.EncryptionKey) || bytes.Contains(content, []byte(location.SecretAccessKey)) {
				t.Errorf("the file %s of node %d has a secret", path, node)
			} else if filepath.Base(path) == "sealing-keys" {
				keyBytes = len(content)
			}
		}
		if keyBytes != 32*keyCount {
			t.Errorf("node %d has %d bytes of sealing keys, expected %d", node, keyBytes, 32*keyCount)
		}
	}
}

func TestSecretsOfEndedJobsAreOnNoDisk(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, target, location := servertest.Start(t, threeNodes), servertest.Start(t, singleNode), newSecretLocation(t)
		servertest.Execute(t, source.Connect(1), createItems)
		testutil.RequireNoError(t, backUpTo(t, source.Connect(1), location))
		testutil.RequireNoError(t, restoreFrom(t, target.Connect(1), location, nil))
		expectSealedSecrets(t, source, location, 1)
		time.Sleep(2 * time.Minute)
		expectSealedSecrets(t, source, location, 0)
		expectSealedSecrets(t, target, location, 0)
	})
}

// The file has one key, which each node in turn fetches again.
func TestArchiveContinuesAfterEachDamageOfItsSealingKeys(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const path = servertest.DataDirectory + "/sealing-keys"
		cluster, location := servertest.Start(t, threeNodes), newSecretLocation(t)
		startArchive(t, cluster.Connect(1), location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		servertest.Execute(t, cluster.Connect(1), createItems)
		intact := disktest.Files{path: string(cluster.ReadFiles(t, 1)["/"+path])}
		for i, damage := range intact.ListRecordDamages(t, path, mathrand.New(mathrand.NewPCG(1, 2))) {
			node := clusterid.NodeID(1 + i%3)
			cluster.Kill(node)
			files := disktest.ReadFiles(t, cluster.GetDisk(node), servertest.DataDirectory)
			delete(files, path)
			maps.Copy(files, damage.Apply())
			cluster.ReplaceDisk(node, files.CreateDisk(t))
			cluster.Restart(node)
			cluster.WaitUntilReady(node)
			servertest.Execute(t, cluster.Connect(node), "UPDATE items SET name = name || '.' WHERE id = 1")
			servertest.WaitUntil(t, 2*time.Minute, func() error {
				if time.Sleep(5 * time.Second); cluster.FindOnDisk(t, node, []byte(intact[path])) != "/"+path {
					return fmt.Errorf("%s: node %d lacks the key", damage.Description, node)
				}
				return nil
			})
			cluster.Restart(node)
			cluster.WaitUntilReady(node)
		}
		expected := captureState(t, cluster.GetStore(3))
		stopArchive(t, cluster.Connect(3))
		expectRestoredState(t, threeNodes, location, expected)
	})
}

func TestArchiveKeepsItsSealingKeyThroughAbsenceAndRestarts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, location := servertest.Start(t, threeNodes), newSecretLocation(t)
		cluster.Kill(3)
		startArchive(t, cluster.Connect(1), location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		cluster.Restart(3)
		time.Sleep(2 * time.Minute)
		expectSealedSecrets(t, cluster, location, 1)

		cluster.Kill(1, 2, 3)
		cluster.Restart(1, 2, 3)
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, createItems)
		expected := captureState(t, cluster.GetStore(3))
		stopArchive(t, connection)
		expectRestoredState(t, threeNodes, location, expected)
		time.Sleep(2 * time.Minute)
		expectSealedSecrets(t, cluster, location, 0)
	})
}
