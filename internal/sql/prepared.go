package sql

import (
	"cmp"
	"errors"
	"hash/maphash"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/logical"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// Limits on the prepared statements of one session.
const (
	maxPreparedStatements = 10_000
	maxPreparedBytes      = 512 << 20
	// treeBytesPerToken is the approximate memory of a syntax tree with its plan.
	treeBytesPerToken = 400
	// uncheckedStatementCount lets a driver prepare an operator's statements on a node that is out of memory.
	uncheckedStatementCount = 4
)

// prepared is a statement in one session.
type prepared struct {
	// name is the key in Session.statements.
	name string
	// text is as the client wrote it, and prefix is the part of the query string before it.
	text, prefix string
	// statement is nil for an empty query. If literals is not nil, it has a parameter for each.
	statement *statement
	literals  []parse.Literal
	shape     parse.Shape
	// declaredTypes are the parameter types with which plans are compiled.
	declaredTypes []types.Type
	// plan is the latest plan, or nil.
	plan *executor.Plan
	// byteCount is the statement's part of Session.preparedBytes.
	byteCount int

	// isDescribed is set once the client may rely on the following fields.
	isDescribed    bool
	parameterTypes []types.Type
	columns        []exec.Column
	returnsRows    bool
	// descriptionCount is the number of Describe messages for the statement and its portals.
	descriptionCount int
	// literalEnv gives the literals their values: see executor.Query.
	literalEnv types.Env
	// formats are the result formats of the latest Bind. They are immutable.
	formats Formats
	// compileArguments is that of executor.Query while an EXECUTE runs.
	compileArguments func() (*plan.Scope, []exec.Expr, error)
}

// Description answers a Describe message.
type Description struct {
	ParameterOIDs []uint32
	ReturnsRows   bool
	Columns       []exec.Column
	Formats       Formats
}

var literalTypes = [...]types.Type{
	parse.UnknownLiteral: types.Unknown, parse.Int4Literal: types.Int4, parse.Int8Literal: types.Int8,
	parse.NumericLiteral: types.Numeric,
}

// loadNormalized points p, which has no parameters of its own, to the statement p.text.
func (s *Session) loadNormalized(p *prepared) error {
	if err := types.ValidateText(p.text); err != nil {
		return err
	}
	return s.loadShape(p, &s.normalizer, s.findShape(p.text))
}

// loadShape replaces the literals of p.text, which normalizer has scanned, as shape says.
func (s *Session) loadShape(p *prepared, normalizer *parse.Normalizer, shape parse.Shape) error {
	statement, literals, err := s.findNormalized(p.text, normalizer, shape)
	if err != nil {
		return err
	}
	p.statement, p.literals, p.shape = statement, literals, shape
	p.plan, p.declaredTypes = nil, p.declaredTypes[:0]
	for _, literal := range literals {
		p.declaredTypes = append(p.declaredTypes, literalTypes[literal.Kind])
	}
	return nil
}

// shiftPosition makes the position of err, within a statement, relative to its query string.
func shiftPosition(err error, prefix string) error {
	if err == nil || prefix == "" {
		return err
	}
	if original, ok := errors.AsType[*pgerror.Error](err); ok && original.Position > 0 {
		shifted := *original
		shifted.Position += utf8.RuneCountInString(prefix)
		return &shifted
	}
	return err
}

// RunQuery runs the statements of a Query message, as one transaction unless they say otherwise.
func (s *Session) RunQuery(source string) error {
	s.CloseStatement("")
	s.ClosePortal("")
	if err := parse.CheckLength(source); err != nil {
		return err
	}
	if s.replication.acceptsCommands {
		if s.replication.endSnapshotExport(); logical.IsCommand(source) {
			return s.runReplicationCommand(source)
		}
	}
	text, start, rest := parse.CutStatement(source)
	if next, _, _ := parse.CutStatement(rest); next != "" {
		if err := s.checkSyntax(source); err != nil {
			return err
		}
	}
	p := &s.simpleStatement
	defer func() { *p = prepared{declaredTypes: p.declaredTypes[:0]} }()
	for isLast := false; !isLast; {
		*p = prepared{text: text, prefix: source[:start], declaredTypes: p.declaredTypes[:0]}
		if text != "" {
			if err := s.loadNormalized(p); err != nil {
				return shiftPosition(err, p.prefix)
			}
		}
		laterText, restOffset := rest, len(source)-len(rest)
		text, start, rest = parse.CutStatement(rest)
		start, isLast = start+restOffset, text == ""
		if err := s.runStep(&step{prepared: p, describesRows: true, laterText: laterText, isLast: isLast}); err != nil {
			return shiftPosition(err, p.prefix)
		}
	}
	return nil
}

// checkSyntax parses the statements of source, so that none runs if one is invalid.
func (s *Session) checkSyntax(source string) error {
	for rest := source; ; {
		text, start, remainder := parse.CutStatement(rest)
		if text == "" {
			return nil
		}
		if err := s.loadNormalized(&prepared{text: text}); err != nil {
			return shiftPosition(err, source[:len(source)-len(rest)+start])
		}
		rest = remainder
	}
}

// Prepare handles a Parse message. A parameter's OID is 0 if its type is to be inferred.
func (s *Session) Prepare(name, source string, parameterOIDs []uint32) error {
	if err := parse.CheckLength(source); err != nil {
		return err
	}
	text, start, rest := parse.CutStatement(source)
	if next, _, _ := parse.CutStatement(rest); next != "" {
		return pgerror.New(pgerrcode.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	if name == "" {
		s.CloseStatement(name)
	}
	p := &prepared{text: text, prefix: source[:start], declaredTypes: make([]types.Type, len(parameterOIDs))}
	for i, oid := range parameterOIDs {
		if _, exists := s.getCatalog().GetType(oid); !exists && oid >= schema.FirstUserOID {
			if err := s.refreshCatalog(0); err != nil {
				return err
			}
		}
		var exists bool
		p.declaredTypes[i], exists = s.getCatalog().GetType(cmp.Or(oid, types.Unknown.OID))
		if !exists {
			return pgerror.Unsupported("the type with OID %d of parameter $%d", oid, i+1)
		}
	}
	var err error
	if text != "" && len(parameterOIDs) > 0 {
		p.statement, err = s.engine.findStatement(text)
	} else if text != "" {
		err = s.loadNormalized(p)
		p.literals = slices.Clone(p.literals)
	}
	if err == nil {
		err = s.markActive(p.getReportedText())
		defer s.stopTimer()
	}
	if err == nil {
		err = s.addPrepared(name, p)
	}
	return shiftPosition(err, p.prefix)
}

// prefetchForExecution loads what an execution of p uses besides its operators, one step behind the objects of Bind.
func (p *prepared) prefetchForExecution() {
	if p.plan != nil {
		p.plan.Prefetch()
		prefetch.Object(p.statement.statistics)
		prefetch.Object(p.statement.Node)
	}
}

// getReportedText returns the text that other sessions may see.
func (p *prepared) getReportedText() string {
	if p.statement != nil && p.statement.mayContainPassword {
		return getFingerprint(p.text)
	}
	return p.text
}

// addPrepared describes p and stores it under name.
func (s *Session) addPrepared(name string, p *prepared) error {
	if s.statements[name] != nil {
		return pgerror.New(pgerrcode.DuplicatePreparedStatement, `prepared statement "%s" already exists`, name)
	}
	p.byteCount = len(name) + len(p.prefix) + len(p.text)
	if p.statement != nil {
		p.byteCount += p.statement.tokenCount * treeBytesPerToken
	}
	if len(s.statements) >= maxPreparedStatements || s.preparedBytes+p.byteCount > maxPreparedBytes {
		return pgerror.New(pgerrcode.ProgramLimitExceeded,
			"a session may keep at most %d prepared statements, of %d bytes in total",
			maxPreparedStatements, maxPreparedBytes)
	}
	// The text does not bound the plan, which may expand views and wide tables.
	if name != "" && len(s.statements) >= uncheckedStatementCount {
		if err := memory.Check(); err != nil {
			return err
		}
	}
	if err := s.checkUsable(p); err != nil {
		return err
	}
	p.parameterTypes = p.declaredTypes
	if err := s.resolveTypes(p); err != nil {
		return err
	}
	s.replay.recordStatementChange(name, nil)
	p.name, s.statements[name] = name, p
	s.preparedBytes += p.byteCount
	return nil
}

// resolveTypes infers the parameter types of p, and its result columns if it has a plan.
func (s *Session) resolveTypes(p *prepared) error {
	if p.statement != nil && p.statement.utility == nil {
		return s.describePlanned(p)
	} else if p.statement == nil || findParameterizedQuery(p.statement.Node) == nil {
		return nil
	}
	query, err := prepareParameterizedQuery(p)
	if err == nil {
		err = s.describePlanned(query)
		p.parameterTypes = query.parameterTypes
	}
	return err
}

// findParameterizedQuery returns the query within a utility statement that may have parameters, or nil.
func findParameterizedQuery(utility *pg_query.Node) *pg_query.Node {
	if create := parse.AsCreateTableAs(utility); create.GetObjtype() == pg_query.ObjectType_OBJECT_TABLE && create.Query.GetSelectStmt() != nil {
		return create.Query
	}
	return utility.GetDeclareCursorStmt().GetQuery()
}

// prepareParameterizedQuery returns that query of outer, with outer's parameters.
func prepareParameterizedQuery(outer *prepared) (*prepared, error) {
	p, err := prepareInner(outer, findParameterizedQuery(outer.statement.Node))
	if err == nil {
		p.declaredTypes = outer.parameterTypes
	}
	return p, err
}

// refreshCatalogFor reads the schema with the staleness that p allows.
func (s *Session) refreshCatalogFor(p *prepared) error {
	if p.statement == nil {
		return nil
	}
	return s.refreshCatalog(s.executor.GetStaleness(&p.statement.Statement, p.getQuery().PredictEffects()))
}

func (s *Session) describePlanned(p *prepared) error {
	if err := s.refreshCatalogFor(p); err != nil {
		return err
	}
	if _, err := s.updatePlan(p, nil); err != nil {
		return err
	}
	p.isDescribed, p.columns, p.returnsRows, p.parameterTypes = true, p.plan.Columns, p.plan.ReturnsRows, nil
	p.literalEnv = s.execution.Env
	if s.txn.GetPhase() == sqltxn.Idle {
		p.literalEnv.TransactionTime = time.Time{} // The transaction of a Parse message begins with its Execute.
	}
	if p.literals == nil {
		// The client encodes its values for these types, so later plans must keep them.
		p.parameterTypes, p.declaredTypes = p.plan.ParameterTypes, p.plan.ParameterTypes
	}
	return nil
}

// checkResultType fails if a schema change has invalidated the description that the client holds.
func (p *prepared) checkResultType() error {
	isSameList := len(p.columns) > 0 && len(p.columns) == len(p.plan.Columns) && &p.columns[0] == &p.plan.Columns[0]
	if !p.isDescribed || isSameList || slices.EqualFunc(p.columns, p.plan.Columns, func(a, b exec.Column) bool {
		return a.Name == b.Name && a.Type.IsExactly(b.Type)
	}) {
		return nil
	}
	return ErrResultTypeChanged
}

// ErrResultTypeChanged makes drivers prepare the statement again.
var ErrResultTypeChanged = pgerror.New(pgerrcode.FeatureNotSupported, "cached plan must not change result type")

// recentStatements caches entries of Session.statements by the hash of their names. It lies within the Session, so a hit
// avoids the five dependent cache misses of the map.
type recentStatements [32]recentStatement

type recentStatement struct {
	name     string
	prepared *prepared
}

var statementNameSeed = maphash.MakeSeed()

func (r *recentStatements) findSlot(name string) *recentStatement {
	slot := &r[maphash.String(statementNameSeed, name)%uint64(len(r))]
	prefetch.Object(slot.prepared)
	return slot
}

func (s *Session) findPrepared(name string) (*prepared, error) {
	slot := s.recent.findSlot(name)
	if slot.prepared != nil && slot.name == name {
		return slot.prepared, nil
	}
	if p := s.statements[name]; p != nil {
		slot.name, slot.prepared = p.name, p
		return p, nil
	}
	return nil, pgerror.New(pgerrcode.InvalidSQLStatementName, `prepared statement "%s" does not exist`, name)
}

func (s *Session) describeResult(p *prepared) (description Description, err error) {
	if p.statement != nil && p.statement.utility != nil && p.statement.utility.describe != nil {
		return p.statement.utility.describe(s)
	}
	return Description{ReturnsRows: p.returnsRows, Columns: p.columns}, nil
}

// DescribeStatement returns the parameters and result columns of the prepared statement name.
func (s *Session) DescribeStatement(name string) (Description, error) {
	p, err := s.findPrepared(name)
	if err != nil {
		return Description{}, err
	}
	p.descriptionCount++
	description, err := s.describeResult(p)
	for _, parameterType := range p.parameterTypes {
		description.ParameterOIDs = append(description.ParameterOIDs, parameterType.GetCatalogOID())
	}
	return description, err
}

// CloseStatement drops the prepared statement name, if it exists.
func (s *Session) CloseStatement(name string) {
	if p := s.statements[name]; p != nil {
		s.replay.recordStatementChange(name, p)
		s.preparedBytes -= p.byteCount
		delete(s.statements, name)
		*s.recent.findSlot(name) = recentStatement{}
	}
}
