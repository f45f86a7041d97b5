// Command mutation removes each safety rule from the code in turn, and checks that its test fails.
// It builds with overlays, so it changes no source file. Run it from the repository's root:
//
//	go run ./test/mutation [TEST_NAME_PREFIX]
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

// mutation replaces the only occurrence of original in file. Paths are relative to internal/.
type mutation struct {
	testPackage, test           string
	file, original, replacement string
}

func main() {
	var checks errgroup.Group
	checks.SetLimit(1 + runtime.NumCPU()/2)
	for _, m := range mutations {
		if len(os.Args) > 1 && !strings.HasPrefix(m.test, os.Args[1]) {
			continue
		}
		checks.Go(func() error {
			err := m.check()
			if err != nil {
				fmt.Printf("FAIL %s with %s changed: %v\n", m.test, m.file, err)
			} else {
				fmt.Printf("ok   %s detects the change of %s\n", m.test, m.file)
			}
			return err
		})
	}
	if checks.Wait() != nil {
		os.Exit(1)
	}
}

// mutateFile returns the content of the file at path with the mutation applied.
func (m mutation) mutateFile(path string) ([]byte, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	count := bytes.Count(source, []byte(m.original))
	if count != 1 {
		return nil, fmt.Errorf("%q occurs %d times", m.original, count)
	}
	return bytes.Replace(source, []byte(m.original), []byte(m.replacement), 1), nil
}

func (m mutation) check() error {
	path := filepath.Join("internal", m.file)
	mutated, err := m.mutateFile(path)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "mutation")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
	if err := errors.Join(err,
		os.WriteFile(mutatedPath, mutated, 0o600),
		os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return err
	}
	// Building takes most of the time, so it omits debug information.
	command := exec.Command("go", "test", "-vet=off", "-gcflags=regionsql/...=-dwarf=false", "-ldflags=-s -w",
		"-overlay", overlayPath, "-failfast", "-timeout=5m", "-run", "^"+m.test+"$", "./internal/"+m.testPackage)
	output, _ := command.CombinedOutput() // The output tells a failed test from a failed build.
	// An assertion that fails on a goroutine of the server ends the process before the test reports.
	violatesInvariant := bytes.Contains(output, []byte("panic: invariant violated"))
	if !violatesInvariant && !bytes.Contains(output, []byte("--- FAIL: "+m.test)) {
		return fmt.Errorf("the test did not fail without %q:\n%s", m.original, output)
	}
	return nil
}
