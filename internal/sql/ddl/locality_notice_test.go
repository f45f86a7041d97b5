package ddl_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/pgwire/pgwiretest"
)

func TestCrossRegionChecksGiveNotices(t *testing.T) {
	var notices []string
	config := pgwiretest.Start(t, pgwiretest.Options{}).NewConfig(t)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		notices = append(notices, notice.Message+": "+notice.Hint)
	}
	connection, err := pgx.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close(t.Context())
	const byRow = ", region text) WITH (locality = 'regional_by_row', region_column = 'region')"
	// Each case is a statement and a part of each expected notice.
	for _, test := range [][]string{
		{"CREATE TABLE plans (id int PRIMARY KEY)"},
		{"CREATE TABLE users (id serial PRIMARY KEY, token uuid UNIQUE DEFAULT gen_random_uuid(), email text" + byRow},
		{"CREATE UNIQUE INDEX ON users (lower(email))", `"users_lower_idx" in all regions: To keep inserts local`},
		{"CREATE INDEX ON users (email)"},
		{"CREATE UNIQUE INDEX ON users (region, email)"},
		{"ALTER TABLE users ADD plan int REFERENCES plans", `"users_plan_fkey" in region "us-east": If table "plans"`},
		{"CREATE TABLE posts (author int REFERENCES users, n int, PRIMARY KEY (author, n)" + byRow,
			`"posts_pkey" in all regions`, "set region_from = 'author'"},
		{"ALTER TABLE posts SET (region_from = 'author')"},
		{"ALTER TABLE posts DROP CONSTRAINT posts_author_fkey",
			"region_from has no effect", `"posts_pkey" in all regions`},
	} {
		notices = nil
		_, err := connection.Exec(t.Context(), test[0])
		if err != nil || !slices.EqualFunc(notices, test[1:], strings.Contains) {
			t.Errorf("%s: error %v and notices %q, expected %q", test[0], err, notices, test[1:])
		}
	}
}
