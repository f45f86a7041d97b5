package plan

import (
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
