// Package knownissues holds the expected failures: one script for each open bug that docs/known-issues.md lists.
// SCRIPT BINARY NEW_DIRECTORY prints BUG and exits with 1 if its bug shows. Otherwise it prints PASS or OK and exits
// with 0, or SETUP FAILED and exits with 2.
package knownissues

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"regionsql/internal/testutil"
)

// listScripts returns the paths of the scripts by name. The names of their helper modules have no hyphen.
func listScripts(t *testing.T) map[string]string {
	paths, _ := filepath.Glob("testdata/*/*-*.py") // The pattern is valid.
	if len(paths) == 0 {
		t.Fatal("testdata has no script")
	}
	scripts := map[string]string{}
	for _, path := range paths {
		scripts[strings.TrimSuffix(filepath.Base(path), ".py")] = path
	}
	return scripts
}

func TestKnownIssuesPageListsEveryScript(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	testutil.RequireNoError(t, err)
	for _, path := range listScripts(t) {
		if !strings.Contains(string(page), "(../test/knownissues/"+path+")") {
			t.Errorf("docs/known-issues.md has no link to %s", path)
		}
	}
}
