package ddl

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterversion"
	"regionsql/internal/sql/schema"
)

// recordCatalogChange lets a decoder follow the catalog from one statement of the transaction to the next. It precedes
// the statement's writes of rows. Either all schema changes of a transaction are recorded, or none.
func (s *statement) recordCatalogChange() {
	txn, database := s.Context.Txn, s.resolver.Database
	isRecording := schema.HasCatalogRecords(txn)
	isDecoded := func(catalog *schema.Catalog) bool {
		return catalog.HasPublications(database) || catalog.RecordsAllOperations(database)
	}
	if !s.editor.HasChanges() || txn.GetClusterVersion() < clusterversion.Version6 ||
		!isRecording && !isDecoded(s.base) && !isDecoded(s.editor.Catalog) {
		return
	}
	if committed := s.CommittedCatalog; !isRecording && committed != nil {
		earlier := s.base.ListDifferences(committed)
		if len(earlier) > 0 && isDecoded(committed) {
			return // They preceded the activation of the version, or another transaction's first publication or slot.
		}
		pgerror.Raise(schema.RecordCatalogChange(txn, s.base, earlier))
	}
	changed := s.editor.ListChanged()
	if !isRecording && s.base.RecordsAllOperations(database) && !slices.Contains(changed, database) {
		changed = append(changed, database) // The committed catalog may have got that field only after this statement.
	}
	pgerror.Raise(schema.RecordCatalogChange(txn, s.editor.Catalog, changed))

	session := s.command.request.Context
	if session.RecordedTables == nil {
		session.RecordedTables = map[schema.OID]bool{}
	}
	s.Context.RecordedTables = session.RecordedTables
	for _, published := range s.base.FilterTables(s.base.HasOperationRecords) {
		session.RecordedTables[published.OID] = true
	}
}
