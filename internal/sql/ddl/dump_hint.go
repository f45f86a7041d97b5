package ddl

import (
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

// This file reads the hints of schema/dump_hint.go when a dump is restored.

// getSourceFrom returns the text of the query string from a node's location on.
func (s *statement) getSourceFrom(location int32) string {
	if location < 0 || int(location) > len(s.Environment.Source) {
		return ""
	}
	return s.Environment.Source[location:]
}

// isAbsentDefault reports whether node, the default of a column, is only for PostgreSQL.
func (s *statement) isAbsentDefault(node *pg_query.Node) bool {
	literal := node.GetAConst()
	return literal.GetSval() != nil && strings.HasPrefix(s.getSourceFrom(literal.Location), schema.FormatAbsentDefaultHint(literal.GetSval().Sval))
}

// readLocalityHint returns the storage parameters that the options of ALTER COLUMN ... SET carry.
func (s *statement) readLocalityHint(columnOptions []*pg_query.Node) (tableOptions []*pg_query.Node) {
	text := s.getSourceFrom(columnOptions[0].GetDefElem().Location)
	for _, parameter := range pgerror.Must(schema.ParseLocalityHint(text)) {
		if parameter.Name == "colocate_with" {
			// A dump of selected tables may lack the other table.
			isMissing := s.skipOn(true, undefinedCodes, func() {
				s.resolveRelation(parseRelationName(parameter.Value), schema.TableKind)
			})
			if isMissing {
				continue
			}
		}
		option := pg_query.MakeSimpleDefElemNode(parameter.Name, pg_query.MakeStrNode(parameter.Value), 0)
		tableOptions = append(tableOptions, option)
	}
	return tableOptions
}
