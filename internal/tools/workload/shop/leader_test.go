package shop

import (
	"testing"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestLeaderRoutedRunUsesOneNode(t *testing.T) {
	runWithShop(t, servertest.Options{Regions: []string{"us-east"}}, func(s *testShop) {
		s.requireCorrectRun(Config{IsLeaderRouted: true})
		s.target.IsLeaderRouted = true
		usedNodes := map[int]bool{}
		for range 20 {
			conn, err := s.target.Connect(s.Context(), s.target.Nodes[0])
			testutil.RequireNoError(s.T, err)
			usedNodes[conn.Node.ID] = true
			conn.Close()
		}
		if len(usedNodes) != 1 {
			s.Errorf("connections went to nodes %v, expected only the leader of both groups", usedNodes)
		}
	})
}
