package host

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

type panickingLog struct{ leasedLog }

func (panickingLog) HasLease() bool { panic("injected bug") }

type panickingMachine struct{ replica.Machine }

func (panickingMachine) Finish(*protocol.Finish, hlc.Timestamp) { panic("injected bug") }
func (panickingMachine) StopLeading()                           { panic("injected bug") }

// Each step runs in a child process, under a deferred call that recovers every panic as a SQL session does.
func TestPanicInAReplicaStepEndsTheProcess(t *testing.T) {
	const stepVariable = "REGIONSQL_TEST_PANICKING_STEP"
	steps := map[string]func(*testLeader){
		"assertion": func(*testLeader) { invariant.Assert(false, "injected bug") },
		"request": func(leader *testLeader) {
			leader.SetLog(panickingLog{})
			leader.host.Router.Start(1, leader.listRequests()[0], make(protocol.ResponseChannel, 1))
		},
		"finish": func(leader *testLeader) {
			leader.host.Router.FinishLocally(&protocol.Finish{Groups: []clusterid.GroupID{testGroup.ID}})
		},
		"deferred finishStep": (*testLeader).StopLeading,
	}
	if step := steps[os.Getenv(stepVariable)]; step != nil {
		synctest.Test(t, func(t *testing.T) {
			leader := startLeader(t, openEngine(t, nil))
			leader.machine = panickingMachine{leader.machine}
			defer func() {
				fmt.Println("the caller recovered:", recover())
				os.Exit(1)
			}()
			step(leader)
		})
	}
	for name := range steps {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), stepVariable+"="+name)
		output, err := child.CombinedOutput()
		firstLine, _, _ := strings.Cut(string(output), "\n")
		if child.ProcessState.ExitCode() != 2 || !strings.HasPrefix(firstLine, "panic: invariant violated: ") ||
			!strings.HasSuffix(firstLine, "injected bug") {
			t.Errorf("%s: got %v, expected exit status 2 after a violation:\n%s", name, err, output)
		}
	}
}
