package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// drawUntilRefused returns up to maxCount values of sequence.
func drawUntilRefused(t *testing.T, connection *pgx.Conn, sequence string, maxCount int) (values []int64) {
	t.Helper()
	for len(values) < maxCount {
		var value int64
		if err := connection.QueryRow(t.Context(), fmt.Sprintf("SELECT nextval('%s')", sequence)).Scan(&value); err != nil {
			testutil.ExpectError(t, err, "need every region")
			break
		}
		values = append(values, value)
	}
	return values
}

func TestS21NextvalReturnsOnlyValuesThatTheRecoveryOfACutOffRegionSkips(t *testing.T) {
	const maxCount = 200
	// Node 3 has the log through kept, which follows a renewal of the limits.
	cases := []struct {
		name, options, setup, kept, lost string
		minCount                         int
	}{
		{name: "short", options: "MAXVALUE 1000", minCount: 60},
		{name: "descending", options: "INCREMENT -3 MINVALUE -3000", minCount: 60},
		{name: "narrow", options: "AS integer INCREMENT 1000000", minCount: 60},
		{name: "large_increment", options: "INCREMENT 10000000000000", minCount: maxCount},
		{name: "near_setval", lost: "SELECT setval('near_setval', 1000000)", minCount: maxCount},
		{name: "far_setval", lost: "SELECT setval('far_setval', 1e15::bigint)"},
		{name: "renewed", setup: "SELECT setval('renewed', 1e15::bigint)", minCount: maxCount},
		{name: "renewed_restart", setup: "ALTER SEQUENCE renewed_restart RESTART 1000000000000000", minCount: maxCount},
		{name: "near_restart", setup: "SELECT nextval('near_restart')", lost: "ALTER SEQUENCE near_restart RESTART", minCount: maxCount},
		{name: "far_restart", lost: "ALTER SEQUENCE far_restart RESTART 1000000000000000; SELECT nextval('far_restart')"},
		{name: "raised_maximum", options: "MAXVALUE 1000", lost: "ALTER SEQUENCE raised_maximum NO MAXVALUE", minCount: 32},
		{name: "widened", options: "INCREMENT 1000000", kept: "ALTER SEQUENCE widened OWNED BY items.id",
			lost: "ALTER TABLE items ALTER id TYPE bigint", minCount: 32},
		{name: "in_domain", options: "INCREMENT 1000000", kept: "CREATE DOMAIN number AS int DEFAULT nextval('in_domain')",
			lost: "ALTER DOMAIN number DROP DEFAULT", minCount: 32},
		{name: "in_smallint", options: "INCREMENT 30", setup: "CREATE TABLE small (id smallint DEFAULT nextval('in_smallint'))",
			lost: "DROP TABLE small", minCount: 32},
		{name: "as_text", options: "INCREMENT 1000000", kept: "CREATE TABLE named (id int DEFAULT nextval('as_text'::text))",
			lost: "DROP TABLE named", minCount: 32},
		{name: "in_function", options: "INCREMENT 1000000", kept: `CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('in_function') $$;
			CREATE TABLE indirect (id int DEFAULT draw())`, lost: "CREATE OR REPLACE FUNCTION draw() RETURNS bigint RETURN 1", minCount: 32},
		{name: "in_trigger", options: "INCREMENT 1000000", kept: `CREATE FUNCTION assign() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN NEW.id := nextval('in_trigger'); RETURN NEW; END $$; CREATE TABLE triggered (id int);
			CREATE TRIGGER assign BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION assign()`, lost: "DROP TRIGGER assign ON triggered", minCount: 32},
		{name: "lowered", options: "START 500 MAXVALUE 1000", kept: "SELECT setval('lowered', 1)", lost: "SELECT setval('lowered', 500)"},
		{name: "cyclic", options: "MAXVALUE 1000", lost: "ALTER SEQUENCE cyclic CYCLE", minCount: 60},
	}
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE items (id int) WITH (locality = 'global'); CREATE SEQUENCE ring MAXVALUE 3 CYCLE")
		for _, test := range cases {
			servertest.Execute(t, connection, fmt.Sprintf("CREATE SEQUENCE %s %s; %s", test.name, test.options, test.setup))
		}
		time.Sleep(15 * time.Second)
		for _, test := range cases {
			servertest.Execute(t, connection, test.kept)
		}
		time.Sleep(time.Second)
		resumeGlobalReplica, drawn := stopGlobalReplica(cluster, 3), map[string][]int64{}
		for _, test := range cases {
			servertest.Execute(t, connection, test.lost)
			if drawn[test.name] = drawUntilRefused(t, connection, test.name, maxCount); len(drawn[test.name]) < test.minCount {
				t.Errorf("%s returned %d values during the cut, expected at least %d", test.name, len(drawn[test.name]), test.minCount)
			}
		}
		servertest.Execute(t, connection, "CREATE SEQUENCE created")
		servertest.Execute(t, connection, "SELECT nextval('created'), nextval('ring') FROM generate_series(1, 10)")
		cluster.Kill(1, 2)
		resumeGlobalReplica()
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "have skipped")
		for _, test := range cases {
			next := servertest.QueryValue[int64](t, cluster.Connect(3), fmt.Sprintf("SELECT abs(nextval('%s'))", test.name))
			for _, value := range drawn[test.name] {
				if max(value, -value) >= next {
					t.Fatalf("%s continues at the magnitude %d, but had returned %d", test.name, next, value)
				}
			}
		}
	})
}

func TestSequenceBeyondItsLimitNeedsOneNodeOfEachRegion(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE SEQUENCE tickets AS smallint")
		cluster.Kill(7, 8, 9)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "SELECT setval('tickets', 10000); SET unavailable_timeout = '2s'")
		start := time.Now()
		expectRefusal(t, connection, "SELECT nextval('tickets')", "58R01")
		if elapsed := time.Since(start); elapsed < 2*time.Second || elapsed > 3*time.Second {
			t.Errorf("the refusal took %v, expected the unavailable_timeout of 2s", elapsed)
		}
		cluster.Restart(7)
		servertest.Execute(t, connection, "SET unavailable_timeout = '30s'")
		expectTrue(t, connection, "SELECT nextval('tickets') = 10001")
	})
}
