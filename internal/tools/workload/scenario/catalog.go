// Package scenario runs the checkout mix on a simulated cluster under one fault
// or burst of load, and compares the outcome with that scenario's objectives.
package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

// Scenario is one disturbance with its objectives. Its function fields are optional.
type Scenario struct {
	Name        string
	Description string
	// AttemptRate is the rate of a flash sale. Zero means twice the highest checkout rate.
	AttemptRate float64

	// rateFactor is the fraction of the highest rate to offer. Zero means a half.
	rateFactor float64
	// isIrreversible is set if the scenario would affect later ones on the same cluster.
	isIrreversible bool

	prepare  func(*run, context.Context) error
	inject   func(*run, context.Context) (description string, err error)
	evaluate func(*run) []report.Criterion
}

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{Name: "kill-regional-leader", Description: "Kill a leader of one region's stock",
		prepare: (*run).selectRegionalLeader, inject: (*run).killNode, evaluate: (*run).evaluateRegionalFailover},
	{Name: "pause-regional-leader", Description: "Pause a leader of one region's stock",
		prepare: (*run).selectRegionalLeader, inject: (*run).pauseNode, evaluate: (*run).evaluateRegionalFailover},
	{Name: "kill-follower", Description: "Kill a voter of one region's stock that leads no group",
		prepare: (*run).selectFollower, inject: (*run).killNode, evaluate: (*run).evaluateRegionalFailover},
	{Name: "pause-follower", Description: "Pause such a voter",
		prepare: (*run).selectFollower, inject: (*run).pauseNode, evaluate: (*run).evaluateRegionalFailover},
	{Name: "kill-global-leader", Description: "Kill the leader of the global group",
		prepare: (*run).selectGlobalLeader, inject: (*run).killNode, evaluate: (*run).evaluateGlobalFailover},
	{Name: "pause-global-leader", Description: "Pause the leader of the global group",
		prepare: (*run).selectGlobalLeader, inject: (*run).pauseNode, evaluate: (*run).evaluateGlobalFailover},
	{Name: "isolate-primary", Description: "Cut off the primary region",
		prepare: (*run).selectPrimaryRegion, inject: (*run).isolateRegion, evaluate: (*run).evaluateIsolation},
	{Name: "isolate-region", Description: "Cut off another region", inject: (*run).isolateRegion, evaluate: (*run).evaluateIsolation},
	{Name: "pause-read-replica", Description: "Pause a read replica of the primary region's stock",
		prepare: (*run).selectReadReplica, inject: (*run).pauseNode, evaluate: (*run).evaluatePausedReplica},
	{Name: "packet-loss", Description: "Lose 1% of the packets between regions", inject: (*run).raisePacketLoss, evaluate: (*run).evaluatePacketLoss},
	{Name: "cut-link", Description: "Cut the link between the primary region and another",
		inject: cutLink(false), evaluate: (*run).evaluateRecovery},
	{Name: "cut-link-one-way", Description: "The same, only for what the primary region sends",
		inject: cutLink(true), evaluate: (*run).evaluateRecovery},
	{Name: "kill-three-nodes", Description: "Kill the global leader and a global voter in each of two other regions",
		prepare: (*run).selectThreeVoters, inject: (*run).killVoters, evaluate: (*run).evaluateRecovery},
	{Name: "slow-leader-delay", Description: "Delay what a leader of one region's stock sends by 60 ms",
		prepare: (*run).selectSlowLeader, evaluate: (*run).evaluateSlowLeader,
		inject: degradeNode("delays what it sends by 60 ms", localcluster.Degradation{Delay: 60 * time.Millisecond})},
	{Name: "slow-leader-loss", Description: "Lose 10% of its packets",
		prepare: (*run).selectSlowLeader, evaluate: (*run).evaluateSlowLeader,
		inject: degradeNode("loses 10% of its packets", localcluster.Degradation{LossPercent: 10})},
	{Name: "slow-leader-connection", Description: "Make one of its connections drop its packets silently",
		prepare: (*run).selectSlowLeader, inject: (*run).blackholeConnection, evaluate: (*run).evaluateSlowLeader},
	{Name: "slow-leader-store", Description: "Block the syncs of its store",
		prepare: (*run).selectSlowLeader, evaluate: (*run).evaluateSlowLeader,
		inject: degradeNode("has a stalled store", localcluster.Degradation{IsStoreStalled: true})},
	{Name: "overload", Description: "Offer twice the highest rate", rateFactor: 2, prepare: (*run).prepareOverload, evaluate: (*run).evaluateOverload},
	{Name: "many-ranges", Description: "Split each region's stock into 20,000 ranges and offer 90% of the highest rate",
		rateFactor: 0.9, isIrreversible: true, prepare: (*run).splitStock, evaluate: (*run).evaluateAllRows},
	{Name: "reprice", Description: "Reprice half of the catalog in one UPDATE", prepare: repricing{}.prepare},
	{Name: "reprice-rollback", Description: "The same, rolled back", prepare: repricing{rollsBack: true}.prepare},
	{Name: "reprice-held-open", Description: "The same, held open for a minute before the commit", prepare: repricing{holdDuration: time.Minute}.prepare},
	{Name: "reprice-kill-leader", Description: "The same, with the global leader killed during the commit",
		prepare: repricing{killsLeader: true}.prepare, inject: (*run).killNodeDuringRepricing},
	{Name: "reprice-batches", Description: "Reprice half of the catalog in concurrent batches of 1,000 rows", prepare: repricing{batchSize: 1000}.prepare},
	{Name: "reprice-batches-kill-leader", Description: "The same, with the global leader killed halfway",
		prepare: repricing{batchSize: 1000, killsLeader: true}.prepare, inject: (*run).killNodeDuringRepricing},
	{Name: "reprice-small", prepare: (*run).addSmallRepricings,
		Description: "Reprice half of the catalog by 25 rows of a category, from 1,500 connections in another region"},
	{Name: "scan-and-retention", Description: "Write the sum of all regions' earlier orders, and delete the oldest tenth",
		prepare: (*run).prepareRetention, inject: (*run).runBatchStatements, evaluate: (*run).evaluateBackgroundWork},
	newBackgroundScenario("index-build", "Build an index on the orders",
		executeStatement("CREATE INDEX shop_orders_by_total ON orders (region, total)"), "DROP INDEX shop_orders_by_total"),
	newBackgroundScenario("table-rewrite", "Add a column with a volatile default to the order lines",
		executeStatement("ALTER TABLE order_lines ADD COLUMN sample float8 DEFAULT random()"), "ALTER TABLE order_lines DROP COLUMN sample"),
	newBackgroundScenario("load", "Copy as many rows as there are products into each region", (*run).loadTable, "DROP TABLE shop_loaded_rows"),
	newBackgroundScenario("backup", "Back up the cluster", executeStatement("COPY regionsql.backup TO STDOUT")),
	newBackgroundScenario("rebalancing", "Move half of each region's stock to another group", (*run).moveStock),
	newBackgroundScenario("rolling-restart", "Stop and start each node of the primary region in turn", (*run).restartPrimaryNodes),
	{Name: "all-shapes", Description: "Write 5% of the checkouts in each of the other shapes",
		prepare: (*run).addShapes, evaluate: (*run).evaluateOrdinaryRows},
	{Name: "price-churn", prepare: (*run).addPriceChurn,
		Description: "Change the price of each of the 16 best sellers every 2 s"},
	{Name: "flash-sale", Description: "Sell 200 units by single statements, at twice the highest rate",
		prepare: addFlashSale(shop.FlashSale{UnitCount: 200})},
	{Name: "flash-sale-checkouts", Description: "The same by full checkouts", prepare: addFlashSale(shop.FlashSale{UnitCount: 200, HasFullCheckouts: true})},
	{Name: "flash-sale-deep", Description: "Sell deep stock by single statements, at twice the highest rate", prepare: addFlashSale(shop.FlashSale{})},
	{Name: "flash-sale-deep-checkouts", Description: "The same by full checkouts", prepare: addFlashSale(shop.FlashSale{HasFullCheckouts: true})},
	newShapedSale("check", 200), newShapedSale("check", 0),
	newShapedSale("updated-at", 200), newShapedSale("updated-at", 0),
	newShapedSale("pipelined", 200), newShapedSale("pipelined", 0),
	newShapedSale("cte", 200), newShapedSale("cte", 0),
	// A row serves only a few exact values a second to other regions, so each has one unit.
	newShapedSale("returning", 5),
	{Name: "flash-sale-kill", Description: "Kill the home leader shortly before a sale by single statements sells out",
		prepare: addInterruptedSale(shop.FlashSale{}, true), inject: injectInMidSale((*run).killNode),
		evaluate: requireSaleRecovery(time.Second)},
	{Name: "flash-sale-kill-checkouts", Description: "The same by full checkouts",
		prepare: addInterruptedSale(shop.FlashSale{HasFullCheckouts: true}, true), inject: injectInMidSale((*run).killNode),
		evaluate: requireSaleRecovery(time.Second)},
	{Name: "flash-sale-isolate", Description: "Cut off a buying region shortly before a sale by single statements sells out",
		prepare: addInterruptedSale(shop.FlashSale{}, false), inject: injectInMidSale((*run).isolateRegion),
		evaluate: requireSaleRecovery(3 * time.Second)},
	{Name: "flash-sale-isolate-checkouts", Description: "The same by full checkouts",
		prepare: addInterruptedSale(shop.FlashSale{HasFullCheckouts: true}, false), inject: injectInMidSale((*run).isolateRegion),
		evaluate: requireSaleRecovery(3 * time.Second)},
}

var (
	catalogOperations = []string{shop.LocalCheckout, shop.ProductPage, shop.CategoryPage}
	localOperations   = append([]string{shop.AddToCart, shop.ViewCart, shop.OrderHistory}, catalogOperations...)
)

// selectRows returns the rows of the given operations, or of all if there are
// none, either in the region of the fault or outside it.
func (r *run) selectRows(isInRegion bool, operations ...string) []report.Row {
	return slices.DeleteFunc(slices.Clone(r.result.Rows), func(row report.Row) bool {
		return (row.Region == r.region) != isInRegion || len(operations) > 0 && !slices.Contains(operations, row.Operation)
	})
}

func (r *run) evaluateRegionalFailover() []report.Criterion {
	return []report.Criterion{
		report.RequireMaxLatency("local operations in "+r.region, r.selectRows(true, localOperations...), time.Second),
		report.RequireObjective("local operations elsewhere", r.selectRows(false, localOperations...)),
		r.requireLoadAfterFault(),
	}
}

func (r *run) requireNoStall() (criteria []report.Criterion) {
	for _, operation := range catalogOperations {
		criteria = append(criteria, report.RequireMaxLatency(operation+"s outside "+r.region, r.selectRows(false, operation), 100*time.Millisecond))
	}
	return criteria
}

func (r *run) evaluateGlobalFailover() []report.Criterion {
	return append(r.requireNoStall(), report.RequireMaxLatency("all operations", r.result.Rows, 3*time.Second), r.requireLoadAfterFault())
}

func (r *run) evaluateIsolation() []report.Criterion {
	const limit = 3 * time.Second
	commitCount := 0
	for _, row := range r.selectRows(true, shop.AddToCart, shop.LocalCheckout, shop.CrossRegionCheckout, shop.PriceChange) {
		for _, interval := range row.Timeline[min(len(row.Timeline), r.getFaultInterval()+int(limit/report.TimelineInterval)+1):] {
			commitCount += interval.Count - interval.FailureCount
		}
	}
	criteria := []report.Criterion{
		{Description: r.region + " rejects writes after 3 s", IsMet: commitCount == 0, Measured: fmt.Sprintf("%d committed", commitCount)},
		report.RequireMaxLatency("local operations elsewhere", r.selectRows(false, localOperations...), limit),
		r.requireLoadAfterFault(),
	}
	if r.region == r.target.PrimaryRegion {
		criteria = append(criteria, r.requireNoStall()...)
	}
	return criteria
}

func (r *run) evaluatePausedReplica() []report.Criterion {
	var criteria []report.Criterion
	for _, row := range r.selectRows(true, shop.CategoryPage, shop.StaleStockRead, shop.StockReadPrefix+r.target.PrimaryRegion) {
		var normal report.Milliseconds
		for _, interval := range row.Timeline[:min(len(row.Timeline), r.getFaultInterval())] {
			normal = max(normal, interval.P99)
		}
		criteria = append(criteria, report.Criterion{
			Description: fmt.Sprintf("the p99 of %s in %s is at most 25 ms above normal", row.Operation, r.region),
			IsMet:       row.P99 <= normal+25 && !normal.IsInfinite(),
			Measured:    fmt.Sprintf("%v ms; %v ms in the worst second before the pause", row.P99, normal),
		})
	}
	return criteria
}

func (r *run) evaluatePacketLoss() []report.Criterion {
	rows := append(r.selectRows(true, catalogOperations...), r.selectRows(false, catalogOperations...)...)
	return []report.Criterion{report.RequireObjective("local checkouts and catalog reads", rows)}
}

func (r *run) evaluateAllRows() []report.Criterion {
	return []report.Criterion{report.RequireObjective("all operations", r.result.Rows)}
}

// evaluateOrdinaryRows disregards the checkouts that have a shape, whose names extend those of the ordinary ones.
func (r *run) evaluateOrdinaryRows() []report.Criterion {
	rows := slices.DeleteFunc(slices.Clone(r.result.Rows), func(row report.Row) bool {
		return strings.HasPrefix(row.Operation, shop.LocalCheckout+" ") || strings.HasPrefix(row.Operation, shop.CrossRegionCheckout+" ")
	})
	return []report.Criterion{report.RequireObjective("ordinary checkouts and all other operations", rows)}
}

// getFaultInterval returns the index of the timeline interval in which the fault began.
func (r *run) getFaultInterval() int {
	return int(r.result.Events[0].OffsetSeconds / report.TimelineInterval.Seconds())
}
