package sql

import (
	"errors"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/parse"
)

// A hot row refuses only interactive transactions (53400), and a block that arrives together with its
// COMMIT is not one. To spare every other block the look-ahead, the session finds that out only after a refusal,
// and then replays the block.

func isOverBudget(err error) bool {
	conflict, isConflict := errors.AsType[*kv.ConflictError](err)
	return isConflict && conflict.Err.Code == pgerror.HotRowBudgetExceeded
}

// isCommitReceived reports whether current is a COMMIT, or the client has sent one without waiting for current.
func (s *Session) isCommitReceived(current *step) bool {
	if current.prepared.isCommit() {
		return true
	}
	if current.describesRows {
		return containsCommit(current.laterText)
	}
	if current.portal == nil {
		return false // Only after an Execute message is the client certain to send more.
	}
	for name, text := range s.client.PeekStatements {
		if containsCommit(text) {
			return true
		}
		bound, err := s.findPrepared(name)
		if err == nil && bound.isCommit() {
			return true
		}
	}
	return false
}

// isCommit accepts a nil p.
func (p *prepared) isCommit() bool {
	return p != nil && p.statement != nil && isCommitStatement(p.statement.Node)
}

func containsCommit(source string) bool {
	for text, _, rest := parse.CutStatement(source); text != ""; text, _, rest = parse.CutStatement(rest) {
		parsed, err := parse.ParseOne(text)
		if err == nil && isCommitStatement(parsed.Node) {
			return true
		}
	}
	return false
}

func isCommitStatement(node *pg_query.Node) bool {
	return node.GetTransactionStmt().GetKind() == pg_query.TransactionStmtKind_TRANS_STMT_COMMIT
}
