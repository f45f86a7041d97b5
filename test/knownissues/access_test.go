//go:build knownissues

package knownissues

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

const removalHint = "if that is fixed, remove this test here and from docs/known-issues.md"

func TestRangeBoundaryStillTakesAnUnreplicatedKeyToAnotherRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE patients (name text PRIMARY KEY, age int) WITH (home_region = 'us-east', read_replicas = 0)")
		servertest.Execute(t, connection, "SELECT regionsql.split_range('patients', 'private' || '-name-1')")
		servertest.Execute(t, connection, "SELECT regionsql.move_range('patients', 'private' || '-name-1')")
		time.Sleep(10 * time.Second)
		if cluster.FindOnDisk(t, 9, []byte("private-name-")) == "" {
			t.Errorf("another region's disk has no key, expected the range boundary; %s", removalHint)
		}
	})
}

func TestArchiveStillContainsTemporaryRows(t *testing.T) {
	connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}).Connect(1)
	directory, secret := t.TempDir(), make([]byte, 64) // Compression leaves random bytes as they are.
	rand.Read(secret)
	startArchive(t, connection, directory)
	servertest.Execute(t, connection, "CREATE TEMP TABLE drafts (content bytea)")
	servertest.WaitUntil(t, 2*time.Minute, func() error {
		servertest.Execute(t, connection, fmt.Sprintf(`TRUNCATE drafts; INSERT INTO drafts VALUES ('\x%x')`, secret))
		time.Sleep(time.Second)
		failure := fmt.Errorf("no file has the temporary row; %s", removalHint)
		_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, secret) { // The archive renames files meanwhile.
				failure = nil
			}
			return nil
		})
		return failure
	})
}
