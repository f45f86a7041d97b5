//go:build external

package shop

import (
	"testing"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/postgres"
)

func TestEveryShapePassesTheChecksOnPostgreSQL(t *testing.T) {
	server, err := postgres.Start(t.Context(), postgres.Config{Settings: map[string]string{"deadlock_timeout": "50ms", "fsync": "off"}})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Stop()
	s := &testShop{T: t, logDirectory: t.TempDir()}
	if s.target, err = client.ProbeTarget(t.Context(), server.URL); err != nil {
		t.Fatal(err)
	}
	s.load()
	if result := s.runMix(Config{ShapePercentages: mixAllShapes(), Duration: 3 * time.Second}); len(result.Violations) > 0 {
		t.Errorf("violations: %v", result.Violations)
	}
	s.requireConsistency()
	for _, name := range ListDesignNames()[1:] {
		s.loadDesign(name)
		if result := s.runMix(Config{Duration: 2 * time.Second}); len(result.Violations) > 0 {
			t.Errorf("violations in the %s shop: %v", name, result.Violations)
		}
		s.requireConsistency()
	}
}
