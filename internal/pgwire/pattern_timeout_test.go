package pgwire_test

import (
	"testing"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// Each search takes many minutes without the timeout.
func TestStatementTimeoutEndsQuadraticPatternSearches(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	servertest.Execute(t, connection, "SET statement_timeout = '50ms'")
	for _, call := range []string{
		"regexp_replace(repeat('a', 1000000), 'a*b|a', 'x', 'g')",
		"regexp_replace(repeat('a', 30000), '(?:a*){200}b|a', 'x', 'g')", // Small enough for constant folding.
		"regexp_count(repeat('a', 1000000), 'a*b|a')",
		"regexp_split_to_table(repeat('a', 1000000), 'a*b|a')",
		"regexp_match(repeat('a', 1000000), '(a*b|a)*')",
	} {
		expectCode(t, <-startStatement(t, connection, "SELECT "+call), "57014")
	}
}
