package sql

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
)

const (
	// Statements of at least largeStatementTokens share maxLargeTreeTokens on a node. Smaller ones count
	// only against the node's memory limit, so one client cannot keep the others from parsing.
	largeStatementTokens = 16 << 10
	maxLargeTreeTokens   = 2 * parse.MaxTokens
	// A statement that does not fit waits for at most treeBudgetAttempts times treeBudgetInterval.
	treeBudgetAttempts = 10
	treeBudgetInterval = 500 * time.Millisecond
)

// treeBudget bounds the memory of large syntax trees, which take several hundred times the size of
// their text. Caches, prepared statements and portals share trees, so a tree counts until it has
// been garbage collected.
type treeBudget struct{ usedTokens atomic.Int64 }

func (b *treeBudget) release(tokenCount int) { b.usedTokens.Add(-int64(tokenCount)) }

func (b *treeBudget) reserve(tokenCount int) error {
	for range treeBudgetAttempts {
		if b.usedTokens.Add(int64(tokenCount)) <= maxLargeTreeTokens {
			return nil
		}
		b.release(tokenCount)
		runtime.GC()
		time.Sleep(treeBudgetInterval)
	}
	return pgerror.New(pgerrcode.OutOfMemory, "the large statements on this node exceed the budget of %d tokens",
		maxLargeTreeTokens)
}

func (b *treeBudget) parseStatement(text string, tokenCount int) (parse.Statement, error) {
	if tokenCount >= parse.MaxTokens { // The parser refuses it.
		return parse.ParseOne(text)
	}
	if tokenCount < largeStatementTokens {
		return parseReserved(text, tokenCount)
	}
	if err := b.reserve(tokenCount); err != nil {
		return parse.Statement{}, err
	}
	parsed, err := parseReserved(text, tokenCount)
	if err != nil {
		b.release(tokenCount)
	} else {
		runtime.AddCleanup(parsed.Node, b.release, tokenCount)
	}
	return parsed, err
}

// parseReserved parses text, unless the node has no memory for its tree.
func parseReserved(text string, tokenCount int) (parse.Statement, error) {
	if err := memory.Reserve(tokenCount * treeBytesPerToken); err != nil {
		return parse.Statement{}, err
	}
	defer memory.Release(tokenCount * treeBytesPerToken)
	return parse.ParseOne(text)
}
