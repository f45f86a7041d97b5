package integration

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

// The table of the children has no index on its foreign key, so each search scans all of it.
func TestS30SearchForChildrenConflictsOnlyWithChildrenOfItsParents(t *testing.T) {
	const createTables = `DROP TABLE IF EXISTS lines, products;
		CREATE TABLE products (id bigint, variant text, PRIMARY KEY (id, variant));
		CREATE TABLE lines (id serial PRIMARY KEY, product int, variant varchar(8), FOREIGN KEY (product, variant) REFERENCES products %s);
		INSERT INTO products SELECT id, variant FROM generate_series(1, 2000) id, unnest('{a,b}'::text[]) variant;
		INSERT INTO lines (product, variant) VALUES (2000, 'a')`
	const insertLine = "INSERT INTO lines (product, variant) VALUES "
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		writer := cluster.Connect(localNode)
		for number, test := range []struct {
			action, removal, write string
			isConflict             bool
		}{
			{"", "DELETE FROM products WHERE id = 1", insertLine + "(2, 'a')", false},
			{"", "DELETE FROM products WHERE id = 1", insertLine + "(NULL, 'a')", false},
			{"", "DELETE FROM products WHERE id = 1", insertLine + "(1, 'a')", true},
			{"", "DELETE FROM products WHERE id = 1", "UPDATE lines SET product = 1", true},
			{"", "DELETE FROM products WHERE (id, variant) = (1, 'a')", insertLine + "(1, 'b')", false},
			{"", "UPDATE products SET id = 0 WHERE id = 1", insertLine + "(2, 'a')", false},
			{"ON DELETE CASCADE", "DELETE FROM products WHERE id = 1", insertLine + "(2, 'a')", false},
			{"ON DELETE CASCADE", "DELETE FROM products WHERE id = 1", insertLine + "(1, 'b')", true},
			{"DEFERRABLE INITIALLY DEFERRED", "DELETE FROM products WHERE id = 1", insertLine + "(2, 'a')", false},
			// These keys exceed the size of a list.
			{"", "DELETE FROM products WHERE id <= 1000 AND variant = 'a'", insertLine + "(1001, 'a')", false},
			{"", "DELETE FROM products WHERE id <= 1000 AND variant = 'a'", insertLine + "(1000, 'a')", true},
		} {
			servertest.Execute(t, writer, fmt.Sprintf(createTables, test.action))
			time.Sleep(time.Second)
			remover := cluster.Connect(localNode)
			servertest.Execute(t, remover, fmt.Sprintf("BEGIN; %s RETURNING 1 AS removal%d", test.removal, number))
			servertest.Execute(t, writer, test.write)
			expectSQLState(t, remover, test.removal+" beside "+test.write, "COMMIT", getConflictCode(test.isConflict))
		}
	})
}
