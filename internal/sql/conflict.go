package sql

import (
	"errors"
	"fmt"

	"regionsql/internal/kv"
	"regionsql/internal/sql/table"
)

// describeConflict adds the table and the key to an error that a contended row caused, if the role may read them.
func (s *Session) describeConflict(err error) error {
	conflict, isConflict := errors.AsType[*kv.ConflictError](err)
	if !isConflict || s.catalog == nil {
		return err
	}
	index := table.NewIndexDirectory(s.catalog, s.execution.Regions).FindIndex(conflict.Span.Start)
	if index == nil || !s.catalog.CanReadRows(s.settings.GetUser(), index.Layout.Table) {
		return conflict.Err
	}
	relation, described := index.Layout.Table, *conflict.Err
	described.Schema, described.Table = s.catalog.GetNamespace(relation.Namespace).Name, relation.Name
	object := fmt.Sprintf(`table "%s"`, relation.Name)
	if !index.IsPrimary() {
		object = fmt.Sprintf(`index "%s" of %s`, index.Name, object)
	}
	key := index.FormatKeyValues(&s.execution.Env, conflict.Span.Start[kv.IndexPrefixLength:])
	switch {
	case conflict.Span.IsPoint():
		described.Detail = fmt.Sprintf("The conflict is on key (%s) in %s.", key, object)
	case key == "":
		described.Detail = fmt.Sprintf("The conflict is on a scan of %s.", object)
	default:
		described.Detail = fmt.Sprintf("The conflict is on a scan from key (%s) in %s.", key, object)
	}
	return &described
}
