package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"regionsql/internal/testutil"
)

const internalDirectory = "../../internal"

// Mutations match source text, so a refactoring can detach one from its rule.
func TestEveryMutationMatchesItsSource(t *testing.T) {
	for _, m := range mutations {
		source, err := os.ReadFile(filepath.Join(internalDirectory, m.file))
		testutil.RequireNoError(t, err)
		if _, err := m.findOriginal(string(source)); err != nil {
			t.Error(err)
		}
	}
}

func TestEveryMutationNamesATestOfItsPackage(t *testing.T) {
	sourcesByPackage := map[string]string{}
	for _, m := range mutations {
		if sourcesByPackage[m.testPackage] == "" {
			sourcesByPackage[m.testPackage] = readTestSources(t, m.testPackage)
		}
		if !strings.Contains(sourcesByPackage[m.testPackage], "\nfunc "+m.test+"(") {
			t.Errorf("mutation of %s: package %s does not declare %s", m.file, m.testPackage, m.test)
		}
	}
}

func readTestSources(t *testing.T, testPackage string) string {
	paths, err := filepath.Glob(filepath.Join(internalDirectory, testPackage, "*_test.go"))
	testutil.RequireNoError(t, err)
	var sources strings.Builder
	for _, path := range paths {
		source, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		sources.Write(source)
	}
	return sources.String()
}
