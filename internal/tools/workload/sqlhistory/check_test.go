package sqlhistory

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

// The scripted histories use the rows x and y, which start with 1 available.
var scriptedRows = map[string]rowID{"x": rowID(countersTable * rowsPerTable), "y": rowID(catalogTable * rowsPerTable)}

// parseTransaction parses "START END OUTCOME: STEP; STEP". See parseStep.
func parseTransaction(text string) *transaction {
	header, body, _ := strings.Cut(text, ":")
	fields := strings.Fields(header)
	t := &transaction{outcome: outcome(fields[2]), session: "node 1"}
	t.startedAt.sequence, _ = strconv.ParseInt(fields[0], 10, 64)
	t.endedAt.sequence, _ = strconv.ParseInt(fields[1], 10, 64)
	for stepText := range strings.SplitSeq(body, ";") {
		t.steps = append(t.steps, parseStep(strings.Fields(stepText)))
	}
	return t
}

// parseStep parses "savepoint", "rollback", or an action, a row and a number: the value of an insert, a
// write or a read, or the row count of a reservation.
func parseStep(fields []string) step {
	if len(fields) == 1 {
		commands := map[string]statement{"savepoint": savepointStatement, "rollback": rollbackStatement}
		return step{statement: commands[fields[0]]}
	}
	b, id := &builder{historyID: 1, homes: [2]string{"a", "b"}}, scriptedRows[fields[1]]
	number, _ := strconv.Atoi(fields[2])
	built, observed := statement{}, result{rowCount: 1}
	switch fields[0] {
	case "insert":
		built = b.buildInsert(id, int32(number))
	case "write":
		built = b.buildUpdate(b.selectByKey(id, wholeKey), b.assignConstant(available, int32(number)), projection{})
	case "reserve":
		target := b.selectByKey(id, wholeKey).addCondition(inStock)
		built = b.buildUpdate(target, b.assignSum(available, -1), projection{})
		observed.rowCount = number
	case "read":
		built = b.buildSelect(b.selectByKey(id, wholeKey), wholeRow)
		observed = newResult(1, b.appendOutput(nil, wholeRow, id, newRow(int32(number))))
	}
	return step{statement: b.finishStatement(built), observed: &observed}
}

func parseHistory(concurrent, final string) *history {
	h := &history{
		id:    1,
		setup: parseTransaction("-1 0 committed: insert x 1; insert y 1"),
		final: parseTransaction("100 101 committed: " + final),
	}
	for text := range strings.SplitSeq(concurrent, "|") {
		h.concurrent = append(h.concurrent, parseTransaction(text))
	}
	return h
}

func findViolation(h *history) string {
	if unsolved := checkHistory(h); unsolved != nil {
		return unsolved.violation
	}
	return ""
}

func TestCheckerClassifiesScriptedHistories(t *testing.T) {
	const valid = ""
	for _, test := range []struct{ name, expected, concurrent, final string }{
		{"sold out", valid, "1 3 committed: reserve x 1 | 2 4 committed: reserve x 0", "read x 0"},
		{"oversell", notStrict, "1 3 committed: reserve x 1 | 2 4 committed: reserve x 1", "read x -1"},
		{"false sold out", notFresh, "1 3 aborted: reserve x 1 | 2 4 committed: reserve x 0", "read x 1"},
		{"false sold out before a rollback", notFresh, "1 2 aborted: reserve x 0", "read x 1"},
		{"lost write", notStrict, "1 2 committed: write x 2", "read x 1"},
		{"aborted write", notStrict, "1 2 aborted: write x 2", "read x 2"},
		{"dirty read", notFresh, "1 4 aborted: write x 2 | 2 3 committed: read x 2", "read x 1"},
		{"lost update", notStrict,
			"1 3 committed: read x 1; write x 2 | 2 4 committed: read x 1; write x 3", "read x 3"},
		{"write skew", notStrict,
			"1 3 committed: read x 1; write y 2 | 2 4 committed: read y 1; write x 2", "read x 2; read y 2"},
		{"concurrent writes in either order", valid, "1 3 committed: write x 2 | 2 4 committed: write x 3", "read x 2"},
		{"writes against real time", notStrict, "1 2 committed: write x 2 | 3 4 committed: write x 3", "read x 2"},
		{"rolled-back write", notStrict, "1 2 committed: savepoint; write x 2; rollback; write y 2", "read x 2"},
		{"rolled-back guard", notStrict,
			"1 4 committed: savepoint; reserve x 1; rollback; write y 2 | 2 3 committed: reserve x 1; read y 1",
			"read x 0; read y 2"},
		{"stale read", notFresh, "1 2 committed: write x 2 | 3 4 committed: read x 1", "read x 2"},
		{"read of the future", notFresh, "1 2 committed: read x 2 | 3 4 committed: write x 2", "read x 2"},
		{"read skew", notFresh, "1 4 committed: write x 2; write y 2 | 2 3 committed: read x 1; read y 2", "read x 2"},
		{"read skew before an abort", notFresh,
			"1 4 committed: write x 2; write y 2 | 2 3 aborted: read x 1; read y 2; write x 3", "read x 2"},
		{"lost guard before an abort", notFresh,
			"1 4 aborted: reserve x 1; read x -1 | 2 3 committed: reserve x 1", "read x 0"},
		{"own write before an abort", valid, "1 2 aborted: write x 2; read x 2", "read x 1"},
		{"reader sees only the later of two overlapping commits", valid,
			"2 3 committed: write x 2 | 4 5 committed: write y 2 | 1 6 committed: read x 1; read y 2", "read x 2"},
		{"writer sees only the later of two overlapping commits", notStrict,
			"2 3 committed: write x 2 | 4 5 committed: write y 2 | 1 6 committed: read x 1; read y 2; write y 3",
			"read y 3"},
		{"long fork", notSerializable, "1 8 committed: write x 2 | 2 7 committed: write y 2 | " +
			"3 5 committed: read x 2; read y 1 | 4 6 committed: read x 1; read y 2", "read x 2; read y 2"},
		{"row goes back in time", notSerializable,
			"1 6 committed: write x 2 | 2 3 committed: read x 2 | 4 5 committed: read x 1", "read x 2"},
		{"later reader misses an unacknowledged commit on another row", valid,
			"1 6 committed: write x 2; write y 2 | 2 3 committed: read x 2 | 4 5 committed: read y 1", "read y 2"},
		{"unknown and committed", valid, "1 2 unknown: write x 2; write y 2", "read x 2; read y 2"},
		{"unknown and aborted", valid, "1 2 unknown: write x 2; write y 2", "read x 1; read y 1"},
		{"unknown and late", valid, "1 2 unknown: write x 2 | 3 4 committed: write x 3", "read x 2"},
		{"unknown and partial", notStrict, "1 2 unknown: write x 2; write y 2", "read x 2; read y 1"},
		{"unknown, read and then lost", notFresh, "1 2 unknown: write x 2 | 3 4 committed: read x 2", "read x 1"},
		{"unknown and repeated", notStrict, "1 2 committed: write x 5 | 3 4 unknown: reserve x 1", "read x 3"},
	} {
		if violation := findViolation(parseHistory(test.concurrent, test.final)); violation != test.expected {
			t.Errorf("%s: violation %q, expected %q", test.name, violation, test.expected)
		}
	}
}

func TestExplanationOmitsUnrelatedStatements(t *testing.T) {
	h := parseHistory("1 3 committed: reserve x 1; write y 7 | 2 4 committed: reserve x 1 | 5 6 committed: read y 7",
		"read x -1; read y 7")
	explanation := checkHistory(h).explain(h.id)
	if strings.Count(explanation, "UPDATE counters") != 2 || strings.Contains(explanation, "catalog") ||
		strings.Contains(explanation, "SELECT") {
		t.Errorf("expected only the insert and the two reservations in %s", explanation)
	}
}

// runOnModel records the execution of t alone on state, at the sequence numbers start and start + 1.
func (t *transaction) runOnModel(state *database, start int64) {
	t.startedAt.sequence, t.endedAt.sequence, t.outcome = start, start+1, committed
	initial := *state
	for i := range t.steps {
		next := &t.steps[i]
		next.observed = new(result)
		if next.accessesRows() {
			next.observed = new(next.apply(state))
		}
		*state = initial
		(&transaction{steps: t.steps[:i+1]}).replay(state)
	}
}

func TestCheckerAcceptsSerialHistoriesAndRejectsEachWrongAnswer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for id := range 300 {
		h, state := drawHistory(1, id, []string{"a", "b", "c"}), database{}
		h.setup.runOnModel(&state, 0)
		for i, t := range h.concurrent {
			t.runOnModel(&state, 2+int64(i))
			// They all overlap, and end in another order, so the search has to backtrack.
			t.endedAt.sequence = 50 + random.Int64N(50)
		}
		h.final.runOnModel(&state, 100)
		if unsolved := checkHistory(h); unsolved != nil {
			t.Fatalf("%s: %s", unsolved.violation, unsolved.explain(id))
		}
		changed := pick(random, append(h.concurrent, h.final)...)
		access := pick(random, changed.listAccesses()...)
		access.observed.rows += " (0)"
		if findViolation(h) == "" && access.kind != staleRead {
			t.Fatalf("an extra row was accepted in %s", formatTransactions(id, []*transaction{changed}))
		}
	}
}
