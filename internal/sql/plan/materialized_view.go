package plan

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// CompileMaterializedQuery compiles the query of a materialized view, with the privileges of its owner.
func CompileMaterializedQuery(environment *Environment, view *schema.Table) (*exec.Statement, error) {
	return catchError(func() *exec.Statement {
		scope := NewScope(environment)
		q := scope.bindViewQuery(view.Query, view.OID, view)
		q.columns = q.columns[:len(view.Columns)-1] // The last one is the hidden key.
		scope.compileSelect(q)
		pgerror.Raise(CheckPrivileges(environment.Catalog, view.Owner, scope.statement))
		return scope.statement
	})
}

// CheckPrivileges returns 42501 unless user may run statement, which no other goroutine may have yet. The calls that it
// does not authorize are checked when they run.
func CheckPrivileges(catalog *schema.Catalog, user schema.OID, statement *exec.Statement) error {
	for _, access := range statement.Accesses {
		role := user
		if access.View != nil {
			role = access.View.Owner
		}
		if err := catalog.CheckPrivilege(role, access.Table, schema.ParsePrivilege(access.Privilege)); err != nil {
			return err
		}
	}
	for _, call := range statement.NamedCalls {
		if err := catalog.CheckPrivilege(user, call.Routine, schema.Execute); err != nil {
			return err
		}
		call.Function.IsAuthorized = true
	}
	return nil
}

// rejectUnpopulated makes each execution fail. The statement still compiles, as the query of another view must.
func (s *Scope) rejectUnpopulated(view *schema.Table) {
	err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, `materialized view "%s" has not been populated`, view.Name)
	err.Hint = "Use the REFRESH MATERIALIZED VIEW command."
	check := &builtin.Function{Name: "populated", Result: types.Bool, Volatility: builtin.Stable,
		Eval: func(*builtin.Context, []types.Value) (types.Value, error) { return types.Null, err }}
	s.statement.EagerConstants = append(s.statement.EagerConstants, s.newCall(check))
}
