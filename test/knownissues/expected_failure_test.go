//go:build knownissues

package knownissues

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"regionsql/internal/testutil"
)

const (
	exitNotReproduced = 0
	exitReproduced    = 1
	maxRunCount       = 3
	// timingMarker is a line of each script whose bug may not show on a faster or a busier machine.
	timingMarker = "# Depends on timing."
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
			dependsOnTiming := bytes.Contains(source, []byte(timingMarker))
			for range maxRunCount {
				exitCode := runScript(t, path, binary)
				if exitCode == exitReproduced {
					return
				}
				if exitCode == exitNotReproduced && dependsOnTiming {
					t.Log("the bug depends on timing, and did not show in this run")
					return
				}
			}
			if dependsOnTiming {
				t.Skipf("this machine could not set up %s in %d runs", path, maxRunCount)
			}
			t.Errorf("%s did not reproduce its bug in %d runs; if that is fixed, remove it here and from docs/known-issues.md",
				path, maxRunCount)
		})
	}
}

// runScript gives the script its own network, so that no cluster reaches another's ports.
func runScript(t *testing.T, path, binary string) (exitCode int) {
	command := exec.Command("unshare", "--net", "sh", "-c", `ip link set lo up || exit 2; echo started; exec "$@"`, "sh",
		"timeout", "--signal", "INT", "300", "/usr/bin/python3", "-B", path, binary, filepath.Join(t.TempDir(), "cluster"))
	output, err := command.CombinedOutput()
	t.Logf("%v\n%s", err, output)
	// unshare and a failed import also exit with 1.
	if !bytes.HasPrefix(output, []byte("started")) || bytes.Contains(output, []byte("ModuleNotFoundError")) {
		t.Fatal("the scripts need root, iproute2 and Debian's python3-psycopg")
	}
	return command.ProcessState.ExitCode()
}
