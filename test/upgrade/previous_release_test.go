package upgrade

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"regionsql/internal/clusterversion"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/localcluster"
)

// previousRelease is the commit of 0.4.0.
const previousRelease = "5dae3ed31580a70c8d2bbb999c4a5b0e3094a092"

func buildPreviousRelease(t *testing.T) string {
	const repository = "../.."
	if output, err := exec.Command("git", "-C", repository, "cat-file", "-e", previousRelease+"^{commit}").CombinedOutput(); err != nil {
		t.Skipf("skipped: the checkout lacks commit %s of the previous release, as a source archive or a shallow clone does (%v: %s)",
			previousRelease, err, bytes.TrimSpace(output))
	}
	sourceDirectory, archivePath := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
	for _, command := range []*exec.Cmd{
		exec.Command("git", "-C", repository, "archive", "--output", archivePath, previousRelease),
		exec.Command("tar", "-x", "-f", archivePath, "-C", sourceDirectory),
	} {
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	return buildBinary(t, "-C", sourceDirectory)
}

// restorePoint is a time to which binary must restore the archive, with queries that must then be true.
type restorePoint struct {
	description string
	time        time.Time
	binary      string
	queries     []string
}

func TestUpgradeFromPreviousRelease(t *testing.T) {
	skipWithoutRegions(t)
	t.Parallel()
	u := startUpgrade(t, buildPreviousRelease(t), buildBinary(t), clusterversion.Supported.Latest)
	feed, stopFeed := startFeed(t, u)
	u.startJobs(t)
	location := u.startArchive(t)

	var points []restorePoint
	// A point follows all acknowledged commits. It is the end of a microsecond, because the feed's times omit the nanoseconds.
	addPoint := func(description, binary string, queries ...string) {
		pointTime := time.Now().Add(u.target.MaxClockOffset()).Truncate(time.Microsecond).Add(time.Microsecond - time.Nanosecond)
		points = append(points, restorePoint{description, pointTime, binary, queries})
	}
	// newPhase returns a step after which the jobs are active, the feed catches up, and restoringBinary can restore.
	newPhase := func(description, restoringBinary string, run func() error) upgradeStep {
		return upgradeStep{description, func() error {
			if err := u.runDuringSchemaChange("phase", run); err != nil {
				return err
			} else if err := u.checkJobsActive(); err != nil {
				return err
			}
			addPoint(description, restoringBinary, u.formatRewrittenCheck(lacksNewColumn))
			return feed.waitForCommits()
		}}
	}
	// The older binary restores the points at which the newer one has written files, as it would after a rollback.
	nodeCount := len(u.target.Nodes)
	u.runUnderLoad(t, []upgradeStep{
		newPhase("run the previous release", u.newer, func() error { return nil }),
		newPhase("upgrade two nodes", u.newer, func() error { return u.installBinary(u.newer, 1, 2) }),
		newPhase("upgrade the other nodes", u.older, func() error { return u.installBinary(u.newer, 3, nodeCount) }),
		{"save a checkpoint for the older binary", func() error { return u.unblockRewrite(u.target.Regions[1:]) }},
		newPhase("go back on two nodes", u.older, func() error { return u.installBinary(u.older, 1, 2) }),
		newPhase("go back on the other nodes", u.older, func() error { return u.installBinary(u.older, 3, nodeCount) }),
		newPhase("upgrade all but one node", u.newer, func() error { return u.installBinary(u.newer, 1, nodeCount-1) }),
		{"finalize beside an older node", func() error { return u.expectRefusedFinalization(nodeCount, "run an older release") }},
		{"upgrade it", func() error { return u.installBinary(u.newer, nodeCount, nodeCount) }},
		newPhase("finalize", u.newer, u.finalizeUpgrade),
		{"try to go back", func() error { return u.expectRefusedDowngrade(2) }},
		newPhase("restart from the new formats", u.newer, func() error { return u.installBinary(u.newer, 2, 3) }),
		{"finish the jobs", func() error {
			err := u.finishJobs()
			addPoint("finish the jobs", u.newer, u.formatRewrittenCheck(hasNewColumn),
				"SELECT array_agg(state) = '{paused}' AND EXISTS (TABLE retained)"+retainedJobSource)
			return err
		}},
	})

	testutil.RequireNoError(t, feed.waitForCommits())
	stopFeed()
	t.Logf("the feed has sent %d transactions in %d streams", len(feed.transactions), feed.streamCount)
	testutil.RequireNoError(t, feed.unexpectedError)
	testutil.RequireNoError(t, feed.checkTables(u.target, time.Now().Add(u.target.MaxClockOffset())))

	u.stopArchive(t, location)
	testutil.RequireNoError(t, u.cluster.KillAll())
	for _, point := range points {
		t.Run("restore: "+point.description, func(t *testing.T) {
			t.Parallel()
			options := localcluster.NewDefaultOptions(t.TempDir())
			options.NodesPerRegion = 1
			for _, roundTrips := range options.Topology.RoundTripsMS {
				for region := range roundTrips {
					roundTrips[region] = 0
				}
			}
			_, target := startCluster(t, point.binary, options)
			_, err := u.runCommand(point.binary,
				"restore", "--url", target.Nodes[0].SQLURL, "--as-of", point.time.UTC().Format(time.RFC3339Nano), location)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, feed.checkTables(target, point.time))
			testutil.RequireNoError(t, u.waitUntilTrue(target, point.queries...))
		})
	}
}

// startArchive returns the location of an archive of the older binary, once that has a base backup.
func (u *rollingUpgrade) startArchive(t *testing.T) (location string) {
	location = "file://" + filepath.Join(u.directory, "archive")
	_, err := u.runCommand(u.older, "archive", "start", "--url", u.target.Nodes[0].SQLURL, location)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, u.waitUntil(func() error { return u.checkArchivePeriod(location) }))
	return location
}

func (u *rollingUpgrade) stopArchive(t *testing.T, location string) {
	_, err := u.runCommand(u.newer, "archive", "stop", "--url", u.target.Nodes[0].SQLURL)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, u.checkArchivePeriod(location))
}

// checkArchivePeriod returns an error unless the archive has exactly one restorable period, and so no gap.
func (u *rollingUpgrade) checkArchivePeriod(location string) error {
	status, err := u.runCommand(u.newer, "archive", "status", location)
	if count := strings.Count(status, "Restorable from"); err == nil && (count != 1 || strings.Contains(status, "Gap")) {
		err = fmt.Errorf("the archive has %d periods, expected one without a gap:\n%s", count, status)
	}
	return err
}
