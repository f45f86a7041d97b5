package backup_test

import (
	"bytes"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/table"
	"regionsql/internal/testutil"
)

const createDocuments = `CREATE TABLE documents (id int PRIMARY KEY, version int, body text, note text);
	INSERT INTO documents VALUES (1, 0, repeat('x', (16 << 20) - 1000))`

func TestEscrowAssignmentRespectsTheRowLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		connection := servertest.Start(t, singleNode).Connect(1)
		servertest.Execute(t, connection, createDocuments)
		_, err := connection.Exec(t.Context(),
			"UPDATE documents SET version = version + 1, note = repeat('n', 1500) WHERE id = 1")
		if servertest.GetSQLState(err) != pgerrcode.ProgramLimitExceeded {
			t.Errorf("the update returned %v, expected 54000", err)
		}
		servertest.Execute(t, connection, "UPDATE documents SET version = version + 1, note = 'n' WHERE id = 1")
		expectTrue(t, connection, "SELECT version = 1 AND note = 'n' FROM documents")
	})
}

func TestOversizedRowIsRestored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := servertest.Start(t, singleNode)
		servertest.Execute(t, source.Connect(1), createDocuments)
		relation := readTable(t, source, "documents")
		scans := []kv.Scan{{Span: table.NewLayout(relation, singleNode.Regions).Primary().ListSpans()[0]}}
		txn := source.GetStore(1).NewSession().Begin(kv.TxnOptions{AllowsOversizedRows: true})
		txn.BeginStatement(kv.StatementOptions{})
		testutil.RequireNoError(t, txn.Scan(t.Context(), scans, kv.ReadOptions{Columns: kvrow.AllColumns}))
		pair := scans[0].Pairs[0]
		row := pair.Row.AppendBytes(relation.Columns[3].ID, bytes.Repeat([]byte("n"), 1500))
		testutil.RequireNoError(t, txn.Put(pair.Key, row, kvrow.AllColumns))
		testutil.RequireNoError(t, txn.Commit(t.Context()))
		servertest.Execute(t, source.Connect(1), "ALTER TABLE documents ADD extra text DEFAULT repeat('e', 4 << 20)")
		data := takeBackup(t, source.Connect(1))
		source.Kill(1)

		connection := servertest.Start(t, singleNode).Connect(1)
		restoreBackup(t, connection, data)
		expectTrue(t, connection, "SELECT length(body) + length(note) = (16 << 20) + 500 FROM documents")
	})
}
