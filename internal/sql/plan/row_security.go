package plan

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// IsDeniedByRowSecurity applies schema.Catalog.IsDeniedByRowSecurity to the user, or to the owner of the view of s.
func (s *Scope) IsDeniedByRowSecurity(relation *schema.Table) bool {
	if s.view != nil {
		return s.Environment.Catalog.IsDeniedByRowSecurity(s.view.Owner, relation)
	}
	return s.Environment.Catalog.IsDeniedByRowSecurity(s.environment.User, relation)
}

// requireRowSecurityOn makes each execution fail under row_security = off, by which pg_dump avoids an incomplete dump.
func (s *Scope) requireRowSecurityOn(relation *schema.Table) {
	check := &builtin.Function{Name: "row_security", Result: types.Bool, Volatility: builtin.Stable,
		Eval: func(c *builtin.Context, _ []types.Value) (types.Value, error) {
			setting, err := c.Session.GetSetting("row_security")
			if setting == "off" {
				err = pgerror.New(pgerrcode.InsufficientPrivilege,
					`query would be affected by row-level security policy for table "%s"`, relation.Name)
			}
			return types.True, err
		}}
	s.statement.EagerConstants = append(s.statement.EagerConstants, s.newCall(check))
}

// deniedSource replaces table by an empty one, so that no expression ever sees one of its rows.
type deniedSource struct {
	fixedSource
	table *tableSource
}

func (s *Scope) newDeniedSource(source *tableSource) source {
	s.requireRowSecurityOn(source.layout.Table)
	return deniedSource{fixedSource{&exec.VirtualScan{
		Name: source.layout.Table.Name, Slots: source.slots, Local: s.allocateLocal(),
		ListRows: func(*exec.Context) ([][]types.Value, error) { return nil, nil },
	}, 1}, source}
}

// NewDeniedValue returns an expression of type t that rejects a new row of relation.
func (s *Scope) NewDeniedValue(relation *schema.Table, t types.Type) exec.Expr {
	return s.newCall(&builtin.Function{Name: "row_security", Result: t, Volatility: builtin.Volatile,
		Eval: func(*builtin.Context, []types.Value) (types.Value, error) {
			return types.Null, pgerror.New(pgerrcode.InsufficientPrivilege,
				`new row violates row-level security policy for table "%s"`, relation.Name)
		}})
}
