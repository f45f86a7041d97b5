package routine_test

import (
	"testing"

	"regionsql/internal/sql/transcript"
)

func TestScripts(t *testing.T) { transcript.RunScripts(t) }

func TestScriptsOnCluster(t *testing.T) { transcript.RunScriptsOnCluster(t) }
