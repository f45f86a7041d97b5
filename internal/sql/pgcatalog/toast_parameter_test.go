package pgcatalog_test

import "testing"

func TestDumpOmitsToastParameters(t *testing.T) {
	actual := runQuery(t, connectToSample(t),
		"CREATE TABLE documents (body text) WITH (toast.autovacuum_enabled = false, toast_tuple_target = 256); "+
			"SET LOCAL application_name = pg_dump; SELECT reloptions FROM pg_class WHERE relname = 'documents'")
	if expected := "{toast_tuple_target=256}"; actual != expected {
		t.Errorf("reloptions is %s, expected %s", actual, expected)
	}
}
