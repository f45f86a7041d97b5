package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"
)

// maxConcurrentLinks bounds the memory of the linkers.
const maxConcurrentLinks = 8

// buildTests builds the test packages of tested into outputDirectory, with the contents in files overlaid on their
// paths. It returns the path of each test binary by testPackage.
func buildTests(outputDirectory string, files map[string]string, tested []mutation) (binaries map[string]string, _ error) {
	overlayPath, err := writeOverlay(outputDirectory, files)
	if err != nil || len(tested) == 0 {
		return nil, err
	}
	binaries = map[string]string{}
	for index, m := range tested {
		binaries[m.testPackage] = filepath.Join(outputDirectory, strconv.Itoa(index)+".test")
	}
	// Debug information would take a third of the build time.
	buildFlags := []string{"-gcflags=regionsql/...=-dwarf=false", "-ldflags=-s -w", "-overlay", overlayPath}
	// Concurrent go commands would each compile the dependencies that they share, so one compiles all of them first.
	listArguments := slices.Concat([]string{"list", "-test", "-deps", "-export"}, buildFlags)
	for testPackage := range binaries {
		listArguments = append(listArguments, "./internal/"+testPackage)
	}
	if err := runGo(listArguments); err != nil {
		return nil, err
	}
	var links errgroup.Group
	links.SetLimit(maxConcurrentLinks)
	for testPackage, binary := range binaries {
		links.Go(func() error {
			return runGo(slices.Concat([]string{"test", "-c", "-vet=off", "-o", binary}, buildFlags, []string{"./internal/" + testPackage}))
		})
	}
	return binaries, links.Wait()
}

func writeOverlay(outputDirectory string, files map[string]string) (overlayPath string, _ error) {
	replacements := map[string]string{}
	for index, path := range slices.Sorted(maps.Keys(files)) {
		replacements[path] = filepath.Join(outputDirectory, strconv.Itoa(index)+"_"+filepath.Base(path))
		if err := os.WriteFile(replacements[path], []byte(files[path]), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

func runGo(arguments []string) error {
	_, err := exec.Command("go", arguments...).Output()
	if failure, hasExited := err.(*exec.ExitError); hasExited {
		return fmt.Errorf("go %s: %w\n%s", arguments[0], err, failure.Stderr)
	}
	return err
}
