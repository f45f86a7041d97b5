//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

// The action assigns no declared column of the partition key. It should move the child all the same.
func TestCascadeStillGivesAFalsePartitionViolation(t *testing.T) {
	for name, test := range map[string]struct{ setup, update string }{
		"trigger": {`CREATE TABLE child (id int REFERENCES parent ON UPDATE CASCADE, region text) PARTITION BY LIST (region);
			CREATE FUNCTION set_region() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.region := 'us-west'; RETURN NEW; END $$;
			CREATE TRIGGER set_region BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION set_region()`,
			"UPDATE parent SET id = 2"},
		"region": {`CREATE TABLE child (id int REFERENCES parent, region text) PARTITION BY LIST (region)
			WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'id')`,
			"UPDATE parent SET region = 'us-west'"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection := servertest.Start(t, servertest.Options{NodesPerRegion: 1}).Connect(1)
				servertest.Execute(t, connection, `CREATE TABLE parent (id int PRIMARY KEY, region text NOT NULL)
					WITH (locality = 'regional_by_row', region_column = 'region');`+test.setup+`;
					CREATE TABLE east PARTITION OF child FOR VALUES IN ('us-east'); CREATE TABLE west PARTITION OF child FOR VALUES IN ('us-west')`)
				servertest.Execute(t, connection, "INSERT INTO parent VALUES (1, 'us-east'); INSERT INTO child VALUES (1, 'us-east')")
				if _, err := connection.Exec(t.Context(), test.update); servertest.GetSQLState(err) != pgerrcode.CheckViolation {
					t.Errorf("error %v, expected the false 23514; %s", err, removalHint)
				}
			})
		})
	}
}
