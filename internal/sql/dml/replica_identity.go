package dml

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// eventsOnDelete has what each ON DELETE action does to the children.
var eventsOnDelete = map[schema.Action]schema.Privileges{
	schema.Cascade: schema.Delete, schema.SetNull: schema.Update, schema.SetDefault: schema.Update,
}

func (w *writer) compilePublications(catalog *schema.Catalog) {
	w.hasOperationRecords = catalog.HasOperationRecords(w.table)
	if w.isPublished = catalog.IsPublished(w.table); w.isPublished {
		w.identityErrors.update = checkReplicaIdentity(catalog, w.table, schema.Update)
		w.identityErrors.deletion = checkReplicaIdentity(catalog, w.table, schema.Delete)
	}
}

// checkRowIdentity covers every way in which a row can change. A statement that names the table has failed before.
func (w *writer) checkRowIdentity(change *rowChange) error {
	err := w.identityErrors.update
	if change.oldRow == nil {
		return nil
	} else if change.newRow == nil {
		err = w.identityErrors.deletion
	}
	if shared, hasCode := err.(*pgerror.Error); hasCode {
		return new(*shared)
	}
	return err
}

// checkStatementIdentity is checkReplicaIdentity for a table that the statement of scope may change.
func checkStatementIdentity(scope *plan.Scope, target *schema.Table, event schema.Privileges) error {
	if scope.Environment.SkipsExecutionChecks {
		return nil
	}
	return checkReplicaIdentity(scope.Environment.Catalog, target, event)
}

// checkReplicaIdentity refuses an update or a deletion that the consumer of a publication could not apply.
func checkReplicaIdentity(catalog *schema.Catalog, target *schema.Table, event schema.Privileges) error {
	operation, verb, noun := schema.PublishesUpdate, "update", "updates"
	if event == schema.Delete {
		operation, verb, noun = schema.PublishesDelete, "delete from", "deletes"
	}
	for _, publication := range catalog.ListPublications(catalog.GetNamespace(target.Namespace).Database) {
		entry, isPublished := publication.FindEntry(catalog, target)
		if !isPublished || entry.Operations&operation == 0 {
			continue
		}
		identity := listIdentityColumns(target)
		if detail, err := findEntryMismatch(target, entry, identity); err != nil {
			return err
		} else if detail != "" {
			return &pgerror.Error{Code: pgerrcode.InvalidColumnReference, Message: "cannot " + verb + ` table "` + target.Name + `"`, Detail: detail}
		}
		if identity == nil && target.ReplicaIdentity != schema.FullIdentity {
			err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
				`cannot %s table "%s" because it does not have a replica identity and publishes %s`, verb, target.Name, noun)
			err.Hint = "Set REPLICA IDENTITY using ALTER TABLE."
			return err
		}
	}
	return nil
}

func listIdentityColumns(target *schema.Table) []kvrow.ColumnID {
	if index := target.FindIdentityIndex(); index != nil {
		return index.ListColumnIDs()
	}
	return nil
}

// findEntryMismatch returns "" if the row filter and the column list of entry suit the identity.
func findEntryMismatch(target *schema.Table, entry schema.PublicationEntry, identity []kvrow.ColumnID) (detail string, _ error) {
	isFull := target.ReplicaIdentity == schema.FullIdentity
	if entry.Filter != "" && !isFull {
		names, err := parse.ListColumnNames(entry.Filter)
		if err != nil {
			return "", err
		}
		for _, name := range names {
			if ordinal := target.FindColumn(name); ordinal >= 0 && !slices.Contains(identity, target.Columns[ordinal].ID) {
				return "Column used in the publication WHERE expression is not part of the replica identity.", nil
			}
		}
	}
	isOmitted := func(id kvrow.ColumnID) bool { return !slices.Contains(entry.Columns, id) }
	if len(entry.Columns) > 0 && (isFull || slices.ContainsFunc(identity, isOmitted)) {
		return "Column list used by the publication does not cover the replica identity.", nil
	}
	return "", nil
}
