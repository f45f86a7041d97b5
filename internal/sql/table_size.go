package sql

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/sql/types"
)

func init() {
	isSecondary := func(index *table.Index) bool { return !index.IsPrimary() }
	builtin.Define("pg_relation_size pg_table_size(regclass) int8 volatile", newSizeFunction((*table.Index).IsPrimary))
	builtin.Define("pg_indexes_size(regclass) int8 volatile", newSizeFunction(isSecondary))
	builtin.Define("pg_total_relation_size(regclass) int8 volatile", newSizeFunction(includeEveryIndex))
	builtin.Define("pg_database_size(name) int8 volatile", estimateDatabaseSize)
	builtin.Define("pg_database_size(oid) int8 volatile", estimateDatabaseSize)
}

func includeEveryIndex(*table.Index) bool { return true }

// newSizeFunction returns the size of an index, or of those indexes of a table that isIncluded accepts.
func newSizeFunction(isIncluded func(*table.Index) bool) builtin.EvalFunc {
	return func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		s, err := getSession(c)
		if err != nil {
			return types.Null, err
		}
		oid := schema.OID(arguments[0].Int())
		if relation := s.getCatalog().GetTable(oid); relation != nil {
			return s.estimateSize(isIncluded, relation)
		}
		if relation, _ := s.getCatalog().GetIndex(oid); relation != nil {
			return s.estimateSize(func(index *table.Index) bool { return index.OID == oid }, relation)
		}
		return types.Null, nil
	}
}

func estimateDatabaseSize(c *builtin.Context, arguments []types.Value) (types.Value, error) {
	s, err := getSession(c)
	if err != nil {
		return types.Null, err
	}
	database := s.getCatalog().FindDatabase(arguments[0].Text())
	if arguments[0].Kind() == types.IntKind {
		database = s.getCatalog().GetDatabase(schema.OID(arguments[0].Int()))
	} else if database == nil {
		return types.Null, pgerror.New(pgerrcode.InvalidCatalogName, `database "%s" does not exist`,
			arguments[0].Text())
	}
	if database == nil {
		return types.Null, nil
	}
	if err := s.getCatalog().CheckPrivilege(s.settings.GetUser(), database, schema.Connect); err != nil {
		return types.Null, err
	}
	return s.estimateSize(includeEveryIndex, s.getCatalog().ListTables(database.OID)...)
}

func (s *Session) estimateSize(isIncluded func(*table.Index) bool, relations ...*schema.Table) (types.Value, error) {
	var spans []kvkey.Span
	for _, relation := range relations {
		for _, index := range table.NewLayout(relation, s.execution.Regions).Indexes {
			if isIncluded(index) {
				spans = append(spans, index.ListSpans()...)
			}
		}
	}
	var total int64
	// One sample of many indexes could miss a large one altogether.
	for batch := range slices.Chunk(spans, len(s.execution.Regions)) {
		byteCount, err := tablestats.EstimateBytes(batch, func(scans []kv.Scan) error {
			return s.execution.Txn.Scan(s.execution.Ctx, scans, kv.ReadOptions{
				Columns: kvrow.AllColumns, IsUntracked: true,
			})
		})
		if err != nil {
			return types.Null, err
		}
		total += byteCount
	}
	return types.NewInt(total), nil
}
