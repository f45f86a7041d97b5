package recovery_test

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/testutil"
)

// With this increment, 100 values advance a sequence as far as 23 days of 50,000 values a second do.
func TestS21BigintSequenceRepeatsNoValueOfALongCut(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE ascending INCREMENT 1000000000;
			CREATE SEQUENCE descending INCREMENT -1000000000; CREATE SEQUENCE in_default; CREATE SEQUENCE owned;
			CREATE TABLE items (a bigint DEFAULT nextval('ascending'), b int DEFAULT nextval('in_default'), c int, d serial, e bigserial)
				WITH (locality = 'global');
			ALTER SEQUENCE owned OWNED BY items.c`)
		loseGlobalEntries(t, cluster, "SELECT nextval('ascending'), nextval('descending') FROM generate_series(1, 100)")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "have skipped")
		servertest.Execute(t, connection, "INSERT INTO items (c) VALUES (nextval('owned'))")
		expectTrue(t, connection, "SELECT nextval('descending') < -1e11",
			"SELECT a > 1e11 AND b = 67108865 AND c = b AND d = b AND e = 281474976710657 FROM items")
	})
}

func TestS21RecoveryKeepsASequenceWithinTheRangeOfItsDomain(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE s1; CREATE SEQUENCE s2; CREATE SEQUENCE s3;
			CREATE DOMAIN narrow AS int DEFAULT nextval('s1'); CREATE DOMAIN nested AS narrow DEFAULT nextval('s2');
			CREATE DOMAIN wide AS bigint DEFAULT nextval('s3');
			CREATE TABLE items (a narrow, b nested, c wide) WITH (locality = 'global')`)
		loseGlobalEntries(t, cluster, "INSERT INTO items DEFAULT VALUES")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "have skipped")
		expectTrue(t, connection, "INSERT INTO items DEFAULT VALUES RETURNING a = 67108865 AND b = a AND c = 281474976710657")
	})
}

func TestS21RecoveryKeepsASequenceWithinAPaddedTextAndADecimalColumn(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE s1; CREATE SEQUENCE s2; CREATE SEQUENCE s3; CREATE SEQUENCE s4;
			CREATE TABLE items (a text DEFAULT lpad(nextval('s1')::text, 8, '0'), b numeric(18, 8) DEFAULT nextval('s2'),
				c numeric(19) DEFAULT nextval('s3'), d numeric DEFAULT nextval('s4')) WITH (locality = 'global')`)
		loseGlobalEntries(t, cluster, "INSERT INTO items DEFAULT VALUES")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "have skipped")
		expectTrue(t, connection, "INSERT INTO items DEFAULT VALUES RETURNING a = '06250000' AND b = 67108865 AND c = 281474976710657 AND d = c")
	})
}

func TestS21RecoveryRepeatsTheLostSkipOfAnEarlierOne(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), "CREATE SEQUENCE ids")
		for _, fenceTime := range []hlc.Timestamp{1, 3} {
			_, err := ddl.FinishGlobalRecovery(t.Context(), cluster.GetStore(1), fenceTime, []hlc.Timestamp{1, 2, 3}[:fenceTime], false)
			testutil.RequireNoError(t, err)
		}
		expectTrue(t, cluster.Connect(1), "SELECT nextval('ids') = (3::bigint << 48) + 1")
	})
}

func TestS21RecoveryKeepsASequenceWithinTheValuesThatItsColumnHolds(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE s1; CREATE SEQUENCE "S2"; CREATE SEQUENCE s3; CREATE SEQUENCE s4 INCREMENT -1; CREATE SEQUENCE s5;
			CREATE TABLE items (a smallint DEFAULT nextval('s1') UNIQUE, b int DEFAULT nextval('public."S2"'::text) UNIQUE,
				c text DEFAULT lpad(nextval('s3')::text, 6, '0') UNIQUE, d numeric(6, 2) DEFAULT nextval('s4') UNIQUE,
				e int DEFAULT nextval(('s5'::text)::regclass) UNIQUE) WITH (locality = 'global')`)
		loseGlobalEntries(t, cluster, "INSERT INTO items SELECT FROM generate_series(1, 10)")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "have skipped")
		expectTrue(t, connection, `WITH added AS (INSERT INTO items SELECT FROM generate_series(1, 100) RETURNING *)
			SELECT bool_and(least(a, b, c::int, -d, e) > 10) FROM added`)
	})
}

func TestS21RecoveryKeepsASequenceWithinTheIntegerColumnThatARoutineFills(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE s1; CREATE SEQUENCE s2; CREATE SEQUENCE "S3"; CREATE SEQUENCE s4; CREATE SEQUENCE s5;
			CREATE SEQUENCE wide_default; CREATE SEQUENCE wide_trigger;
			CREATE FUNCTION draw1() RETURNS bigint LANGUAGE sql AS $$ SELECT NEXTVAL('s1') $$;
			CREATE FUNCTION draw2() RETURNS bigint RETURN nextval('s2');
			CREATE FUNCTION recurse(depth int) RETURNS bigint LANGUAGE plpgsql AS $$
				BEGIN IF depth = 0 THEN RETURN draw2(); END IF; RETURN recurse(depth - 1); END $$;
			CREATE FUNCTION draw5() RETURNS bigint RETURN nextval('s5');
			CREATE FUNCTION draw_wide() RETURNS bigint RETURN nextval('wide_default');
			CREATE FUNCTION assign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				IF NEW.c IS NULL THEN NEW.c := nextval('public."S3"'); END IF;
				SELECT nextval('s4'::regclass) INTO NEW.d;
				new.e = draw5();
				IF NEW.a = NEW.b THEN NEW.g := nextval('wide_trigger'); END IF;
				RETURN NEW; END $$;
			CREATE TABLE items (a int DEFAULT draw1(), b int DEFAULT recurse(2), c int, d int, e int, f bigint DEFAULT draw_wide(), g bigint)
				WITH (locality = 'global');
			CREATE TRIGGER assign BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION assign()`)
		loseGlobalEntries(t, cluster, "INSERT INTO items DEFAULT VALUES")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "have skipped")
		expectTrue(t, connection, "INSERT INTO items DEFAULT VALUES RETURNING 67108865 = ALL (ARRAY[a, b, c, d, e]) AND f = 281474976710657 AND g = f")
	})
}
