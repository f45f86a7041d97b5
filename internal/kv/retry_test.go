package kv

import (
	"context"
	"testing"

	"regionsql/internal/base/pgerror"
)

// scriptedSession is its own transaction. Its commits return results in turn, and then the last one.
type scriptedSession struct {
	Txn
	results                 []error
	beginCount, commitCount int
}

func (s *scriptedSession) Begin(TxnOptions) Txn           { s.beginCount++; return s }
func (*scriptedSession) BeginStatement(StatementOptions)  {}
func (*scriptedSession) CheckStatement() error            { return nil }
func (*scriptedSession) AcknowledgeDiscard()              {}
func (*scriptedSession) PaceRefusedRetry(context.Context) {}
func (*scriptedSession) Rollback()                        {}

func (s *scriptedSession) Commit(context.Context) error {
	s.commitCount++
	return s.results[min(s.commitCount, len(s.results))-1]
}

func TestRunTransactionRetriesOnlyConflicts(t *testing.T) {
	conflict, unknown := pgerror.New("40001", "conflict"), pgerror.New("40003", "unknown outcome")
	for name, test := range map[string]struct {
		results            []error
		expectedCode       string
		expectedBeginCount int
	}{
		"conflict":         {[]error{conflict, nil}, "", 2},
		"unknown outcome":  {[]error{unknown, nil}, "40003", 1},
		"endless conflict": {[]error{conflict}, "40001", maxTransactionAttempts},
	} {
		session, bodyResult := &scriptedSession{results: test.results}, ErrRestartStatement
		err := RunTransaction(t.Context(), session, TxnOptions{}, func(Txn) (err error) {
			err, bodyResult = bodyResult, nil
			return err
		})
		if pgerror.GetCode(err) != test.expectedCode || session.beginCount != test.expectedBeginCount {
			t.Errorf("%s: got error %v after %d transactions, expected %+v", name, err, session.beginCount, test)
		}
	}
}
