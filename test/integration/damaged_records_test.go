package integration

import (
	"flag"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/testutil/disktest"
)

var (
	damagesAllRecords = flag.Bool("all-damages", false, "damage every record of a node's files, instead of a sample")
	damageSeed        = flag.Uint64("damage-seed", 1, "seed of the damaged bytes and of the sample")
)

// listSampledDamages returns at most sampleSize random damages of the records of the files that match pattern, or with
// -all-damages all of them.
func listSampledDamages(t *testing.T, files disktest.Files, pattern string, sampleSize int) (damages []disktest.Damage) {
	names, random, recordCount := listFilesOfKind(files, pattern), rand.New(rand.NewPCG(*damageSeed, 0)), 0
	for _, name := range names {
		recordCount += len(files.ListRecords(t, name))
		damages = append(damages, files.ListRecordDamages(t, name, random)...)
	}
	if *damagesAllRecords || sampleSize > len(damages) {
		sampleSize = len(damages)
	}
	t.Logf("%s: %d files, %d records, %d of %d damages", pattern, len(names), recordCount, sampleSize, len(damages))
	random.Shuffle(len(damages), func(i, j int) { damages[i], damages[j] = damages[j], damages[i] })
	return damages[:sampleSize]
}

// Each damage starts from the same disks of all nodes. The last commit is only in their logs.
func TestS12NodeWithAnyDamagedRecordAgreesWithItsPeersAfterTwoRestarts(t *testing.T) {
	testutil.SkipIfShort(t, "it restarts a cluster for each damage")
	const sampleSize = 6
	for pattern := range nodeFileKinds {
		if pattern == "wal/end" {
			continue // Only a group's only voter has it.
		}
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
				model := newStockModel(t, cluster)
				model.write()
				cluster.Restart(2)
				waitUntilVoterAgain(t, cluster, 2)
				model.write()
				model.commit()
				version, files := model.version, map[clusterid.NodeID]disktest.Files{}
				for _, node := range []clusterid.NodeID{2, 1, 3} {
					files[node] = model.stopAndReadFiles(node)
				}
				damages := listSampledDamages(t, files[2], pattern, sampleSize)
				if len(damages) == 0 {
					t.Fatal("no file matches")
				}
				for _, damage := range damages {
					cluster.ReplaceDisk(1, files[1].CreateDisk(t))
					cluster.ReplaceDisk(2, damage.Apply().CreateDisk(t))
					cluster.ReplaceDisk(3, files[3].CreateDisk(t))
					cluster.Reboot(1, 2, 3)
					model.version = version
					model.checkRejoinedNode(damage.Description, 2)
				}
			})
		})
	}
}

func TestOnlyCopyWithAnyDamagedRecordKeepsItsRowsOrStopsUnchanged(t *testing.T) {
	testutil.SkipIfShort(t, "it restarts a node hundreds of times")
	const sampleSize = 40
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1})
		model := newStockModel(t, cluster)
		model.write()
		cluster.Restart(1)
		cluster.WaitUntilReady(1)
		model.write()
		model.commit()
		files, version := model.stopAndReadFiles(1), model.version
		for pattern := range nodeFileKinds {
			stopCount := 0
			for _, damage := range listSampledDamages(t, files, pattern, sampleSize) {
				model.version = version
				if model.checkOnlyCopy(damage.Description, damage.Apply()) {
					stopCount++
				}
			}
			t.Logf("%s: the node stopped %d times", pattern, stopCount)
		}
	})
}
