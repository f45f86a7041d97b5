package sql

import (
	"strings"
	"sync"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/settings"
)

// A cache entry is charged the length of its text, to which its tree is roughly proportional, plus cacheEntryBytes.
// The text does not bound a plan, so each compilation adds the plan's memory divided by planChargeDivisor.
const (
	maxCachedTextBytes = 32 << 10
	cacheCapacityBytes = 1 << 20
	cacheEntryBytes    = 128
	planChargeDivisor  = 128
)

// statement is an executor.Statement, or a utility statement. All sessions share it.
type statement struct {
	executor.Statement
	tokenCount int
	// utility is nil for a statement that package plan compiles.
	utility    *utility
	statistics *statementStatistics
	// mayContainPassword keeps the text from other sessions.
	mayContainPassword bool
}

// textCache is a bounded map from text. It evicts entries at random, so a lookup writes nothing
// but the lock, and a hot entry that was evicted is simply added again.
type textCache[V any] struct {
	mutex     sync.RWMutex
	entries   map[string]V
	usedBytes int
	// addedCharges holds the sum of addCharge for each entry.
	addedCharges map[string]int
}

func (c *textCache[V]) get(key string) (V, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	value, ok := c.entries[key]
	return value, ok
}

func (c *textCache[V]) put(key string, value V) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, exists := c.entries[key]; exists || len(key) > maxCachedTextBytes {
		return
	}
	c.usedBytes += len(key) + cacheEntryBytes
	c.evictExcess()
	if c.entries == nil {
		c.entries, c.addedCharges = map[string]V{}, map[string]int{}
	}
	c.entries[key] = value
}

// addCharge raises the charge of the entry key, if there is one.
func (c *textCache[V]) addCharge(key string, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, exists := c.entries[key]; exists {
		c.addedCharges[key] += byteCount
		c.usedBytes += byteCount
		c.evictExcess()
	}
}

func (c *textCache[V]) evictExcess() {
	for victim := range c.entries {
		if c.usedBytes <= cacheCapacityBytes {
			break
		}
		c.usedBytes -= len(victim) + cacheEntryBytes + c.addedCharges[victim]
		delete(c.entries, victim)
		delete(c.addedCharges, victim)
	}
}

type statementCache struct {
	byText textCache[*statement]
	shapes textCache[parse.Shape]
	trees  *treeBudget
}

// viewString returns data as a string that is valid only until data changes.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// findStatement returns the single statement text, which it does not retain.
func (e *Engine) findStatement(text string) (*statement, error) {
	if cached, ok := e.statements.byText.get(text); ok {
		return cached, nil
	}
	e.metrics.parses.Inc()
	tokenCount := parse.CountTokens(text)
	parsed, err := e.statements.trees.parseStatement(strings.Clone(text), tokenCount)
	if err != nil {
		return nil, err
	}
	result := &statement{tokenCount: tokenCount, utility: findUtility(parsed.Node), statistics: e.statistics.find(text)}
	result.Statement = executor.Statement{
		Statement: parsed, Fingerprint: result.statistics.fingerprint, History: result.statistics.newHistory(),
	}
	result.mayContainPassword = parsed.Node.GetCreateRoleStmt() != nil || parsed.Node.GetAlterRoleStmt() != nil ||
		parsed.Node.GetCreateSubscriptionStmt() != nil || parsed.Node.GetAlterSubscriptionStmt() != nil
	if parsed.MaxStaleness != "" {
		if result.StalenessBound, err = settings.ParseDuration(parsed.MaxStaleness); err != nil {
			return nil, pgerror.New(pgerrcode.InvalidParameterValue, `invalid max_staleness hint "%s": %v`,
				parsed.MaxStaleness, err)
		}
		if result.utility != nil && !result.utility.acceptsHint {
			return nil, executor.NewMisplacedHintError()
		}
	}
	e.statements.byText.put(parsed.Source, result)
	return result, nil
}

// plannedStatements implements executor.StatementCache.
type plannedStatements struct{ engine *Engine }

func (c plannedStatements) FindStatement(text string) (*executor.Statement, error) {
	found, err := c.engine.findStatement(text)
	if err != nil {
		return nil, err
	}
	return &found.Statement, nil
}

func (c plannedStatements) ChargePlan(statement *executor.Statement, byteCount int) {
	c.engine.statements.byText.addCharge(statement.Source, byteCount/planChargeDivisor)
}

// findNormalized is findStatement, but replaces inlined literals with parameters as shape says. The
// literals are valid until the next use of normalizer.
func (s *Session) findNormalized(
	text string, normalizer *parse.Normalizer, shape parse.Shape,
) (*statement, []parse.Literal, error) {
	if shape.HasParameters() {
		template, literals := normalizer.Rewrite(shape)
		if normalized, err := s.engine.findStatement(viewString(template)); err == nil {
			return normalized, literals, nil
		}
	}
	original, err := s.engine.findStatement(text)
	return original, nil, err
}

func (s *Session) findShape(text string) parse.Shape {
	if len(text) > maxCachedTextBytes/2 {
		return parse.Shape{}
	}
	key := s.normalizer.Scan(text)
	if key == nil {
		return parse.Shape{}
	}
	shape, ok := s.engine.statements.shapes.get(viewString(key))
	if !ok {
		if parsed, err := parse.ParseOne(text); err == nil {
			shape = s.normalizer.Analyze(parsed.Node)
			s.engine.statements.shapes.put(string(key), shape)
		}
	}
	return shape
}
