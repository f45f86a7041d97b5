package sql

import (
	"cmp"
	"slices"
	"strings"

	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/types"
)

// updatePlan sets p.plan for the session's catalog. It returns the values of p's literals, if it
// has any, or else parameters.
func (s *Session) updatePlan(p *prepared, parameters []types.Value) (_ []types.Value, err error) {
	if p.plan, err = s.executor.FindPlan(p.getQuery(), p.declaredTypes); p.literals == nil {
		return parameters, err
	}
	if err == nil {
		if kept := p.listKeptLiterals(); len(kept) > 0 {
			if err := s.keepLiterals(p, kept); err != nil {
				return nil, err
			}
			return s.updatePlan(p, nil)
		} else if s.convertLiterals(p) {
			return s.literalValues, nil
		}
	}
	// The statement as the client wrote it yields the exact error.
	original, err := s.engine.findStatement(p.text)
	if err != nil {
		return nil, err
	}
	p.statement, p.plan, p.literals, p.declaredTypes = original, nil, nil, nil
	return s.updatePlan(p, nil)
}

var relativeTimeWords = []string{"now", "today", "yesterday", "tomorrow"}

// listKeptLiterals returns the parameters of p.plan that cannot replace their literals. A forwarded statement has the
// transaction time of its home, which must therefore read 'now' itself.
func (p *prepared) listKeptLiterals() []int {
	kept := slices.Concat(p.plan.IndexParameters, p.plan.InexactParameters)
	for i, literal := range p.literals {
		if isTransactionTime(p.plan.ParameterTypes[i], literal.Text) {
			kept = append(kept, i)
		}
	}
	return kept
}

// isTransactionTime reports whether text, as a value of t, depends on the start of the transaction.
func isTransactionTime(t types.Type, text string) bool {
	return len(text) <= len("yesterday") && t.Base().Category() == types.DateTimeCategory &&
		slices.ContainsFunc(relativeTimeWords, func(word string) bool { return strings.EqualFold(text, word) })
}

// keepLiterals points p to the statement that has literals again in place of some parameters.
func (s *Session) keepLiterals(p *prepared, parameters []int) error {
	s.renormalizer.Scan(p.text)
	err := s.loadShape(p, &s.renormalizer, p.shape.KeepLiterals(parameters))
	p.literals = slices.Clone(p.literals)
	return err
}

// convertLiterals fills s.literalValues, and reports whether every literal is valid for its type.
func (s *Session) convertLiterals(p *prepared) bool {
	s.literalValues = s.literalValues[:0]
	env := cmp.Or(p.getQuery().LiteralEnv, &s.execution.Env)
	for i, literal := range p.literals {
		value, err := types.ParseText(env, p.plan.ParameterTypes[i].Base(), literal.Text)
		if err != nil {
			return false
		}
		s.literalValues = append(s.literalValues, value)
	}
	return true
}

// getQuery returns p, which has a statement, as the executor needs it.
func (p *prepared) getQuery() executor.Query {
	query := executor.Query{Statement: &p.statement.Statement, LatestPlan: p.plan, CompileArguments: p.compileArguments}
	if p.isDescribed {
		query.LiteralEnv = &p.literalEnv
	}
	return query
}
