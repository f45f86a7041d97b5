package backup_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

func TestRestoreKeepsUserTypesAndInvertedIndexes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		data := createBackup(t, singleNode, `CREATE DOMAIN amount AS int CHECK (VALUE > 0); CREATE TYPE price AS (net amount, flags bit(2));
			CREATE TABLE items (id amount PRIMARY KEY, prices price[]); CREATE INDEX ON items USING gin (prices);
			INSERT INTO items VALUES (1, '{"(5,01)"}')`)
		cluster := servertest.Start(t, singleNode)
		restoreBackup(t, cluster.Connect(1), data)
		expectTrue(t, cluster.Connect(1), `SELECT prices[1].net = 5 FROM items WHERE prices @> '{"(5,01)"}'`)
		expectSQLStates(t, cluster, pgerrcode.CheckViolation, "INSERT INTO items VALUES (0)")
	})
}
