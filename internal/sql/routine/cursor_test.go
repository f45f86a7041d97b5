package routine_test

import (
	"testing"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

// Each case that succeeds claims the jobs that PostgreSQL claims. PostgreSQL claims fewer than all in the others.
func TestCursorCommitsNoWriteOfAnUnfetchedRow(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE TABLE claimed (id int);
		CREATE FUNCTION claim(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO claimed VALUES (id) RETURNING id';
		CREATE FUNCTION open_unused() RETURNS int LANGUAGE plpgsql AS 'DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; CLOSE c; RETURN 7; END'`)
	const claimAll = "SELECT claim(id) FROM generate_series(1, 3) id"
	for _, test := range []struct{ query, body, expectedCode, expectedIDs string }{
		{claimAll, "OPEN c; FETCH c INTO n", "0A000", ""},
		{claimAll, "OPEN c; FETCH c INTO n; CLOSE c", "0A000", ""},
		{claimAll, "OPEN c; BEGIN CLOSE c; EXCEPTION WHEN OTHERS THEN END", "0A000", ""},
		{claimAll, "FOR r IN c LOOP EXIT; END LOOP", "0A000", ""},
		{"SELECT 1 FROM generate_series(1, 3) id WHERE claim(id) = 1", "OPEN c; FETCH c INTO n", "0A000", ""},
		{claimAll, "OPEN c; MOVE 2 IN c; FETCH c INTO n; CLOSE c", "", "1,2,3"},
		{claimAll, "FOR r IN c LOOP END LOOP", "", "1,2,3"},
		{claimAll, "FOR r IN c LOOP COMMIT; EXIT; END LOOP", "", "1,2,3"},
		{claimAll + " ORDER BY 1", "OPEN c; FETCH c INTO n", "", "1,2,3"},
		{"SELECT DISTINCT claim(id) FROM generate_series(1, 3) id", "OPEN c; FETCH c INTO n", "", "1,2,3"},
		{claimAll + " UNION SELECT 9", "OPEN c; FETCH c INTO n", "", "1,2,3"},
		{"SELECT * FROM (" + claimAll + " EXCEPT ALL SELECT 9) q", "OPEN c; FETCH c INTO n", "", "1,2,3"},
		{claimAll + " UNION SELECT 9", "OPEN c", "0A000", ""},
		{claimAll + " UNION ALL SELECT 9", "OPEN c; FETCH c INTO n", "0A000", ""},
		{"SELECT claim(id) FROM (SELECT DISTINCT generate_series(1, 3) id) q", "OPEN c; FETCH c INTO n", "0A000", ""},
		{"WITH w AS (INSERT INTO claimed VALUES (4)) " + claimAll, "OPEN c; FETCH c INTO n", "", "1,2,3,4"},
		{"SELECT", "DECLARE d refcursor; BEGIN OPEN d FOR EXECUTE 'SELECT $1 + ' || claim(4) USING claim(5); END", "", "4,5"},
		{claimAll, "BEGIN OPEN c; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END", "", ""},
		{"SELECT generate_series(1, 3)", "PERFORM claim(4); OPEN c; PERFORM claim(5); CLOSE c", "", "4,5"},
		{"SELECT", "INSERT INTO claimed SELECT open_unused() FROM generate_series(1, 2)", "", "7,7"},
	} {
		servertest.Execute(t, connection, "DELETE FROM claimed")
		checkState(t, connection, "DO $$ DECLARE c NO SCROLL CURSOR FOR "+test.query+"; n int; BEGIN "+test.body+"; END $$", test.expectedCode)
		checkValue(t, connection, "SELECT coalesce(string_agg(id::text, ',' ORDER BY id), '') FROM claimed", test.expectedIDs)
	}
}
