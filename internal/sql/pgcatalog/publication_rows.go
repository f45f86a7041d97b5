package pgcatalog

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func init() {
	builtin.DefineSet("pg_get_publication_tables(text) table relid oid attrs int2vector qual pg_node_tree stable", listPublicationTables)
	defineInquiry("pg_get_replica_identity_index(regclass) regclass", func(s snapshot, arguments []types.Value) any {
		if table := s.Catalog.GetTable(getOID(arguments[0])); table != nil && table.FindIdentityIndex() != nil {
			return table.FindIdentityIndex().OID
		}
		return types.Null
	})
	defineInquiry("pg_relation_is_publishable(regclass) bool", func(s snapshot, arguments []types.Value) any {
		table := s.Catalog.GetTable(getOID(arguments[0]))
		return table != nil && table.IsPublishable()
	})
}

func getColumnList(entry schema.PublicationEntry) types.Value {
	return chooseValue(len(entry.Columns) == 0, types.Null, toVector(entry.Columns))
}

func listPublicationTables(c *builtin.Context, arguments []types.Value) (values []types.Value, _ error) {
	s := getSnapshot(c)
	publication := s.Catalog.FindPublication(s.Database, arguments[0].Text())
	if publication == nil {
		return nil, pgerror.New(pgerrcode.UndefinedObject, `publication "%s" does not exist`, arguments[0].Text())
	}
	for _, table := range s.listTables() {
		if entry, isPublished := publication.FindEntry(s.Catalog, table); isPublished {
			values = append(values, toValue(table.OID), getColumnList(entry), nullIfEmpty(entry.Filter))
		}
	}
	return values, nil
}

func addPublications(s *rowSet) {
	for _, p := range s.Catalog.ListPublications(s.Database) {
		s.add("oid", p.OID, "pubname", p.Name, "pubowner", p.Owner, "puballtables", p.HasAllTables, "pubviaroot", p.UsesPartitionRoot,
			"pubinsert", p.Operations&schema.PublishesInsert != 0, "pubupdate", p.Operations&schema.PublishesUpdate != 0,
			"pubdelete", p.Operations&schema.PublishesDelete != 0, "pubtruncate", p.Operations&schema.PublishesTruncate != 0)
	}
}

func addPublishedNamespaces(s *rowSet) {
	for _, publication := range s.Catalog.ListPublications(s.Database) {
		for _, member := range publication.Namespaces {
			s.add("oid", member.OID, "pnpubid", publication.OID, "pnnspid", member.Namespace)
		}
	}
}

func addPublicationEntries(s *rowSet) {
	for _, table := range s.listTables() {
		for _, entry := range table.Publications {
			s.add("oid", entry.OID, "prpubid", entry.Publication, "prrelid", table.OID, "prqual", nullIfEmpty(entry.Filter),
				"prattrs", getColumnList(entry))
		}
	}
}

func addPublicationTables(s *rowSet) {
	for _, publication := range s.Catalog.ListPublications(s.Database) {
		for _, table := range s.listTables() {
			entry, isPublished := publication.FindEntry(s.Catalog, table)
			if !isPublished {
				continue
			}
			names := mapSlice(listVisibleColumns(table), func(column schema.Column) string { return column.Name })
			if len(entry.Columns) > 0 {
				names = mapSlice(table.GetOrdinals(entry.Columns), func(ordinal int) string { return table.Columns[ordinal].Name })
			}
			added := s.add("pubname", publication.Name, "schemaname", s.getNamespaceName(table), "tablename", table.Name, "attnames", names)
			if entry.Filter != "" {
				added.set("rowfilter", s.formatExpression(entry.Filter, false))
			}
		}
	}
}

// addSubscriptions shows a connection string, which may have a password, only to superusers.
func addSubscriptions(s *rowSet) {
	for _, subscription := range s.Catalog.ListSubscriptions() {
		s.add("oid", subscription.OID, "subdbid", subscription.Database, "subname", subscription.Name, "subowner", subscription.Owner,
			"subenabled", subscription.IsEnabled, "subtwophasestate", byte('d'), "subdisableonerr", true, "subsynccommit", "off",
			"subconninfo", nullIfEmpty(chooseValue(s.Catalog.IsSuperuser(s.User), subscription.ConnectionString, "")),
			"subslotname", nullIfEmpty(subscription.SlotName), "subpublications", subscription.Publications,
			"subskiplsn", types.NewLSN(subscription.SkippedCommit))
	}
}

func addReplicationDescriptions(s *rowSet) {
	for _, publication := range s.Catalog.ListPublications(s.Database) {
		s.addDescription("pg_publication", publication.OID, publication.Comment)
	}
	for _, subscription := range s.Catalog.ListSubscriptions() {
		s.addDescription("pg_subscription", subscription.OID, chooseValue(subscription.Database == s.Database, subscription.Comment, ""))
	}
}
