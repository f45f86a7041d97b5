package pgcatalog

import (
	"regexp"
	"strings"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func definePartitionFunctions() {
	defineInquiry("pg_get_partkeydef(oid) text", func(s snapshot, arguments []types.Value) any {
		table := s.Catalog.GetTable(getOID(arguments[0]))
		if table == nil || table.PartitionKey == nil {
			return ""
		}
		keys := mapSlice(table.PartitionKey.Expressions, func(text string) string {
			isPlain := findKeyColumn(table, text) != 0 || callOutline.MatchString(getOutline(text))
			return chooseValue(isPlain, s.formatExpression(text, true), "("+s.formatExpression(text, false)+")")
		})
		return chooseValue(table.PartitionKey.IsRange, "RANGE (", "LIST (") + strings.Join(keys, ", ") + ")"
	})
	defineInquiry("pg_get_partition_constraintdef(oid) text", func(s snapshot, arguments []types.Value) any {
		if table := s.Catalog.GetTable(getOID(arguments[0])); table != nil && table.PartitionBound != nil {
			return s.formatExpression(table.FindPartitionCheck().Expression, false)
		}
		return ""
	})
	builtin.DefineSet("pg_partition_ancestors(regclass) table relid regclass",
		func(c *builtin.Context, arguments []types.Value) (oids []types.Value, _ error) {
			catalog := getSnapshot(c).Catalog
			for table, index := catalog.GetIndex(getOID(arguments[0])); index != nil && (table.PartitionKey != nil || index.Inherited != 0); {
				oids = append(oids, toValue(index.OID))
				table, index = catalog.GetIndex(index.Inherited)
			}
			for table := catalog.GetTable(getOID(arguments[0])); table != nil && (table.PartitionKey != nil || table.PartitionBound != nil); {
				if oids = append(oids, toValue(table.OID)); table.PartitionBound == nil {
					break
				}
				table = catalog.GetTable(table.PartitionBound.Parent)
			}
			return oids, nil
		})
}

// findKeyColumn returns the column that the expression text of a partition key is, or 0.
func findKeyColumn(table *schema.Table, text string) kvrow.ColumnID {
	for _, column := range listVisibleColumns(table) {
		if types.QuoteIdentifier(column.Name) == text {
			return column.ID
		}
	}
	return 0
}

// The start of each pg_class.relpartbound, which pg_get_expr returns as it is.
const boundPrefix, defaultBound = "FOR VALUES ", "DEFAULT"

var leadingLiteral = regexp.MustCompile(`^E?` + stringPattern)

func formatBound(bound *schema.PartitionBound) string {
	formatValues := func(values []string) string {
		return "(" + strings.Join(mapSlice(values, func(value string) string {
			return chooseValue(leadingLiteral.MatchString(value), respellTokens(leadingLiteral.FindString(value)), value)
		}), ", ") + ")"
	}
	switch {
	case bound.IsDefault:
		return defaultBound
	case bound.From != nil:
		return boundPrefix + "FROM " + formatValues(bound.From) + " TO " + formatValues(bound.To)
	}
	return boundPrefix + "IN " + formatValues(bound.Values)
}

// setPartitioning completes the row of table in pg_class.
func setPartitioning(class row, table *schema.Table) {
	if key := table.PartitionKey; key != nil {
		class.set("relkind", "p", "relam", 0, "relhassubclass", len(key.Partitions) > 0)
	}
	if table.PartitionBound != nil {
		class.set("relispartition", true, "relpartbound", formatBound(table.PartitionBound), "relchecks", len(table.Checks)-1)
	}
}

func addInheritance(s *rowSet) {
	for _, table := range s.listTables() {
		if table.PartitionBound == nil {
			continue
		}
		s.add("inhrelid", table.OID, "inhparent", table.PartitionBound.Parent, "inhseqno", 1)
		for _, index := range table.Indexes {
			if index.Inherited != 0 {
				s.add("inhrelid", index.OID, "inhparent", index.Inherited, "inhseqno", 1)
			}
		}
	}
}

func addPartitionedTables(s *rowSet) {
	for _, table := range s.listTables() {
		key := table.PartitionKey
		if key == nil {
			continue
		}
		added := s.add("partrelid", table.OID, "partstrat", chooseValue(key.IsRange, "r", "l"), "partnatts", len(key.Expressions),
			"partattrs", toVector(mapSlice(key.Expressions, func(text string) kvrow.ColumnID { return findKeyColumn(table, text) })))
		for _, partition := range s.Catalog.ListPartitions(table) {
			if partition.PartitionBound.IsDefault {
				added.set("partdefid", partition.OID)
			}
		}
	}
}

// setInheritance completes the row of c in pg_constraint.
func (s snapshot) setInheritance(added row, c constraint) {
	parent := c.Inherited
	if c.foreignKey == nil && c.index != nil && c.index.Inherited != 0 {
		_, model := s.Catalog.GetIndex(c.index.Inherited)
		parent = model.ConstraintOID
	}
	if parent != 0 {
		added.set("conislocal", false, "coninhcount", 1, "conparentid", chooseValue(c.kind == checkConstraint, 0, parent))
	}
}
