package dml

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
)

// eventsOnDelete has what each ON DELETE action does to the children.
var eventsOnDelete = map[schema.Action]schema.Privileges{
	schema.Cascade: schema.Delete, schema.SetNull: schema.Update, schema.SetDefault: schema.Update,
}

// checkReplicaIdentity refuses an update or a deletion that the consumer of a publication could not apply.
func checkReplicaIdentity(catalog *schema.Catalog, target *schema.Table, event schema.Privileges) error {
	operation, verb, noun := schema.PublishesUpdate, "update", "updates"
	if event == schema.Delete {
		operation, verb, noun = schema.PublishesDelete, "delete from", "deletes"
	}
	for _, publication := range catalog.ListPublications(catalog.GetNamespace(target.Namespace).Database) {
		entry, isPublished := publication.FindEntry(target)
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
