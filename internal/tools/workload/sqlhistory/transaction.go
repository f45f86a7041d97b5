package sqlhistory

import (
	"slices"
	"strings"
	"time"

	"regionsql/internal/tools/workload/client"
)

// history is a few transactions on rows that no other history uses.
type history struct {
	id int
	// setup commits before the concurrent transactions start, and final starts after they have ended.
	setup, final *transaction
	concurrent   []*transaction
	finalReadAt  time.Time
}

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
	// isBatched means that the step is sent together with the preceding one. Otherwise the client waits
	// for that one's answer, and then for thinkTime.
	isBatched bool
	thinkTime time.Duration
	// observed is nil if no answer arrived.
	observed *result
}

func (s *step) hasSucceeded() bool { return s.observed != nil && !s.observed.hasFailed() }

type transaction struct {
	region string
	// The transaction starts startDelay after the history, or after the end of trigger unless that is nil.
	startDelay time.Duration
	trigger    *transaction
	// isPolled repeats a single read until its answer changes. Only the last execution is recorded.
	isPolled bool
	// steps run from BEGIN to COMMIT or ROLLBACK, or are one batch without those.
	steps []step
	// usesParameters selects prepared statements and pipelines over literals and multi-statement queries.
	usesParameters bool

	// The fields below record the execution.
	session            string
	startedAt, endedAt instant
	// isCommitSent is set unless the client knows that the server has not run the commit.
	isCommitSent bool
	outcome      outcome
	// errors holds every error that the client received.
	errors []error
}

// clearAnswers prepares a transaction without writes for another execution.
func (t *transaction) clearAnswers() {
	t.isCommitSent = false
	for i := range t.steps {
		t.steps[i].observed = nil
	}
}

// execute sends the transaction, and records the answers to its steps. It calls sleep before each batch.
func (t *transaction) execute(conn *client.Conn, sleep func(time.Duration) error) error {
	if err := t.prepareStatements(conn); err != nil {
		return err
	}
	for start := 0; start < len(t.steps); {
		if err := sleep(t.steps[start].thinkTime); err != nil {
			return err
		}
		end, err := t.executeBatch(conn, start)
		start = end
		if err == nil {
			continue
		}
		if client.GetSQLState(err) == "" || end == 0 || t.steps[end-1].sql != setRecoveryPoint.sql {
			return err
		}
		// The server has skipped the rest of the batch.
		t.isCommitSent = false
		t.errors = append(t.errors, err)
		start++
		t.steps = slices.Insert(t.steps, start, step{statement: rollBackToRecoveryPoint})
	}
	return nil
}

// prepareStatements comes first, because nothing can be prepared in a failed transaction.
func (t *transaction) prepareStatements(conn *client.Conn) error {
	if !t.usesParameters {
		return nil
	}
	texts := listTexts(t.steps, func(s *statement) string { return s.sql })
	return conn.Prepare(append(texts, rollBackToRecoveryPoint.sql)...)
}

func listTexts(steps []step, format func(*statement) string) []string {
	texts := make([]string, len(steps))
	for i := range steps {
		texts[i] = format(&steps[i].statement)
	}
	return texts
}

// executeBatch sends the batch that begins at index start. It returns the index after the last successful step.
func (t *transaction) executeBatch(conn *client.Conn, start int) (index int, err error) {
	end := start + 1
	for end < len(t.steps) && t.steps[end].isBatched {
		end++
	}
	t.isCommitSent = end == len(t.steps) && t.steps[end-1].sql != rollBackBlock.sql
	index = start
	recordAnswer := func(answer *client.Result) {
		t.steps[index].recordAnswer(answer)
		index++
	}
	if t.usesParameters {
		for _, next := range t.steps[start:end] {
			conn.Enqueue(next.sql, next.arguments...)
		}
		_, err = conn.Sync(recordAnswer)
	} else {
		texts := listTexts(t.steps[start:end], (*statement).inlineArguments)
		_, err = conn.QueryScript(strings.Join(texts, "; "), recordAnswer)
	}
	if err != nil && index < end {
		t.steps[index].recordError(err)
	}
	return index, err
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
