package sql

import (
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
)

// runSetConstraints keeps the modes in the settings, like SET LOCAL, so that every rollback restores them.
func (s *Session) runSetConstraints(_ *step, node *pg_query.ConstraintsSetStmt) (completion, error) {
	modes := exec.ConstraintModes{}
	if len(node.Constraints) == 0 {
		modes[exec.AllConstraints] = node.Deferred
	} else if err := s.refreshCatalog(0); err != nil {
		return completion{}, err
	} else {
		maps.Copy(modes, s.settings.ConstraintModes)
	}
	for _, name := range node.Constraints {
		oids, err := s.resolveDeferrableKeys(name.GetRangeVar(), node.Deferred)
		if err != nil {
			return completion{}, err
		}
		for _, oid := range oids {
			modes[oid] = node.Deferred
		}
	}
	changed := *s.settings.Values
	changed.ConstraintModes = modes
	s.settings.Replace(&changed, s.settings.Committed)
	return newCompletion("SET CONSTRAINTS"), s.executor.RunDeferredWork(modes)
}

// resolveDeferrableKeys returns the foreign keys and constraint triggers called name in the first namespace that has any.
func (s *Session) resolveDeferrableKeys(name *pg_query.RangeVar, defers bool) (oids []schema.OID, err error) {
	resolver := s.txn.Schema.Resolver
	if name.Schemaname != "" {
		resolver.SearchPath = []string{name.Schemaname}
	}
	for _, namespace := range resolver.ListSearchedNamespaces() {
		for _, table := range s.getCatalog().FilterTables(func(t *schema.Table) bool {
			return t.Namespace == namespace.OID
		}) {
			index := slices.IndexFunc(table.ForeignKeys, func(key schema.ForeignKey) bool {
				return key.Name == name.Relname
			})
			isDeferrable := true
			if index >= 0 {
				oids, isDeferrable = append(oids, table.ForeignKeys[index].OID), table.ForeignKeys[index].Deferrable
			} else if trigger := table.FindConstraintTrigger(name.Relname); trigger != nil {
				oids, isDeferrable = append(oids, trigger.Constraint.OID), trigger.Constraint.Deferrable
			}
			if defers && !isDeferrable {
				return nil, pgerror.New(pgerrcode.WrongObjectType, `constraint "%s" is not deferrable`, name.Relname)
			}
		}
		if oids != nil {
			return oids, nil
		}
	}
	return nil, pgerror.New(pgerrcode.UndefinedObject, `constraint "%s" does not exist`, name.Relname)
}
