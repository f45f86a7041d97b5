//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
)

// PostgreSQL claims one job in each case.
func TestUnfetchedRowOfARoutineStillGivesItsSideEffects(t *testing.T) {
	for name, statement := range map[string]string{
		"cursor of a procedure that commits": `DO $$ DECLARE claims CURSOR FOR SELECT claim(id) FROM generate_series(1, 5) id; first int;
			BEGIN OPEN claims; FETCH claims INTO first; COMMIT; END $$`,
		"cursor over DISTINCT": `DO $$ DECLARE claims CURSOR FOR SELECT claim(id) FROM (SELECT DISTINCT id, random() FROM generate_series(1, 5) id) q;
			first int; BEGIN OPEN claims; FETCH claims INTO first; END $$`,
		"set": "SELECT claim_each() LIMIT 1",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}).Connect(1)
				servertest.Execute(t, connection, `CREATE TABLE claimed (id int);
					CREATE FUNCTION claim(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO claimed VALUES (id) RETURNING id';
					CREATE FUNCTION claim_each() RETURNS SETOF int LANGUAGE sql AS 'SELECT claim(id) FROM generate_series(1, 5) id'`)
				servertest.Execute(t, connection, statement)
				if rowCount := servertest.QueryValue[int](t, connection, "SELECT count(*) FROM claimed"); rowCount != 5 {
					t.Errorf("%d jobs were claimed, expected the false 5; %s", rowCount, removalHint)
				}
			})
		})
	}
}
