package main

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/sql"
)

type commitFault struct {
	code    string
	commits bool
}

// faultyStore applies the queued faults to the commits of transactions that have written.
type faultyStore struct {
	*kvtest.Store
	faults chan commitFault
}

type faultyTxn struct {
	kv.Txn
	faults chan commitFault
}

func (s faultyStore) NewSession() kv.Session { return s }
func (s faultyStore) Begin(options kv.TxnOptions) kv.Txn {
	return faultyTxn{s.Store.Begin(options), s.faults}
}

func (t faultyTxn) Commit(ctx context.Context) error {
	if len(t.faults) == 0 || t.Savepoint() == 0 {
		return t.Txn.Commit(ctx)
	}
	fault := <-t.faults
	if fault.commits {
		if err := t.Txn.Commit(ctx); err != nil {
			return err
		}
	}
	return pgerror.New(fault.code, "injected")
}

func TestOrdersApplyOnceDespiteFaults(t *testing.T) {
	store := faultyStore{kvtest.NewStore(), make(chan commitFault, 3)}
	node := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store}, UsesTCP: true})
	pool, err := pgxpool.New(t.Context(), node.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	if _, err := pool.Exec(t.Context(), schema); err != nil {
		t.Fatal(err)
	}
	for _, fault := range []commitFault{{"40001", false}, {"40003", false}, {"40003", true}} {
		store.faults <- fault
	}
	formatOrder := func(region string, id, sku, quantity int) string {
		return fmt.Sprintf(`{"region": %q, "id": "00000000-0000-7000-8000-%012d", "sku": %d, "quantity": %d}`, region, id, sku, quantity)
	}
	for _, test := range []struct{ method, path, body, expected string }{
		{"POST", "/orders", formatOrder("us-east", 1, 1, 2), `200 {"total":"19.00"}`},
		{"POST", "/orders", formatOrder("us-east", 1, 1, 2), `200 {"total":"19.00"}`},
		{"POST", "/orders", formatOrder("us-east", 2, 1, 99), "409 sold out"},
		{"POST", "/orders", formatOrder("us-east", 2, 2, 1), "404 unknown product"},
		{"POST", "/orders", formatOrder("us-east", 2, 1, -1), "400 "},
		{"POST", "/orders", formatOrder("nowhere", 2, 1, 1), "400 "},
		{"GET", "/stock/1", "", `200 {"available":298,"as_of":"2`},
	} {
		response := httptest.NewRecorder()
		newHandler(pool).ServeHTTP(response, httptest.NewRequest(test.method, test.path, strings.NewReader(test.body)))
		if actual := fmt.Sprint(response.Code, " ", response.Body); !strings.HasPrefix(actual, test.expected) || len(store.faults) > 0 {
			t.Errorf("%+v: got %s with %d faults unused", test, actual, len(store.faults))
		}
	}
}
