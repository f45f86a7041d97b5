package integration

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
)

func TestBuiltInObjectsKeepTheirOIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1}).Connect(1)
		unlisted := servertest.QueryValue[[]string](t, connection, `SELECT array_agg(name)
			FROM generate_series(14000, 16383) n, unnest(ARRAY[n::oid::regclass::text, n::oid::regproc::text]) name
			WHERE name <> n::text`)
		if len(unlisted) > 0 {
			t.Errorf("internal/sql/pgcatalog/oids.txt lacks %v; add a line with an unused OID for each", unlisted)
		}
		servertest.WaitUntilTrue(t, connection, 0, `SELECT 'pg_settings'::regclass::oid = 12104
			AND 'regionsql.regions'::regclass::oid = 12113 AND 'version'::regproc::oid = 7594`)
	})
}
