package admin_test

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
)

func TestDropOfARegionKeepsTheNumberOfGlobalVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east", "us-west", "ap-south", "eu-west"}})
		result, minVoterCount := startDrop(t, cluster), 7
		for len(result) == 0 {
			report := cluster.GetServer(1).Placement().BuildReport()
			minVoterCount = min(minVoterCount, len(report.FindReplica(kv.GlobalGroup).Voters))
			time.Sleep(20 * time.Millisecond)
		}
		if err := <-result; err != nil || minVoterCount < 7 {
			t.Errorf("the drop returned %v, and left as few as %d voters, expected 7", err, minVoterCount)
		}
	})
}
