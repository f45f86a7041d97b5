package host

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvrow"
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
		"boundary without AllowPanics": func(leader *testLeader) {
			_ = invariant.RunRecovering(leader.host.Logger, "a test", func() error { panic("injected bug") })
		},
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

func TestPanicInAReadFailsOnlyItsRequest(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		engine := openEngine(t, nil)
		defer engine.Close()
		leader, responses := startLeader(t, engine), make(protocol.ResponseChannel, 1)
		defer leader.host.Close()
		for _, request := range leader.listRequests()[:2] {
			request, initialCount := request.(*protocol.ReadRequest), invariant.CountRecoveredPanics()
			read := leader.state.NewRead(request, responses)
			read.Fetch()
			request.Keys = append(request.Keys, testKey) // No row has been fetched for it.
			leader.runRead(read)
			status, count := (<-responses).Status, invariant.CountRecoveredPanics()-initialCount
			if status != protocol.InternalError || status.IsTransient() || count != 1 {
				t.Errorf("got status %d and %d counted panics, expected a final InternalError and one", status, count)
			}
		}
		leader.host.Router.Start(1, leader.listRequests()[1], responses)
		if status := (<-responses).Status; status != protocol.OK || len(leader.storageErrors) > 0 {
			t.Errorf("the next read got status %d, and the node the errors %v", status, leader.storageErrors)
		}
	})
}

func TestPanickingPredicateMatches(t *testing.T) {
	invariant.AllowPanics(t)
	h := &Host{Config: Config{
		Logger: slog.New(slog.DiscardHandler), EvaluatePredicate: func(kv.Predicate, []byte, kv.RowRange) bool { panic("injected bug") },
	}}
	if !h.evaluatePredicate("predicate", testKey, kv.RowRange{Row: kvrow.NewRow(nil)}) {
		t.Error("the row does not match, so its change would be missed")
	}
}

func TestPanicInAJoinLeavesItsKeysToTheGateway(t *testing.T) {
	invariant.AllowPanics(t)
	h := &Host{Config: Config{Logger: slog.New(slog.DiscardHandler)}}
	initialCount := invariant.CountRecoveredPanics()
	// The host has no DeriveKey.
	keys := new(joinCall).deriveKeys(h, new(protocol.ReadRequest), []protocol.Page{{Pairs: []kv.Pair{{Key: testKey}}}})
	if count := invariant.CountRecoveredPanics() - initialCount; keys != nil || count != 1 {
		t.Errorf("got the keys %q and %d counted panics, expected none and one", keys, count)
	}
}
