package plan

import (
	"context"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// maxNestingDepth bounds the expressions and queries on one path, after the expansion of views and WITH queries.
// That bounds the stack of planning and execution, which parse.MaxDepth does only for a single text.
const maxNestingDepth = 20_000

// nesting follows the depth of the expressions and queries that are being bound.
type nesting struct{ depth, maxDepth int }

// descend adds levelCount levels, until ascend removes them.
func (n *nesting) descend(levelCount int) {
	n.depth += levelCount
	n.maxDepth = max(n.maxDepth, n.depth)
	if n.depth > maxNestingDepth {
		pgerror.Raise(pgerror.New(pgerrcode.StatementTooComplex,
			"statement is nested more than %d deep after the expansion of views and WITH queries", maxNestingDepth))
	}
}

func (n *nesting) ascend(levelCount int) { n.depth -= levelCount }

// measureHeight returns the number of levels by which bind descends.
func (n *nesting) measureHeight(bind func()) int {
	outerMaxDepth := n.maxDepth
	n.maxDepth = n.depth
	bind()
	height := n.maxDepth - n.depth
	n.maxDepth = max(n.maxDepth, outerMaxDepth)
	return height
}

// expressionBytes is the approximate memory of an expression, or of a reference to a column.
const expressionBytes = 128

// checkCancellation is called by each step of compilation that a statement can repeat many times.
func (c *compiler) checkCancellation() {
	if c.ctx != nil && c.ctx.Err() != nil {
		pgerror.Raise(context.Cause(c.ctx))
	}
}

// chargeMemory is checkCancellation for a step that keeps byteCount, and also fails if the node is out of memory.
func (c *compiler) chargeMemory(byteCount int) {
	c.checkCancellation()
	c.statement.PlanBytes += byteCount
	pgerror.Raise(c.meter.Add(byteCount))
}
