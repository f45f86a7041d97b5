package main

import (
	"path/filepath"
	"testing"
)

// Mutations match source text, so a refactoring can detach one from its rule.
func TestEveryMutationMatchesItsSource(t *testing.T) {
	for _, m := range mutations {
		_, err := m.mutateFile(filepath.Join("..", "..", "internal", m.file))
		if err != nil {
			t.Errorf("mutation of %s for %s: %v", m.file, m.test, err)
		}
	}
}
