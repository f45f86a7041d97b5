// Command mutation removes each safety rule from the code in turn, and checks that its test fails,
// and that the same build of the test passes with no rule removed.
// It builds with overlays, so it changes no source file. Run it from the repository's root:
//
//	go run ./test/mutation [-count N] [TEST_NAME_PREFIX]
package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const maxControlRunCount = 2

var (
	runCount = flag.Int("count", 1, "runs of each test, all of which must detect the mutation")
	jobCount = flag.Int("jobs", runtime.NumCPU(), "tests that run concurrently")
)

// mutation replaces the only occurrence of original in file. Paths are relative to internal/.
type mutation struct {
	testPackage, test           string
	file, original, replacement string
}

func main() {
	flag.Parse()
	var selected []mutation
	for _, m := range mutations {
		if strings.HasPrefix(m.test, flag.Arg(0)) {
			selected = append(selected, m)
		}
	}
	if len(selected) == 0 {
		log.Fatalf("no mutation has a test with the prefix %q", flag.Arg(0))
	}
	if err := checkMutations(selected); err != nil {
		log.Fatal(err)
	}
}

// checkMutations builds each test package once for all mutations that can be selected at run time, and once more
// for each of the others.
func checkMutations(selected []mutation) error {
	outputDirectory, err := os.MkdirTemp("", "mutation")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	schemata, separate, err := generateSchemata("internal", selected)
	if err != nil {
		return err
	}
	binaries, err := buildTests(outputDirectory, schemata.files, schemata.mutations)
	if err != nil {
		return err
	}
	var checks errgroup.Group
	checks.SetLimit(*jobCount)
	for _, m := range separate {
		checks.Go(func() error { return m.reportResult(func() error { return m.checkWithOwnBuild(outputDirectory) }) })
	}
	hasControl := map[[2]string]bool{}
	for index, m := range schemata.mutations {
		binary := binaries[m.testPackage]
		if key := [2]string{m.testPackage, m.test}; !hasControl[key] {
			hasControl[key] = true
			checks.Go(func() error { return m.checkControl(binary) })
		}
		checks.Go(func() error {
			return m.reportResult(func() error { return m.requireDetection(binary, strconv.Itoa(index)) })
		})
	}
	if checks.Wait() != nil {
		return errors.New("a mutation was not detected, or a test failed without its mutation")
	}
	return nil
}

func (m mutation) reportResult(check func() error) error {
	start := time.Now()
	err := check()
	if err != nil {
		fmt.Printf("FAIL %s with %s changed: %v\n", m.test, m.file, err)
	} else {
		fmt.Printf("ok   %s detects the change of %s (%.1fs)\n", m.test, m.file, time.Since(start).Seconds())
	}
	return err
}

// findOriginal returns the offset of m.original in source.
func (m mutation) findOriginal(source string) (offset int, _ error) {
	if count := strings.Count(source, m.original); count != 1 {
		return 0, fmt.Errorf("mutation for %s: %q occurs %d times in %s", m.test, m.original, count, m.file)
	}
	return strings.Index(source, m.original), nil
}

func (m mutation) checkWithOwnBuild(outputDirectory string) error {
	path := filepath.Join("internal", m.file)
	source, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(outputDirectory, "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	mutated := strings.Replace(string(source), m.original, m.replacement, 1)
	binaries, err := buildTests(directory, map[string]string{path: mutated}, []mutation{m})
	if err != nil {
		return err
	}
	return m.requireDetection(binaries[m.testPackage], "")
}

// requireDetection runs m.test in binary with selectorVariable set to selector, and returns an error unless it fails.
func (m mutation) requireDetection(binary, selector string) error {
	for run := range *runCount {
		output, _ := m.runTest(binary, selector) // The output tells a failed test from a timeout or a crash.
		if _, isHistoryTest := historyTestFlags[m.test]; isHistoryTest && !bytes.Contains(output, []byte(historyViolation)) {
			return fmt.Errorf("run %d of the test did not report %q without %q:\n%s", run+1, historyViolation, m.original, output)
		}
		// An assertion that fails on a goroutine of the server ends the process before the test reports.
		violatesInvariant := bytes.Contains(output, []byte("panic: invariant violated"))
		if !violatesInvariant && !bytes.Contains(output, []byte("--- FAIL: "+m.test)) {
			return fmt.Errorf("run %d of the test did not fail without %q:\n%s", run+1, m.original, output)
		}
	}
	return nil
}

// checkControl runs m.test in binary with no mutant selected. A test that the shared build breaks would otherwise
// seem to detect all its mutations. Such a test fails in every run, so a single failure is only printed.
func (m mutation) checkControl(binary string) error {
	for range maxControlRunCount {
		start := time.Now()
		output, err := m.runTest(binary, "")
		if err == nil {
			fmt.Printf("ok   %s passes without a mutation (%.1fs)\n", m.test, time.Since(start).Seconds())
			return nil
		}
		fmt.Printf("WARN %s failed without a mutation: %v\n%s\n", m.test, err, output)
	}
	err := fmt.Errorf("%s failed all %d runs without a mutation", m.test, maxControlRunCount)
	fmt.Println("FAIL", err)
	return err
}

// runTest runs m.test once in binary, with selectorVariable set to selector.
func (m mutation) runTest(binary, selector string) (output []byte, _ error) {
	command := exec.Command(binary, "-test.failfast", "-test.timeout=5m", "-test.run=^"+m.test+"$")
	command.Args = append(command.Args, historyTestFlags[m.test]...)
	command.Dir = filepath.Join("internal", m.testPackage)
	command.Env = append(command.Environ(), selectorVariable+"="+selector)
	return command.CombinedOutput()
}
