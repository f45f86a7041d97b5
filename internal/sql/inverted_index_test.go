package sql_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
	"regionsql/internal/testutil"
)

// searchGrammar has the alternatives for each nonterminal.
var searchGrammar = map[string][]string{
	"<scalar>":   {"1", "1.0", "10", "-1", "0.50", `"a"`, `"1"`, "true", "null"},
	"<key>":      {`"a"`, `"b"`},
	"<document>": {"<scalar>", "<scalar>", "[]", "{}", "[<document>, <scalar>]", "{<key>: <document>}", `{"a": <document>, "b": <scalar>}`},
	"<element>":  {"1", "1.0", "2", "3", "4", "NULL"},
	"<array>":    {"NULL", "'{}'", "'{<element>}'", "'{<element>,<element>}'", "'{{<element>,<element>},{<element>,<element>}}'"},
	"<steps>":    {"", "", ".<key><steps>", ".<key>", "[*]<steps>", "[0]", ".*", ".size()", " ? (@<steps> == <scalar>)<steps>"},
	"<test>":     {"$<steps> == <scalar>", "<scalar> == $<steps>", "$.<key> != 1", "exists($<steps>)", "!(<test>)", "<test> && <test>", "(<test> || $ == 1)"},
	"<mode>":     {"lax", "strict"},
	"<column>":   {"body", "extra", "(body -> 'a')"},
	"<operator>": {"@>", "<@", "&&", "="},
	"<filter>": {"<column> @> '<document>'", "'<document>' <@ <column>", "<column> <@ '<document>'", "<column> ? 'a'",
		"<column> ?| '{<key>,<element>}'", "<column> ?& '{<key>,NULL,<key>}'", "<column> ?& '{}'", "<column> @? '<mode> $<steps>'",
		"<column> @@ '<mode> <test>'", "<column> @? '<test>'", "tags <operator> <array>", "<array> <operator> tags",
		"<search>", "<search>", "<search>", "<search>", "<search>", "<search>", "<search>", "<search>",
		"<filter> AND <filter>", "<filter> AND <filter>", "(<filter> OR <filter>)", "<filter> AND id > 50"},
	"<word>":    {"red", "shoe", "shoes", "short", "the", "é", "internationalization", "internationalize", "q1", "11"},
	"<words>":   {"", "<word>", "<word> <words>", "<word> <word> <words>", "<word>-<words>"},
	"<terms>":   {"<word>", "<word>", "<word>", "sho:*", "internationali:*", "<word>:*", "!<terms>", "(<terms> & <terms>)", "(<terms> | <terms>)", "<terms> <-> <terms>"},
	"<pattern>": {"%", "_", "sho", "<word>", "<word>", "E", `\ `, "%<pattern>%", "%<pattern>%", "<pattern><pattern>", "<pattern> <pattern>"},
	"<search>": {"to_tsvector('english', title) @@ to_tsquery('<terms>')", "to_tsquery('<terms>') @@ to_tsvector('english', title)",
		"title LIKE '<pattern>'", "title ILIKE '%<pattern>%'", "title = '<words>'", "title % '<words>'", "'<words>' <% title",
		"title <% '<words>'", "title %>> '<words>'"},
	"<change>": {"UPDATE items SET title = '<words>'", "UPDATE items SET body = '<document>'", "UPDATE items SET tags = <array>, extra = body", "UPDATE items SET id = -id"},
}

var nonterminalPattern = regexp.MustCompile(`<[a-z]+>`)

func expandGrammar(random *rand.Rand, text string) string {
	return nonterminalPattern.ReplaceAllStringFunc(text, func(name string) string {
		return expandGrammar(random, searchGrammar[name][random.IntN(len(searchGrammar[name]))])
	})
}

func TestInvertedIndexAgreesWithTableScan(t *testing.T) {
	testutil.SkipIfShort(t, "the test takes several seconds")
	t.Parallel()
	store, random := kvtest.NewStore(), rand.New(rand.NewPCG(1, 1))
	store.PageRows = 5
	connection := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store}}).Connect(t)
	servertest.Execute(t, connection, `CREATE TABLE items (id int PRIMARY KEY, body jsonb, extra jsonb, tags numeric[], title varchar);
		CREATE INDEX ON items USING gin ((body -> 'a')) WHERE id > 50`)
	for id := range 200 {
		servertest.Execute(t, connection, expandGrammar(random, fmt.Sprintf("INSERT INTO items VALUES (%d, '<document>', '<document>', <array>, '<words>')", id)))
	}
	servertest.Execute(t, connection, "CREATE INDEX ON items USING gin (body, extra jsonb_path_ops, tags, title gin_trgm_ops, to_tsvector('english', title))")
	for i := range 1500 {
		servertest.Execute(t, connection, expandGrammar(random, "<change> WHERE abs(id) = $1"), i%200)
		filter := expandGrammar(random, "<filter>")
		const query = "SELECT coalesce(array_agg(id ORDER BY id), '{}')::text FROM items WHERE "
		actual := servertest.QueryValue[string](t, connection, query+filter)
		if expected := servertest.QueryValue[string](t, connection, query+"("+filter+")::int = 1"); actual != expected {
			t.Fatalf("%s selects %s, expected %s", filter, actual, expected)
		}
	}
	servertest.Execute(t, connection, "UPDATE items SET body = NULL, tags = NULL; INSERT INTO items (id, tags) VALUES (200, '{1}')")
	expectFewRows(t, connection, 1, "SELECT FROM items WHERE tags && '{1,2,3,4}' OR body ?| '{a,b}'")
}

func TestInvertedIndexReadsFewRows(t *testing.T) {
	t.Parallel()
	connection := connectToTickets(t, nil)
	servertest.Execute(t, connection, `CREATE TABLE items (id int PRIMARY KEY, body jsonb, tags varchar[]);
		INSERT INTO items SELECT id, jsonb_build_object('kind', 'any', 'owner', jsonb_build_object('id', id), name, 1), ARRAY['any', name] FROM users;
		CREATE INDEX ON items USING gin (body); CREATE INDEX ON items USING gin (tags); CREATE INDEX ON items USING gin ((body -> 'owner'))`)
	for _, filter := range []string{
		`body @> '{"kind": "any", "owner": {"id": 7}}'`, "body ? 'user 7' AND body ? 'kind'", "body @@ '$.owner.id == 7'",
		"body @? '$.owner ? (@.id == 7)'", `body -> 'owner' @> '{"id": 7}'`, "tags @> '{any,user 7}'", "tags && '{user 7,user 8}'",
		"tags @> '{user 7}' FOR UPDATE SKIP LOCKED", "EXISTS (SELECT FROM users WHERE id = 7 AND body ? name) AND body ? 'user 7'",
	} {
		expectFewRows(t, connection, 2, "SELECT id FROM items WHERE "+filter)
	}
	servertest.Execute(t, connection, `CREATE TABLE products AS SELECT id, 'common ' || md5(id::text) AS name FROM users;
		CREATE INDEX ON products USING gin (to_tsvector('english', name)); CREATE INDEX ON products USING gin (name gin_trgm_ops)`)
	for _, filter := range []string{
		"to_tsvector('english', name) @@ to_tsquery('common & (' || md5('7') || ' | ' || md5('8') || ') & !other')",
		"to_tsvector('english', name) @@ to_tsquery(left(md5('7'), 6) || ':*')",
		"name ILIKE '%' || substr(md5('7'), 5, 9) || '%'", "name % md5('7')", "left(md5('7'), 12) <% name",
	} {
		expectFewRows(t, connection, 2, "SELECT id FROM products WHERE "+filter)
	}
	expectFewRows(t, connection, 2, "SELECT FROM users JOIN items ON body ? name WHERE users.id IN (7, 8)")
	expectFewRows(t, connection, 2, "DELETE FROM items WHERE tags @> $1", []string{"user 7"})
}
