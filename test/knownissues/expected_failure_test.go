//go:build knownissues

package knownissues

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"regionsql/internal/testutil"
)

const (
	maxRunCount = 3
	// timingMarker is a line of each script whose bug may not show on a faster or a busier machine.
	timingMarker = "# Depends on timing."
	// exitTimedOut is the exit status of timeout(1).
	exitTimedOut = 124
)

// verdict is the result of one run of a script.
type verdict string

const (
	reproduced    verdict = "reproduced"
	notReproduced verdict = "not reproduced"
	setupFailed   verdict = "setup failed"
	scriptBroken  verdict = "script broken"
)

var (
	reproducedLine    = regexp.MustCompile(`(?m)^BUG\b`)
	notReproducedLine = regexp.MustCompile(`(?m)^(PASS|OK)\b`)
	setupFailedLine   = regexp.MustCompile(`(?m)^SET-?UP FAILED\b`)
	// The helper modules report every exception as a failed setup, also these errors in a script's own code.
	programmingErrorLine = regexp.MustCompile(`(?m)^(Name|UnboundLocal|Attribute|Type|Import|ModuleNotFound)Error\b`)
)

func TestKnownIssuesStillFail(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "regionsql")
	if output, err := exec.Command("go", "build", "-o", binary, "regionsql/cmd/regionsql").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	for name, path := range listScripts(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			counts, problem := checkScript(bytes.Contains(source, []byte(timingMarker)), func() verdict { return runScript(t, path, binary) })
			t.Logf("runs of %s: %v", name, counts)
			if problem != "" {
				t.Errorf("%s %s", path, problem)
			}
		})
	}
}

// checkScript calls run until it gives an accepted verdict. problem is empty if it did within maxRunCount calls.
func checkScript(dependsOnTiming bool, run func() verdict) (counts map[verdict]int, problem string) {
	counts = map[verdict]int{}
	for range maxRunCount {
		result := run()
		counts[result]++
		if result == reproduced || result == notReproduced && dependsOnTiming {
			return counts, ""
		}
	}
	switch {
	case counts[scriptBroken] > 0:
		return counts, "is broken: it ended without a verdict"
	case counts[setupFailed] > 0:
		return counts, "failed in its setup, which does not show that its bug is fixed"
	}
	return counts, "did not reproduce its bug; " + removalHint
}

// runScript gives the script its own network, so that no cluster reaches another's ports.
func runScript(t *testing.T, path, binary string) verdict {
	command := exec.Command("unshare", "--net", "sh", "-c", `ip link set lo up || exit 2; echo started; exec "$@"`, "sh",
		"timeout", "--signal", "INT", "300", "/usr/bin/python3", "-B", path, binary, filepath.Join(t.TempDir(), "cluster"))
	output, err := command.CombinedOutput()
	t.Logf("%v\n%s", err, output)
	if !bytes.HasPrefix(output, []byte("started")) {
		t.Fatal("the scripts need root and iproute2")
	}
	// Python exits with 1 after an uncaught exception, so each exit status counts only with its line.
	switch exitCode := command.ProcessState.ExitCode(); {
	case programmingErrorLine.Match(output):
		return scriptBroken
	case exitCode == 1 && reproducedLine.Match(output):
		return reproduced
	case exitCode == 0 && notReproducedLine.Match(output):
		return notReproduced
	case exitCode == 2 && setupFailedLine.Match(output), exitCode == exitTimedOut:
		return setupFailed
	}
	return scriptBroken
}

func TestVerdictNeedsItsExitStatusAndItsLine(t *testing.T) {
	const prefix = "import sys; sys.path.insert(0, 'testdata/operator'); from cluster import run_reproduction\n"
	for source, expected := range map[string]verdict{
		"run_reproduction(lambda *_: (True, ''))":  reproduced,
		"run_reproduction(lambda *_: (False, ''))": notReproduced,
		"run_reproduction(lambda *_: open(''))":    setupFailed,
		"run_reproduction(lambda *_: misspelled)":  scriptBroken,
		"run_reproduction(":                        scriptBroken,
		"from cluster import misspelled":           scriptBroken,
		"raise RuntimeError('BUG')":                scriptBroken,
		"pass":                                     scriptBroken,
	} {
		path := filepath.Join(t.TempDir(), "script.py")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(prefix+source), 0o600))
		if result := runScript(t, path, "regionsql"); result != expected {
			t.Errorf("%s has the verdict %q, expected %q", source, result, expected)
		}
	}
}

func TestTimingMarkerExcusesOnlyAnAbsentBug(t *testing.T) {
	for _, result := range []verdict{reproduced, notReproduced, setupFailed, scriptBroken} {
		for _, dependsOnTiming := range []bool{false, true} {
			_, problem := checkScript(dependsOnTiming, func() verdict { return result })
			if isAcceptedExpected := result == reproduced || result == notReproduced && dependsOnTiming; (problem == "") != isAcceptedExpected {
				t.Errorf("verdict %q with dependsOnTiming = %t has the problem %q", result, dependsOnTiming, problem)
			}
		}
	}
}
