package shop

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/client"
)

const (
	insertOrder = `INSERT INTO orders VALUES ('us-west', $1, $2, $4);
		INSERT INTO order_lines VALUES ('us-west', $1, $2, $3, 'eu-west', 1, $4, 0);`
	takeUnit = `UPDATE stock SET available = available - 1 WHERE region = 'eu-west' AND sku = $3;`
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
				commit := s.beginOrder(test.statements, test.outcome)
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

// The order's region has a fast clock and the stock's a slow one, so the commit becomes visible in the
// former first. Checks start throughout it.
func TestChecksThatOverlapACrossRegionCommitPass(t *testing.T) {
	const checkCount, checkInterval, skew = 16, 50 * time.Millisecond, 240 * time.Millisecond
	options := servertest.Options{NodesPerRegion: 1, RoundTrip: 240 * time.Millisecond, MaxClockOffset: 500 * time.Millisecond,
		Configure: func(id clusterid.NodeID, config *server.Config) {
			config.Clock.SetSkew([]time.Duration{0, skew, -skew}[id-1])
		}}
	runWithShop(t, options, func(s *testShop) {
		commit := s.beginOrder(insertOrder+takeUnit, orderUnknown)
		var checks sync.WaitGroup
		defer checks.Wait()
		for i := range time.Duration(checkCount) {
			checks.Go(func() {
				time.Sleep(i * checkInterval)
				if result, err := Check(s.Context(), s.target, s.logDirectory, io.Discard); err != nil || len(result.Violations) > 0 {
					s.Errorf("check after %v: result %+v, error %v", i*checkInterval, result, err)
				}
			})
		}
		commit()
	})
}

// beginOrder logs an order with outcome, and runs statements in a transaction in us-west.
func (s *testShop) beginOrder(statements string, outcome orderOutcome) (commit func()) {
	const sku, shopperID = 7, 3
	id := newOrderID(time.Now(), 1, 2)
	s.logOrder(loggedOrder{ID: id, Outcome: outcome, RegionIndex: 1, ShopperID: shopperID})
	connection := s.cluster.Connect(2)
	servertest.Execute(s, connection, client.InlineArguments("BEGIN;"+statements, shopperID, id, sku, computePrice(sku, 0)))
	return sync.OnceFunc(func() { servertest.Execute(s, connection, "COMMIT") })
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
