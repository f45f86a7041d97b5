package integration

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// The rows are in the region of remoteNode.
const effectsSchema = `
CREATE TABLE stock (sku int PRIMARY KEY, available int, note int) WITH (home_region = 'us-west');
INSERT INTO stock VALUES (1, 5, 0), (2, 5, 0);
CREATE FUNCTION get_available(item int) RETURNS int LANGUAGE sql STABLE AS 'SELECT available FROM public.stock WHERE sku = item';
CREATE FUNCTION falsely_immutable(item int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT available FROM public.stock WHERE sku = item';
CREATE DOMAIN stocked_sku AS int CHECK (get_available(VALUE) >= 0);
CREATE TABLE events (id int);
CREATE FUNCTION log_event(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO public.events VALUES (id) RETURNING id';
CREATE SEQUENCE numbers`

func runWithEffectsSchema(t *testing.T, test func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn)) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(localNode)
		servertest.Execute(t, connection, effectsSchema)
		test(t, cluster, connection)
	})
}

func expectResults(t *testing.T, connection *pgx.Conn, source, expected string) {
	t.Helper()
	if actual := describeResults(t, connection, source); !strings.Contains(actual, expected) {
		t.Errorf("%s: got %s, expected %s", source, actual, expected)
	}
}

// Each statement takes 10 units of one row, and may succeed only while the other has none missing.
func TestForwardedUpdateValidatesTheReadsOfItsFunctions(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		buyers := []*pgx.Conn{connection, cluster.Connect(localNode)}
		checkSale := func(format string) {
			servertest.Execute(t, connection, "UPDATE stock SET available = 5")
			var sales sync.WaitGroup
			for i, buyer := range buyers {
				sales.Go(func() { describeResults(t, buyer, fmt.Sprintf("UPDATE stock SET "+format, 1+i, 2-i)) })
			}
			sales.Wait()
			if sum := servertest.QueryValue[int](t, connection, "SELECT sum(available) FROM stock"); sum != 0 {
				t.Errorf("%s: %d units remain, expected 0", format, sum)
			}
		}
		checkSale("available = available - 10 WHERE sku = %d AND available >= 10 - get_available(%d)")
		checkSale("available = available - 10 WHERE sku = %d AND available >= 10 - falsely_immutable(%d)")
		checkSale("available = available - 5 - get_available(%[2]d) WHERE sku = %[1]d")
		checkSale("available = available - 10 WHERE sku = %d + get_available(%d) - 5")
		checkSale("available = available - 10 WHERE sku = %d AND available >= %d::stocked_sku")
		servertest.Execute(t, connection, "UPDATE stock SET available = 5; ALTER TABLE stock ADD CHECK (note = 0 OR get_available(note) >= 0)")
		checkSale("available = available - 10, note = %[2]d WHERE sku = %[1]d")
	})
}

func TestEscrowEvaluatesChecksAsALockingUpdateDoes(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE DOMAIN logged AS int CHECK (log_event(VALUE) > 0);
			CREATE TABLE unchanged (id int PRIMARY KEY CHECK (get_available(id) > 0), sold int);
			CREATE TABLE increased (id int PRIMARY KEY, sold int CHECK (sold > 4 - get_available(1)));
			CREATE TABLE noted (id int PRIMARY KEY, sold int, note int CHECK (log_event(note) > 0), label logged);
			INSERT INTO unchanged VALUES (1, 0); INSERT INTO increased VALUES (1, 0); UPDATE stock SET available = 0`)
		expectResults(t, connection, "UPDATE unchanged SET sold = sold + 1 WHERE id = 1", "ERROR 23514")
		expectResults(t, connection, "UPDATE increased SET sold = sold + 1 WHERE id = 1", "ERROR 23514")
		servertest.Execute(t, connection, "UPDATE noted SET sold = sold + 1, note = 1 WHERE id = 1")
		servertest.Execute(t, connection, "ALTER TABLE noted DROP note")
		servertest.Execute(t, connection, "UPDATE noted SET sold = sold + 1, label = 2 WHERE id = 1")
		expectResults(t, connection, "TABLE events", "[] SELECT 0")
	})
}

// A job cannot run the writes of a function, so these changes must be one transaction.
func TestSchemaChangeRunsTheVolatileCheckOfADomain(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, "CREATE DOMAIN logged AS int CHECK (log_event(VALUE) >= 0)")
		for _, action := range []string{"ALTER note TYPE logged", "ADD CHECK (sku::logged > 0)", "ADD rank logged DEFAULT random() * 9"} {
			servertest.Execute(t, connection, "ALTER TABLE stock "+action)
			expectResults(t, connection, "SELECT count(*) >= 2 FROM events; DELETE FROM events", "[[t]]")
		}
	})
}

func TestPlanChoiceCallsNoRoutine(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE DOMAIN logged AS int CHECK (log_event(VALUE) > 0);
			CREATE DOMAIN positive AS int CHECK (VALUE > 0);
			CREATE TABLE offers (id int PRIMARY KEY, category int, price int);
			CREATE INDEX ON offers (category); CREATE INDEX ON offers (price);
			INSERT INTO offers SELECT id, id % 50, id / 10 FROM generate_series(1, 2000) id`)
		servertest.Execute(t, connection, "ANALYZE offers")
		for range 2 {
			expectResults(t, connection, "SELECT count(*) FROM offers WHERE category = 1 AND price > 190::positive", "[[1]]")
			servertest.Execute(t, connection, "SELECT (SELECT id FROM offers WHERE category = 1 AND price > 190::logged LIMIT 1) FROM stock WHERE sku = 0")
		}
		expectResults(t, connection, "TABLE events", "[] SELECT 0")
	})
}

func TestRowFilterCallsNoRoutine(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE TABLE offers (id int PRIMARY KEY, price bigint);
			CREATE FUNCTION draw_price() RETURNS bigint STABLE LANGUAGE sql AS $$ SELECT nextval('public.numbers') + count(*) FROM public.stock $$`)
		// No row reaches the condition.
		expectResults(t, connection, "SELECT id FROM offers WHERE price > draw_price()", "[] SELECT 0")
		expectResults(t, connection, "SELECT nextval('numbers')", "[[1]]")
	})
}

func TestPlanChoiceCallsARoutineThatUsesNoTable(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		// Any body may use a domain, and the check of this one reads a table.
		servertest.Execute(t, connection, `DROP DOMAIN stocked_sku CASCADE;
			CREATE TABLE visits (id int PRIMARY KEY, created int); CREATE INDEX ON visits (created);
			INSERT INTO visits SELECT g, g FROM generate_series(1, 20000) g;
			CREATE FUNCTION get_cutoff(age int) RETURNS int STABLE LANGUAGE sql AS $$ SELECT current_setting('test.today')::int - age $$`)
		servertest.Execute(t, connection, "ANALYZE visits")
		for today, usesIndex := range map[int]bool{20000: true, 20: false} {
			servertest.Execute(t, connection, fmt.Sprint("SET test.today = ", today))
			const query = "SELECT id FROM visits WHERE created > get_cutoff(10) ORDER BY id LIMIT 1"
			if plan := describeResults(t, connection, "EXPLAIN "+query); strings.Contains(plan, "visits_created_idx") != usesIndex {
				t.Errorf("test.today = %d gives this plan, expected usesIndex = %t: %s", today, usesIndex, plan)
			}
			expectResults(t, connection, query, fmt.Sprintf("[[%d]]", today-9))
		}
		// An estimate leaves its error to the execution.
		expectResults(t, connection, "SELECT (SELECT id FROM visits WHERE created > get_cutoff(-2147483647) ORDER BY id LIMIT 1) FROM visits WHERE id = 0", "[]")
	})
}

func TestPlanChoiceCallsARoutineThatReadsTheBoundOfARange(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE TABLE visits (id int PRIMARY KEY, created int); CREATE INDEX ON visits (created);
			INSERT INTO visits SELECT g, g FROM generate_series(1, 20000) g; CREATE TABLE cutoffs AS SELECT 0 AS created;
			CREATE FUNCTION get_cutoff(divisor int) RETURNS int STABLE LANGUAGE sql AS 'SELECT created / divisor FROM cutoffs';
			CREATE FUNCTION find_next(depth int) RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN
				IF depth = 0 THEN RETURN 19900; END IF;
				RETURN (SELECT min(created) FROM visits WHERE created > find_next(depth - 1)); END$$`)
		servertest.Execute(t, connection, "ANALYZE visits")
		const query = "SELECT id FROM visits WHERE created > get_cutoff(1) ORDER BY id LIMIT 1"
		for cutoff, usesIndex := range map[int]bool{19990: true, 10: false} {
			servertest.Execute(t, connection, "BEGIN")
			servertest.Execute(t, connection, "UPDATE cutoffs SET created = $1", cutoff)
			for _, next := range []string{"COMMIT", "SELECT"} {
				if plan := describeResults(t, connection, "EXPLAIN "+query); strings.Contains(plan, "visits_created_idx") != usesIndex {
					t.Errorf("the cutoff %d gives this plan, expected usesIndex = %t: %s", cutoff, usesIndex, plan)
				}
				expectResults(t, connection, query, fmt.Sprintf("[[%d]]", cutoff+1))
				servertest.Execute(t, connection, next)
			}
		}
		// An estimate leaves its error to the execution, and no query of a routine repeats its own recursion.
		expectResults(t, connection, "SELECT (SELECT id FROM visits WHERE created > get_cutoff(0) ORDER BY id LIMIT 1) FROM visits WHERE id = 0", "[]")
		expectResults(t, connection, "SELECT id FROM visits WHERE created > find_next(40) ORDER BY id LIMIT 1", "[[19941]]")
	})
}

func TestCursorReadsThroughAFunctionAtItsOwnSnapshot(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		for _, output := range []string{
			"get_available(item)", "get_available(1)", "falsely_immutable(item) + length(current_user) * 0",
			"get_available(item::stocked_sku) + nextval('numbers') * 0", "item::stocked_sku * 5 + length(current_user) * 0",
		} {
			servertest.Execute(t, connection, "BEGIN; DECLARE units CURSOR FOR SELECT "+output+" FROM unnest(ARRAY[1, 1, 1]) item")
			for range 3 {
				servertest.Execute(t, connection, "UPDATE stock SET available = available - 10")
				if actual := describeResults(t, connection, "FETCH units"); !strings.HasPrefix(actual, "[[5]]") {
					t.Fatalf("%s: got %s, expected 5", output, actual)
				}
			}
			servertest.Execute(t, connection, "ROLLBACK")
		}
	})
}

func TestCursorWithAFunctionSeesEveryAcknowledgedCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// With this seed the clock of remoteNode is ahead of that of localNode.
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, ClockSkew: 24 * time.Millisecond, Seed: 4})
		reader, writer := cluster.Connect(localNode), cluster.Connect(remoteNode)
		servertest.Execute(t, reader, effectsSchema)
		for available := range 5 {
			servertest.Execute(t, writer, "UPDATE stock SET available = $1 WHERE sku = 1", available)
			servertest.Execute(t, reader, "BEGIN; DECLARE units CURSOR FOR SELECT get_available(item), nextval('numbers') FROM unnest(ARRAY[1, 2]) item")
			expectResults(t, reader, "FETCH units; ROLLBACK", fmt.Sprintf("[[%d ", available))
		}
	})
}

// runAroundWrite binds query, runs write, and then returns the first column of each row of query.
func runAroundWrite(t *testing.T, connection *pgx.Conn, query, write string) (values []string) {
	frontend := connection.PgConn().Frontend()
	frontend.Send(&pgproto3.Parse{Query: query})
	frontend.Send(&pgproto3.Bind{DestinationPortal: "read"})
	frontend.Send(&pgproto3.Parse{Query: write})
	frontend.Send(&pgproto3.Bind{})
	frontend.Send(&pgproto3.Execute{})
	frontend.Send(&pgproto3.Execute{Portal: "read"})
	frontend.Send(&pgproto3.Sync{})
	for err := frontend.Flush(); err == nil; {
		var message pgproto3.BackendMessage
		message, err = frontend.Receive()
		switch message := message.(type) {
		case *pgproto3.DataRow:
			values = append(values, string(message.Values[0]))
		case *pgproto3.ErrorResponse:
			values = append(values, message.Message)
		case *pgproto3.ReadyForQuery:
			return values
		}
	}
	t.Fatalf("the connection broke in %s", query)
	return nil
}

func TestBoundPortalReadsThroughAFunctionAtItsBind(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		if values := runAroundWrite(t, connection, "SELECT get_available(1)", "UPDATE stock SET available = 0"); fmt.Sprint(values) != "[5]" {
			t.Errorf("the portal returned %v, expected [5]", values)
		}
	})
}

func TestBoundLockingPortalSeesNoLaterInsert(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		for _, insert := range []string{"INSERT INTO stock VALUES (3)", "WITH added AS (INSERT INTO stock VALUES (3)) SELECT 1 WHERE false"} {
			if values := runAroundWrite(t, connection, "SELECT sku FROM stock ORDER BY sku FOR UPDATE", insert); fmt.Sprint(values) != "[1 2]" {
				t.Errorf("after %s the portal returned %v, expected [1 2]", insert, values)
			}
			expectResults(t, connection, "DELETE FROM stock WHERE sku = 3", "DELETE 1")
		}
	})
}

func TestForwardedWriteHasOneTransactionTime(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		expectResults(t, connection, "UPDATE stock SET note = (now() = 'now')::int WHERE sku = 1 RETURNING note", "[[1]]")
		const update = "UPDATE stock SET note = 2 WHERE sku = 1 AND now() = $1"
		if result := connection.PgConn().ExecParams(t.Context(), update, [][]byte{[]byte("now")}, nil, nil, nil).Read(); result.CommandTag.RowsAffected() != 1 {
			t.Errorf("%s with 'now' returned %q and %v, expected one row", update, result.CommandTag, result.Err)
		}
	})
}

func TestStableFunctionWithALastingEffectStaysAtItsGateway(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE FUNCTION take_changes() RETURNS int LANGUAGE sql STABLE AS
			  $$ SELECT count(*) FROM pg_logical_slot_get_changes('audit', NULL, NULL) WHERE data LIKE '%stock%' $$;
			CREATE FUNCTION raise_notices() RETURNS int LANGUAGE plpgsql STABLE AS
			  $$ BEGIN FOR i IN 1..300 LOOP RAISE NOTICE '%', repeat('x', 4000); END LOOP; RETURN 9; END $$`)
		servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
		servertest.Execute(t, connection, "INSERT INTO stock VALUES (3), (4)")
		expectResults(t, connection, "INSERT INTO stock VALUES (5, take_changes()) RETURNING available", "[[2]]")
		expectResults(t, connection, "INSERT INTO stock VALUES (6, raise_notices()) RETURNING available", "[[9]]")
	})
}

func TestStalenessHintInAFunctionBoundsItsStatement(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, cluster *servertest.Cluster, reader *pgx.Conn) {
		const query = "/*+ max_staleness(0) */ SELECT available FROM stock WHERE sku = item"
		servertest.Execute(t, reader, `CREATE FUNCTION in_sql(item int) RETURNS int LANGUAGE sql STABLE AS '`+query+`';
			CREATE FUNCTION in_plpgsql(item int) RETURNS SETOF int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY `+query+`; END';
			CREATE FUNCTION in_execute(item int) RETURNS SETOF int LANGUAGE plpgsql STABLE AS
			  $$ BEGIN RETURN QUERY EXECUTE '`+strings.Replace(query, "item", "$1", 1)+`' USING item; END $$`)
		time.Sleep(11 * time.Second)
		writer, available := cluster.Connect(remoteNode), 5
		for _, function := range []string{"in_sql", "in_plpgsql", "in_execute"} {
			for _, format := range []string{
				"/*+ max_staleness(10s) */ SELECT %s(1)",
				"BEGIN; SET LOCAL max_staleness = '10s'; SELECT %s(1); COMMIT",
				"BEGIN; SET LOCAL max_staleness = '10s'; DECLARE c CURSOR FOR SELECT %s(1) FROM generate_series(1, 3000); MOVE 2999 c; FETCH c; COMMIT",
			} {
				available++
				servertest.Execute(t, writer, "UPDATE stock SET available = $1 WHERE sku = 1", available)
				expectResults(t, reader, fmt.Sprintf(format, function), fmt.Sprintf("[[%d]]", available))
			}
		}
	})
}

func TestForwardedWriteHasTheStateOfItsOwnConnection(t *testing.T) {
	testutil.UseOneProcessor(t) // The workers are pooled.
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		first, second := cluster.Connect(localNode), cluster.Connect(localNode)
		servertest.Execute(t, first, `CREATE TABLE notes (id int PRIMARY KEY, note text) WITH (home_region = 'us-west');
			INSERT INTO notes VALUES (1);
			CREATE FUNCTION get_actor(int) RETURNS text LANGUAGE sql STABLE SET app.actor = 'system' AS $$ SELECT current_setting('app.actor') $$;
			CREATE FUNCTION get_channel(int) RETURNS text LANGUAGE sql STABLE AS 'SELECT pg_listening_channels()';
			LISTEN orders`)
		const format = "UPDATE notes SET note = coalesce(%s, id || ' none') WHERE id = 1 RETURNING note"
		for range 3 {
			expectResults(t, first, fmt.Sprintf(format, "get_actor(id)"), "[[system]]")
			expectResults(t, second, fmt.Sprintf(format, "current_setting('app.actor', true)"), "[[1 none]]")
		}
		expectResults(t, first, fmt.Sprintf(format, "get_channel(id)"), "[[orders]]")
	})
}

func TestArgumentOfExecuteIsAPartOfItsStatement(t *testing.T) {
	runWithEffectsSchema(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, "CREATE FUNCTION identity(n int) RETURNS int LANGUAGE sql AS 'SELECT n'")
		servertest.Execute(t, connection, "PREPARE query (int) AS SELECT $1; PREPARE replanned (int) AS SELECT identity($1)")
		servertest.Execute(t, connection, "ALTER FUNCTION identity STABLE")
		expectResults(t, connection, "EXECUTE query (log_event(1))", "[[1]]")
		expectResults(t, connection, "EXECUTE replanned (log_event(2))", "[[2]]")
		expectResults(t, connection, "TABLE events ORDER BY id", "[[1] [2]]")
	})
}

// Each region's scan meets another of the sellers with the highest rating first.
func TestReportEvaluatesOnlyTheSubqueriesThatRowsNeed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, connection := startClusterWithSales(t, 1)
		for query, expected := range map[string]int{
			"SELECT count(coalesce(total, (SELECT 1 / (count(*) - 6) FROM sellers))) FROM sales":                         60000,
			"SELECT count(*) FROM sales WHERE CASE WHEN id + 0 < 0 THEN id IN (SELECT 1 / (id - 6) FROM sellers) END":    0,
			"SELECT sum(CASE WHEN id = 19999 AND region <> 'a' THEN (SELECT count(*) FROM sellers) END)::int FROM sales": 12,
		} {
			const roundTrips = "SELECT sum(cross_region_round_trips)::int FROM regionsql.statement_statistics"
			initialCount := servertest.QueryValue[int](t, connection, roundTrips)
			if actual := servertest.QueryValue[int](t, connection, query); actual != expected {
				t.Errorf("%s: got %d, expected %d", query, actual, expected)
			}
			// A subquery that fails would keep the report at its gateway.
			if count := servertest.QueryValue[int](t, connection, roundTrips) - initialCount; count > 5 {
				t.Errorf("%s: %d round trips, expected at most 5", query, count)
			}
		}
	})
}

func TestReportUsesOneValueOfEachSubquery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, connection := startClusterWithSales(t, 1)
		const topSeller = "SELECT seller FROM ratings ORDER BY rating DESC LIMIT 1"
		servertest.Execute(t, connection, `CREATE TABLE ratings (region text, id int, seller int, rating int, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region');
			INSERT INTO ratings SELECT region, id, seller, (id = 300)::int
			  FROM generate_series(0, 999) id, unnest(ARRAY['a', 'b', 'c']) WITH ORDINALITY regions (region, seller);
			CREATE FUNCTION get_top_seller() RETURNS int LANGUAGE sql STABLE AS '`+topSeller+`'`)
		for _, condition := range []string{
			"seller + 0 = (" + topSeller + ")", "seller + 0 = get_top_seller()", "seller IN (" + topSeller + ") OR id = 0",
			"CASE WHEN id > 19000 THEN seller = (" + topSeller + ") END",
			"seller + 0 = (SELECT seller FROM top)", "CASE WHEN id % 5000 < 9 THEN EXISTS (SELECT FROM top WHERE top.seller = sales.seller) END",
		} {
			expectResults(t, connection, "WITH top AS MATERIALIZED ("+topSeller+") SELECT min(seller) = max(seller) FROM sales WHERE "+condition, "[[t]]")
		}
	})
}
