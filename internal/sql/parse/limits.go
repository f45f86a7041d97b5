package parse

import (
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

const (
	// MaxSourceBytes bounds one query string.
	MaxSourceBytes = 16 << 20
	// MaxTokens bounds the tokens of one query string, and so the memory of its syntax trees.
	MaxTokens = 1 << 20
	// MaxDepth bounds the tokens on any path from a statement's root to a leaf, because encoding a
	// tree takes time that is quadratic in its depth.
	MaxDepth = 3000
	// maxAdjacentComments bounds the "/*" in a run of operator characters. At each, pg_query scans the whole run.
	maxAdjacentComments = 32
)

// nestingLevel is the inside of one pair of brackets, or of CASE ... END. A segment is a run of
// tokens between separators that the grammar turns into a flat list.
type nestingLevel struct {
	isCase bool
	// openBetweens counts the BETWEENs whose AND is still to come; that AND is no separator.
	openBetweens  int
	segmentTokens int
	// childDepth is the depth of the deepest level closed in the current segment.
	childDepth int
	// depth is that of the deepest finished segment.
	depth int
}

func (l *nestingLevel) endSegment() {
	l.depth = max(l.depth, l.segmentTokens+l.childDepth)
	l.segmentTokens, l.childDepth = 0, 0
}

// depthEstimator computes, from tokens, a bound that is proportional to a syntax tree's depth.
type depthEstimator struct {
	levels []nestingLevel
	// chainLinks counts set operations and joins, which nest across separators.
	chainLinks int
}

func (e *depthEstimator) getTop() *nestingLevel { return &e.levels[len(e.levels)-1] }

func (e *depthEstimator) closeLevel() {
	if len(e.levels) == 1 {
		return
	}
	closed := e.getTop()
	closed.endSegment()
	e.levels = e.levels[:len(e.levels)-1]
	e.getTop().childDepth = max(e.getTop().childDepth, closed.depth+1)
}

func (e *depthEstimator) addToken(current token) {
	top := e.getTop()
	switch {
	case current.isSymbol('('), current.isSymbol('['), current.isWord("case"):
		top.segmentTokens++
		e.levels = append(e.levels, nestingLevel{isCase: current.kind == tokenWord})
	case current.isSymbol(')'), current.isSymbol(']'):
		for e.getTop().isCase {
			e.closeLevel()
		}
		e.closeLevel()
	case top.isCase && current.isWord("end"):
		e.closeLevel()
	case top.openBetweens > 0 && current.isWord("and"):
		top.openBetweens--
	case current.isSymbol(','), current.isWord("and"), current.isWord("or"), top.isCase && current.isWord("when"):
		top.endSegment()
	case current.isWord("union"), current.isWord("intersect"), current.isWord("except"):
		e.chainLinks++
		top.endSegment()
	case current.isWord("join"):
		e.chainLinks++ // It ends no segment, because it can also name a function or a type.
	case current.isWord("between"):
		top.openBetweens++
		top.segmentTokens++
	default:
		top.segmentTokens++
	}
}

// finishStatement returns the bound for the tokens so far, and resets e.
func (e *depthEstimator) finishStatement() int {
	for len(e.levels) > 1 {
		e.closeLevel()
	}
	e.getTop().endSegment()
	depth := e.getTop().depth + e.chainLinks
	e.levels[0], e.chainLinks = nestingLevel{}, 0
	return depth
}

// CheckLength refuses a query string that is longer than MaxSourceBytes.
func CheckLength(source string) error {
	if len(source) > MaxSourceBytes {
		return pgerror.New(pgerrcode.ProgramLimitExceeded,
			"query string of %d bytes exceeds the limit of %d bytes", len(source), MaxSourceBytes)
	}
	return nil
}

// canNest reports whether t may add a level to a syntax tree other than by opening a bracket.
func (t token) canNest() bool {
	return t.kind == tokenWord || t.kind == tokenSymbol && !strings.Contains(",()[]", t.text)
}

// checkAdjacentComments checks source[start:end] and the operator characters after it, and returns where those end.
func checkAdjacentComments(source string, start, end int) (checkedEnd int, err error) {
	commentCount := 0
	for i := start; i < len(source); i++ {
		if strings.HasPrefix(source[i:], "/*") {
			commentCount++
		} else if strings.IndexByte("~!@#^&|`?+-*/%<>=", source[i]) < 0 {
			if commentCount = 0; i >= end {
				return i, nil
			}
		}
		if commentCount > maxAdjacentComments {
			return 0, pgerror.New(pgerrcode.StatementTooComplex,
				"more than %d comments start without a space between them", maxAdjacentComments)
		}
	}
	return len(source), nil
}

// checkLimits refuses a source that exceeds a limit. The depth of the syntax tree is at most
// proportional to nestingTokenCount, which unlike depthEstimator relies on no keyword's meaning.
func checkLimits(source string) (nestingTokenCount int, err error) {
	if err := CheckLength(source); err != nil {
		return 0, err
	}
	scanner, estimator := lexer{source: source}, depthEstimator{levels: make([]nestingLevel, 1, 16)}
	var previous token
	bracketDepth, checkedEnd := 0, 0
	for range MaxTokens {
		current, depth := scanner.next(), len(estimator.levels)
		bracketDepth = max(bracketDepth, depth)
		if current.canNest() {
			nestingTokenCount++
		}
		if strings.HasPrefix(current.text, "/*") && scanner.position > checkedEnd {
			if checkedEnd, err = checkAdjacentComments(source, current.start, scanner.position); err != nil {
				return 0, err
			}
		}
		switch {
		case current.kind == tokenComment:
			continue
		case current.kind == tokenEnd || current.isSymbol(';'):
			depth = estimator.finishStatement()
		case current.kind == tokenWord && (previous.isSymbol('.') || previous.isWord("as")):
			current.kind = tokenQuotedIdentifier // A name, even if it is spelled like a keyword.
			fallthrough
		default:
			estimator.addToken(current)
		}
		if depth > MaxDepth {
			return 0, pgerror.New(pgerrcode.StatementTooComplex,
				"statement exceeds the nesting limit of %d tokens", MaxDepth)
		}
		if current.kind == tokenEnd {
			return nestingTokenCount + bracketDepth, nil
		}
		previous = current
	}
	return 0, pgerror.New(pgerrcode.ProgramLimitExceeded, "query string exceeds the limit of %d tokens", MaxTokens)
}
