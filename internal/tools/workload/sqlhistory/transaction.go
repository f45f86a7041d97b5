package sqlhistory

import (
	"slices"
	"time"

	"regionsql/internal/tools/workload/client"
)

// history is a few transactions on rows that no other history uses.
type history struct {
	id int
	// setup commits before the concurrent transactions start, and final starts after they have ended.
	setup, final *transaction
	concurrent   []*transaction
}

// protocol is how a client sends a transaction.
type protocol string

const (
	// interactive takes one round trip for each statement, and rolls back after an error.
	interactive protocol = "interactive"
	// recovering also sets a savepoint before each statement, and continues from it after an error.
	recovering protocol = "interactive with a savepoint per statement"
	// pipelined sends everything from BEGIN to COMMIT at once.
	pipelined protocol = "pipelined"
	// implicit sends the statements at once, without BEGIN and COMMIT.
	implicit protocol = "implicit"
)

type outcome string

const (
	committed outcome = "committed"
	aborted   outcome = "aborted"
	// unknown means that the transaction may commit at any time after its start, or never.
	unknown outcome = "unknown"
)

// instant is a time at the clients. sequence orders instants even while virtual time stands still.
type instant struct {
	sequence int64
	time     time.Time
}

type step struct {
	statement
	thinkTime time.Duration
	// observed is nil if no answer arrived.
	observed *result
}

func (s *step) hasSucceeded() bool { return s.observed != nil && !s.observed.hasFailed() }

type transaction struct {
	region   string
	protocol protocol
	// usesParameters selects prepared statements over literals. A pipeline always uses them.
	usesParameters           bool
	begin, end               string
	steps                    []step
	startDelay, endThinkTime time.Duration

	// The fields below record the execution.
	session            string
	startedAt, endedAt instant
	isCommitSent       bool
	outcome            outcome
	// errors holds every error that the client received.
	errors []error
}

// execute sends the transaction, and records the answers to its steps. It calls sleep between round trips.
func (t *transaction) execute(conn *client.Conn, sleep func(time.Duration) error) error {
	switch {
	case t.protocol == interactive, t.protocol == recovering:
		return t.executeInteractively(conn, sleep)
	case t.protocol == implicit && len(t.steps) == 1:
		t.isCommitSent = true
		return t.executeStep(conn, &t.steps[0])
	}
	return t.executePipeline(conn)
}

func (t *transaction) executeInteractively(conn *client.Conn, sleep func(time.Duration) error) error {
	if _, err := conn.QueryText(t.begin); err != nil {
		return err
	}
	for i := range t.steps {
		next, execute := &t.steps[i], t.executeStep
		if t.protocol == recovering && !next.isSavepointCommand() {
			execute = t.executeStepWithRecovery
		}
		if err := sleep(next.thinkTime); err != nil {
			return err
		}
		if err := execute(conn, next); err != nil {
			return err
		}
	}
	if err := sleep(t.endThinkTime); err != nil {
		return err
	}
	t.isCommitSent = t.end == "COMMIT"
	_, err := conn.QueryText(t.end)
	return err
}

func (t *transaction) executeStepWithRecovery(conn *client.Conn, next *step) error {
	if _, err := conn.QueryText("SAVEPOINT recovery"); err != nil {
		return err
	}
	err := t.executeStep(conn, next)
	if client.GetSQLState(err) == "" {
		return err
	}
	t.errors = append(t.errors, err)
	_, err = conn.QueryText("ROLLBACK TO recovery")
	return err
}

func (t *transaction) executeStep(conn *client.Conn, next *step) (err error) {
	var answer *client.Result
	if t.usesParameters {
		answer, err = conn.Query(next.sql, next.arguments...)
	} else {
		answer, err = conn.QueryText(client.InlineArguments(next.sql, next.arguments...))
	}
	if err != nil {
		next.recordError(err)
		return err
	}
	next.recordAnswer(answer)
	return nil
}

func (t *transaction) executePipeline(conn *client.Conn) error {
	var pending []*step
	for i := range t.steps {
		pending = append(pending, &t.steps[i])
	}
	if t.protocol == pipelined {
		pending = slices.Insert(pending, 0, &step{statement: statement{sql: t.begin}})
		pending = append(pending, &step{statement: statement{sql: t.end}})
	}
	for _, next := range pending {
		if err := conn.Prepare(next.sql); err != nil {
			return err
		}
	}
	for _, next := range pending {
		conn.Enqueue(next.sql, next.arguments...)
	}
	t.isCommitSent = t.end == "COMMIT"
	_, err := conn.Sync(func(answer *client.Result) {
		pending[0].recordAnswer(answer)
		pending = pending[1:]
	})
	if err != nil && len(pending) > 0 {
		pending[0].recordError(err)
	}
	return err
}

func (s *step) recordAnswer(answer *client.Result) {
	rows := make([]string, answer.RowCount)
	for i := range rows {
		values := make([]string, answer.CountColumns())
		for j := range values {
			values[j] = "NULL"
			if text := answer.Bytes(i, j); len(text) > 0 {
				values[j] = string(text)
			}
		}
		rows[i] = formatRow(values...)
	}
	s.observed = new(newResult(answer.AffectedCount, rows))
}

func (s *step) recordError(err error) {
	if client.ClassifyError(err) != client.Unknown {
		s.observed = &result{sqlState: client.GetSQLState(err)}
	}
}

// recordOutcome records the error, or nil, with which the execution ended.
func (t *transaction) recordOutcome(err error) {
	switch {
	case t.isCommitSent && err == nil:
		t.outcome = committed
	case t.isCommitSent && client.ClassifyError(err) == client.Unknown:
		t.outcome = unknown
	default:
		t.outcome = aborted
	}
	if err != nil {
		t.errors = append(t.errors, err)
	}
}
