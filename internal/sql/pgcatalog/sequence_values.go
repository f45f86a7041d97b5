package pgcatalog

import (
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func init() {
	Register("regionsql.sequence_values", "sequence_id oid, last_value int8", listSequenceValues)
}

// listSequenceValues returns the last reserved value of each used sequence that the user may read.
func listSequenceValues(c *exec.Context) (rows [][]types.Value, err error) {
	s := getSnapshot(&c.Context)
	for _, relation := range s.Catalog.ListTables(s.Database) {
		if relation.Sequence == nil || !s.Catalog.HasPrivilege(s.User, relation, schema.Select|schema.Usage) {
			continue
		}
		position, err := c.Host.ReadSequence(relation)
		if err != nil {
			return nil, err
		}
		if position.IsCalled {
			lastValue := position.ClampLastValue(relation.Sequence)
			rows = append(rows, []types.Value{types.NewInt(int64(relation.OID)), types.NewInt(lastValue)})
		}
	}
	return rows, nil
}
