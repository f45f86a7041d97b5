package commit

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// TestScripts runs testdata/. Times are milliseconds. Group 1 is the global group, groups 2 and 3 are in
// the gateway's region, and the others are remote. Each command prints the effects of its step.
//
//	begin [bulk] [locked=(GROUP,...)]                     start a transaction
//	escrow group=G at=T                                   a statement logs its delta in G
//	plan groups=(G,...) now=T [assigns=(G,...)] [global-write] [unreachable]
//	reply STATUS[=T]... [error] [now=T]                   the results of the awaited operation
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, new(script).runCommand)
	})
}

var stateNames = strings.Fields(`Planning Validating Preparing InDoubt AwaitingDependencies DependencyWait
	Locking PreparingGlobal Deciding LoggingAbort CommitWait ConflictWait Rechecking BackingOff Committed Aborted Unknown`)

var modeNames = map[protocol.PrepareMode]string{
	protocol.OnePhase: "one-phase", protocol.Parallel: "parallel",
	protocol.Global: "global", protocol.LockOnly: "lock-only",
}

var statusNames = map[protocol.Status]string{
	protocol.OK: "ok", protocol.NotLeader: "not-leader", protocol.NotReady: "not-ready", protocol.NotOwner: "not-owner",
	protocol.Unknown: "unknown", protocol.TooOld: "too-old", protocol.Conflict: "conflict", protocol.Blocked: "blocked",
	protocol.Expired: "expired", protocol.Deadlock: "deadlock", protocol.Committed: "committed",
	protocol.Aborted: "aborted",
}

type script struct {
	attempts Attempts
	machine  Machine
	deltas   []loggedDelta
}

type loggedDelta struct {
	protocol.Participant
	timestamp hlc.Timestamp
}

func (s *script) runCommand(t *testing.T, data *datadriven.TestData) string {
	var event Event
	switch data.Cmd {
	case "begin":
		s.attempts.Reset(protocol.TxnID{Gateway: 1, Start: 1})
		s.deltas = nil
		for _, group := range parseNumbers(t, data, "locked") {
			s.attempts.AddGroup(clusterid.GroupID(group))
		}
		s.machine.Start(&s.attempts, Options{Region: 1, IsBulk: data.HasArg("bulk")})
		return ""
	case "escrow":
		return s.logDelta(t, data)
	case "plan":
		event.Plan = s.buildPlan(t, data)
	case "reply":
		event = parseReply(t, data)
	default:
		data.Fatalf(t, "unknown command %q", data.Cmd)
	}
	return formatEffects(s.machine.Step(&event, parseTime(t, data, "now")))
}

func (s *script) logDelta(t *testing.T, data *datadriven.TestData) string {
	delta := loggedDelta{timestamp: parseTime(t, data, "at")}
	delta.Group = clusterid.GroupID(parseNumbers(t, data, "group")[0])
	s.attempts.AddGroup(delta.Group)
	delta.Attempt = s.attempts.StartGlobalAttempt()
	s.deltas = append(s.deltas, delta)
	return fmt.Sprintln("attempt", delta.Attempt)
}

func (s *script) buildPlan(t *testing.T, data *datadriven.TestData) (plan Plan) {
	for _, group := range parseNumbers(t, data, "groups") {
		participant := &Participant{Home: clusterid.RegionID(group / 2), IsLeaderReachable: !data.HasArg("unreachable")}
		participant.Prepare.Group = clusterid.GroupID(group)
		if slices.Contains(parseNumbers(t, data, "assigns"), group) {
			delta := kvrow.NewRow(nil).AppendAssignment(1, nil)
			participant.Prepare.Writes = []protocol.Write{{Kind: protocol.Add, Value: delta}}
		}
		for _, delta := range s.deltas {
			if delta.Group == clusterid.GroupID(group) && s.attempts.CanCommit(delta.Attempt) {
				participant.LoggedAttempts = []protocol.Participant{delta.Participant}
				participant.OldestLoggedAt = delta.timestamp
			}
		}
		plan.Participants = append(plan.Participants, participant)
	}
	if data.HasArg("global-write") {
		plan.GlobalWrites = make([]protocol.Write, 1)
	}
	return plan
}

func parseReply(t *testing.T, data *datadriven.TestData) (event Event) {
	for _, argument := range data.CmdArgs {
		for status, name := range statusNames {
			if name == argument.Key {
				single := &datadriven.TestData{CmdArgs: []datadriven.CmdArg{argument}}
				event.Results = append(event.Results, Result{Status: status, Timestamp: parseTime(t, single, name)})
			}
		}
	}
	if data.HasArg("error") {
		event.Err = errors.New("interrupted")
	}
	return event
}

func parseNumbers(t *testing.T, data *datadriven.TestData, key string) (numbers []int) {
	argument, _ := data.Arg(key)
	for _, value := range argument.Vals {
		number, err := strconv.Atoi(value)
		if err != nil {
			data.Fatalf(t, "argument %s: %v", key, err)
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// parseTime returns zero if key has no value.
func parseTime(t *testing.T, data *datadriven.TestData, key string) hlc.Timestamp {
	milliseconds := append(parseNumbers(t, data, key), 0)[0]
	return hlc.Timestamp(0).Add(time.Duration(milliseconds) * time.Millisecond)
}

func formatTime(timestamp hlc.Timestamp) string { return fmt.Sprint(timestamp.Sub(0).Milliseconds()) }

func formatEffects(effects *Effects) string {
	output := formatNotice(effects.Notice) + stateNames[effects.State]
	switch effects.State {
	case Validating, DependencyWait, CommitWait, ConflictWait, Committed:
		output += " at " + formatTime(effects.Timestamp)
	case Preparing, AwaitingDependencies, Locking, PreparingGlobal, Deciding, LoggingAbort:
		for _, message := range effects.Messages {
			output += fmt.Sprintf("\n  to %d: %s", message.Group, formatRequest(message.Request))
		}
	case InDoubt:
		output += fmt.Sprintf("\n  to %v: query attempt %d", effects.QueriedGroups, effects.Query.Attempt)
	case BackingOff, Aborted:
		if effects.Err != nil {
			return output + ": " + effects.Err.Error()
		}
		output += fmt.Sprintf(": %s from %d", statusNames[effects.Refusal.Status], effects.Refusal.Group)
	}
	return output
}

func formatNotice(notice protocol.Finish) string {
	if len(notice.Groups) == 0 {
		return ""
	}
	action := fmt.Sprint("abort through attempt ", notice.Attempt)
	if notice.CommitTimestamp != 0 {
		action = fmt.Sprintf("commit attempt %d at %s", notice.Attempt, formatTime(notice.CommitTimestamp))
	}
	if notice.HasSingleHold {
		action = "single hold"
	}
	if notice.KeepLocks {
		action += ", keep locks"
	}
	return fmt.Sprintf("notify %v: %s\n", slices.Sorted(slices.Values(notice.Groups)), action)
}

func formatRequest(request protocol.Request) string {
	switch request := request.(type) {
	case *protocol.PrepareRequest:
		output := fmt.Sprintf("prepare attempt %d, %s", request.Attempt, modeNames[request.Mode])
		if request.Mode == protocol.OnePhase || request.Mode == protocol.Parallel {
			output += ", valid through " + formatTime(request.ValidThrough)
		}
		return output
	case *protocol.CommitRequest:
		return fmt.Sprintf("commit {group attempt} %v, oldest prepare %s",
			request.Participants, formatTime(request.OldestPrepare))
	case *protocol.DependencyRequest:
		return fmt.Sprintf("commit attempt %d at %s, await dependencies, release locks: %v",
			request.Attempt, formatTime(request.CommitTimestamp), request.ReleasesLocks)
	case *protocol.AbortRecordRequest:
		return "abort record through " + formatTime(request.Through)
	}
	return fmt.Sprintf("unexpected %T", request)
}
