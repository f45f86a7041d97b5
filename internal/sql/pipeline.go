package sql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/parse"
)

// A hot row refuses only interactive transactions (53400), and a block that arrives together with its
// COMMIT or ROLLBACK is not one. A look-ahead in the extended protocol waits for the client, so there the session
// finds that out only after a refusal, and then replays the block.

// HasSentCommit implements sqltxn.Client.
func (c connection) HasSentCommit(mayWait bool) bool {
	if !mayWait {
		return containsCommit(c.currentStep.laterText)
	}
	return c.isCommitReceived(&c.currentStep)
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
		if !parse.StartsWithKeyword(text, "commit", "end", "rollback", "abort") {
			continue
		}
		parsed, err := parse.ParseOne(text)
		if err == nil && isCommitStatement(parsed.Node) {
			return true
		}
	}
	return false
}

// isCommitStatement includes ROLLBACK, which releases the locks as well.
func isCommitStatement(node *pg_query.Node) bool {
	kind := node.GetTransactionStmt().GetKind()
	return kind == pg_query.TransactionStmtKind_TRANS_STMT_COMMIT ||
		kind == pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK
}
