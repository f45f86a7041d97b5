package shop

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/workload/client"
)

// stockScanHook is a progress writer that is called between the scans of the orders and of the stock.
type stockScanHook func()

func (hook stockScanHook) Write(text []byte) (int, error) {
	if bytes.Contains(text, []byte("Checking stock")) {
		hook()
	}
	return len(text), nil
}

func TestCheckComparesStockWithACommitThatLandsBetweenItsScans(t *testing.T) {
	const sku, shopperID = 7, 3
	const insertOrder = `INSERT INTO orders VALUES ('us-west', $1, $2, $4);
		INSERT INTO order_lines VALUES ('us-west', $1, $2, $3, 'eu-west', 1, $4, 0);`
	const takeUnit = `UPDATE stock SET available = available - 1 WHERE region = 'eu-west' AND sku = $3;`
	for name, test := range map[string]struct {
		statements string
		outcome    orderOutcome
		expected   []string
	}{
		"order of unknown outcome": {insertOrder + takeUnit, orderUnknown, nil},
		"stock without its order":  {takeUnit, orderUnknown, []string{stockMismatch}},
		"stock taken twice":        {insertOrder + takeUnit + takeUnit, orderUnknown, []string{stockMismatch}},
		"rejected order":           {insertOrder + takeUnit, orderRejected, []string{stockMismatch}},
		"acknowledged order":       {insertOrder + takeUnit, orderAcknowledged, []string{lostOrder, stockMismatch}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
				id := newOrderID(time.Now(), 1, 2)
				s.logOrder(loggedOrder{ID: id, Outcome: test.outcome, RegionIndex: 1, ShopperID: shopperID})
				connection := s.cluster.Connect(2)
				servertest.Execute(s, connection, client.InlineArguments("BEGIN;"+test.statements, shopperID, id, sku, computePrice(sku, 0)))
				commit := sync.OnceFunc(func() { servertest.Execute(s, connection, "COMMIT") })

				result, err := Check(s.Context(), s.target, s.logDirectory, stockScanHook(commit))
				if err != nil {
					s.Fatal(err)
				}
				if kinds := listKinds(result.Violations); !slices.Equal(kinds, test.expected) || kinds == nil && result.LateStockRowCount != 1 {
					s.Errorf("result %+v, expected violations %q or else one late stock row", result, test.expected)
				}
			})
		})
	}
}

func (s *testShop) logOrder(order loggedOrder) {
	dataset, err := ReadDataset(s.Context(), s.target, s.target.PrimaryRegion)
	if err != nil {
		s.Fatal(err)
	}
	log, err := createOrderLog(s.logDirectory, dataset)
	if err != nil {
		s.Fatal(err)
	}
	log.append(order)
	if err := log.close(); err != nil {
		s.Fatal(err)
	}
}
