package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/shop"
)

const (
	// repricingDuration is the time that the mix runs on for a repricing, besides its hold duration.
	repricingDuration = 20 * time.Second
	// killDelay after a COMMIT is sent, its changes are on their way to the other regions.
	killDelay = 200 * time.Millisecond
)

// repricing describes a variant of repricing half of the catalog.
type repricing struct {
	// batchSize is the approximate number of rows in a transaction. Zero means all.
	batchSize              int
	holdDuration           time.Duration
	rollsBack, killsLeader bool
}

func (p repricing) prepare(r *run, ctx context.Context) error {
	r.config.Repricing = &shop.Repricing{BatchCount: 1, HoldDuration: p.holdDuration, RollsBack: p.rollsBack}
	if p.batchSize > 0 {
		r.config.Repricing.BatchCount = max(1, r.dataset.ProductCount/2/p.batchSize)
	}
	if p.holdDuration > 0 {
		// The repricing has the last three quarters of the run.
		r.config.Duration = max(r.config.Duration, ((p.holdDuration + repricingDuration) * 4 / 3).Round(time.Second))
	}
	if !p.killsLeader {
		return nil
	}
	// The killed node restarts only after the repricing, which needs another gateway until then.
	if nodeCount := len(r.target.ListNodes(r.target.PrimaryRegion)); nodeCount < 2 {
		return fmt.Errorf("this scenario needs at least 2 nodes in the primary region %s, which has %d: raise --nodes-per-region", r.target.PrimaryRegion, nodeCount)
	}
	r.repricingHalfway = make(chan struct{})
	r.config.Repricing.OnHalfway = func() { close(r.repricingHalfway) }
	return r.selectGlobalLeader(ctx)
}

func (r *run) addSmallRepricings(context.Context) error {
	const batchSize, connectionCount = 25, 1500
	r.config.Repricing = &shop.Repricing{
		BatchCount: r.dataset.ProductCount / 2 / batchSize, BatchSize: batchSize, UsesCategoryIndex: true,
		ConnectionCount: connectionCount, Region: r.region,
	}
	return nil
}

func (r *run) addPriceChurn(ctx context.Context) error {
	r.config.HasPriceChurn = true
	return r.addShapes(ctx)
}

// addShapes mixes in every shape of checkout, unless the caller has chosen some.
func (r *run) addShapes(context.Context) error {
	const shapePercentage = 5
	if len(r.config.ShapePercentages) == 0 {
		r.config.ShapePercentages = map[string]int{}
		for _, name := range shop.ListShapeNames() {
			r.config.ShapePercentages[name] = shapePercentage
		}
	}
	return nil
}

func (r *run) killNodeDuringRepricing(ctx context.Context) (string, error) {
	select {
	case <-r.repricingHalfway:
	case <-ctx.Done():
	case <-time.After(r.config.Duration + repricingDuration):
		return "", errors.New("the repricing did not reach its commit during the run")
	}
	if err := ctxtime.Sleep(ctx, killDelay); err != nil {
		return "", err
	}
	return r.killNode(ctx)
}
