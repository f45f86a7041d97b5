//go:build knownissues

package knownissues

import (
	"slices"
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestRecoveryFromAFollowerStillGivesARefusedCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"a", "b", "c", "d", "e"}, NodesPerRegion: 1})
		_, follower := cluster.RefuseCommitOfGlobalMinority()
		destroyed := slices.Delete(slices.Clone(cluster.Regions), int(follower)-1, int(follower))
		_, err := cluster.Recover(t.Context(), follower, servertest.RecoverOptions{Name: "global", AcceptsDataLoss: true, DestroyedRegions: destroyed})
		testutil.RequireNoError(t, err)
		if price := servertest.QueryValue[int](t, cluster.Connect(follower), "SELECT price FROM prices"); price != 0 {
			t.Errorf("price %d, expected the refused 0; %s", price, removalHint)
		}
	})
}
