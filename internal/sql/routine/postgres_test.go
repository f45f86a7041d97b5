//go:build external

package routine_test

import (
	"testing"

	"regionsql/internal/sql/transcript"
)

func TestScriptsOnPostgres(t *testing.T) { transcript.RunScriptsOnPostgres(t) }
