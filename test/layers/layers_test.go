// Package layers checks that no package imports one of a higher layer, or calls a function that stops virtual time.
package layers

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"regionsql/internal/testutil"
)

const internalDirectory = "../../internal"

// forbiddenImports maps a directory below internal to those that its non-test files must not import. Both include
// their subdirectories.
var forbiddenImports = map[string][]string{
	"base":        {"transport", "storage", "topology", "replication", "kv", "sql", "server"},
	"hlc":         {"transport", "storage", "topology", "replication", "kv", "sql", "server"},
	"clusterid":   {"transport", "storage", "topology", "replication", "kv", "sql", "server"},
	"kvkey":       {"transport", "storage", "topology", "replication", "kv", "sql", "server"},
	"kvrow":       {"transport", "storage", "topology", "replication", "kv", "sql", "server"},
	"transport":   {"storage", "replication", "kv", "sql", "server"},
	"storage":     {"transport", "replication", "kv", "sql", "server"},
	"topology":    {"replication", "kv", "sql", "server"},
	"replication": {"kv", "sql", "server"},
	"kv":          {"sql", "pgwire", "server"},
	"sql/types":   {"transport", "storage", "replication", "kv", "server"},
}

// allowedImports has the exceptions. Package kv/protocol numbers all RPC methods and relates the timeouts of all layers.
var allowedImports = map[string]string{"replication": "kv/protocol"}

func TestNoPackageImportsAHigherLayer(t *testing.T) {
	for layer, forbiddenLayers := range forbiddenImports {
		err := filepath.WalkDir(filepath.Join(internalDirectory, layer), func(directory string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			if entry.Name() == "testdata" {
				return fs.SkipDir
			}
			for _, imported := range listInternalImports(t, directory) {
				containsImport := func(forbidden string) bool { return strings.HasPrefix(imported+"/", forbidden+"/") }
				if imported != allowedImports[layer] && slices.ContainsFunc(forbiddenLayers, containsImport) {
					t.Errorf("%s imports %s", directory, imported)
				}
			}
			return nil
		})
		testutil.RequireNoError(t, err)
	}
}

// listInternalImports returns the imports of the package in directory, relative to internal.
func listInternalImports(t *testing.T, directory string) (imports []string) {
	described, err := build.ImportDir(directory, 0)
	if _, hasNoSource := err.(*build.NoGoError); !hasNoSource {
		testutil.RequireNoError(t, err)
	}
	for _, path := range described.Imports {
		if relativePath, isInternal := strings.CutPrefix(path, "regionsql/internal/"); isInternal {
			imports = append(imports, relativePath)
		}
	}
	return imports
}
