package ddl

import (
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterversion"
	"regionsql/internal/sql/schema"
)

// recordCatalogChange lets a decoder follow the catalog from one statement of the transaction to the next. It precedes
// the statement's writes of rows. Either all schema changes of a transaction are recorded, or none.
func (s *statement) recordCatalogChange() {
	txn, database := s.Context.Txn, s.resolver.Database
	isRecording := schema.HasCatalogRecords(txn)
	if !s.editor.HasChanges() || txn.GetClusterVersion() < clusterversion.Version6 ||
		!isRecording && !s.base.HasPublications(database) && !s.editor.HasPublications(database) {
		return
	}
	if committed := s.CommittedCatalog; !isRecording && committed != nil {
		earlier := s.base.ListDifferences(committed)
		if len(earlier) > 0 && committed.HasPublications(database) {
			return // They preceded the activation of the version, or another transaction's first publication.
		}
		pgerror.Raise(schema.RecordCatalogChange(txn, s.base, earlier))
	}
	pgerror.Raise(schema.RecordCatalogChange(txn, s.editor.Catalog, s.editor.ListChanged()))

	session := s.command.request.Context
	if session.RecordedTables == nil {
		session.RecordedTables = map[schema.OID]bool{}
	}
	s.Context.RecordedTables = session.RecordedTables
	for _, published := range s.base.FilterTables(s.base.IsPublished) {
		session.RecordedTables[published.OID] = true
	}
}
