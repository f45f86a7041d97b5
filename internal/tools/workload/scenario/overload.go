package scenario

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"regionsql/internal/tools/workload/affinity"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

const (
	// The pools have room for each operation to wait overloadQueueTime in a node, up to maxQueuedOperationCount
	// operations, so that the excess reaches the cluster. An arrival that still finds no connection is
	// dropped after overloadPoolTimeout.
	overloadQueueTime       = 50 * time.Millisecond
	maxQueuedOperationCount = 6000
	overloadPoolTimeout     = 100 * time.Millisecond

	driverCoreDivisor = 4

	minGoodputFraction = 0.8
	maxRefusalTime     = 500 * time.Millisecond
)

func (r *run) prepareOverload(context.Context) error {
	maxQueueTime := time.Duration(maxQueuedOperationCount / (r.config.Rate * shop.OperationsPerCheckout) * float64(time.Second))
	r.config.ServerQueueTime = min(overloadQueueTime, maxQueueTime)
	r.config.PoolTimeout = cmp.Or(r.config.PoolTimeout, overloadPoolTimeout)
	r.config.MayRefuseReads = func(string) bool { return true }
	return r.reserveDriverCores()
}

// reserveDriverCores keeps the nodes off a part of the cores, where the system allows it. Saturated nodes
// would otherwise leave the driver the share of one process, and it could not send the excess.
func (r *run) reserveDriverCores() error {
	cores, err := affinity.ListCores(os.Getpid())
	if err != nil || len(cores) < driverCoreDivisor {
		return nil
	}
	for _, id := range r.target.ListProcessIDs() {
		if allowed, _ := affinity.ListCores(id); !slices.Equal(allowed, cores) {
			return nil // The user has chosen the cores, or a node is down.
		}
	}
	nodeCores := cores[:len(cores)-len(cores)/driverCoreDivisor]
	fmt.Fprintf(r.config.Progress, "Restricting the nodes to %d of %d cores\n", len(nodeCores), len(cores))
	r.config.EndFaults = func() error { return affinity.PinProcesses(cores, r.target.ListProcessIDs()...) }
	return affinity.PinProcesses(nodeCores, r.target.ListProcessIDs()...)
}

// evaluateOverload also counts all operations, since refusing every query would leave more CPU for checkouts.
func (r *run) evaluateOverload() []report.Criterion {
	var slowest report.Milliseconds
	for _, failure := range r.result.Failures {
		slowest = max(slowest, failure.P99)
	}
	return []report.Criterion{
		requireGoodput("checkouts", r.result.CheckoutRate, r.highestRate),
		requireGoodput("operations", r.result.OperationRate, r.highestRate*shop.OperationsPerCheckout),
		{Description: fmt.Sprintf("the excess fails within %v", maxRefusalTime), IsMet: slowest <= report.ConvertDuration(maxRefusalTime),
			Measured: fmt.Sprintf("p99 %v ms for the slowest cause", slowest)},
	}
}

func requireGoodput(unit string, rate, highestRate float64) report.Criterion {
	return report.Criterion{
		Description: fmt.Sprintf("the goodput of %s stays above %g%% of the highest rate", unit, 100*minGoodputFraction),
		IsMet:       rate > minGoodputFraction*highestRate,
		Measured:    fmt.Sprintf("%.0f of %g a second, %.0f%%", rate, highestRate, 100*rate/highestRate),
	}
}
