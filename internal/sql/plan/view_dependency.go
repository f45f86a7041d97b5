package plan

import (
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// NeedsPrimaryKey reports whether view reads a column that is grouped only through the primary key of the relation oid.
func NeedsPrimaryKey(environment Environment, view *schema.Table, oid schema.OID) bool {
	relation := environment.Catalog.GetTable(oid)
	if relation == nil || relation.Kind != schema.TableKind || !strings.Contains(view.Query, "GROUP BY") {
		return false
	}
	environment.User, environment.Source, environment.Statistics = schema.RootRoleOID, "", nil
	environment.IsStored = true
	compileView := func() error {
		query, err := parse.ParseOne(view.Query)
		if err == nil {
			_, err = Compile(&environment, query.Node, nil)
		}
		return err
	}
	if compileView() != nil {
		return false
	}
	keyless := schema.Clone(relation)
	keyless.Columns = append(keyless.Columns, schema.Column{ID: keyless.NextColumnID, Type: types.UUID, Hidden: true})
	keyless.Indexes = append(keyless.Indexes, *keyless.PrimaryIndex()) // The view's other tables may reference it.
	keyless.PrimaryIndex().Columns = []schema.IndexColumn{{Column: keyless.NextColumnID}}
	editor := environment.Catalog.Edit()
	editor.Put(keyless)
	environment.Catalog = editor.Catalog
	return pgerror.GetCode(compileView()) == pgerrcode.GroupingError
}
