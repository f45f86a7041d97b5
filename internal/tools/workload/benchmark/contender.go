package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"regionsql/internal/tools/workload/affinity"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

const (
	// Pool sizes are doubled or halved from initialConnectionsPerCore, between 1 and maxConnectionsPerCore.
	initialConnectionsPerCore = 8
	maxConnectionsPerCore     = 32
	// readConnectionsPerCore sizes PostgreSQL's read pool at the objective. Idle connections cost nothing.
	readConnectionsPerCore = 6
	// writeConnectionsPerCore is where the tuning of its write pool starts. Short trials favour a small pool, which
	// is slow to work off the backlog after a stall.
	writeConnectionsPerCore = 16

	// A saturation trial offers saturationFactor times the highest known throughput, and counts only if
	// at most maxCommittedFraction of that commits. The driver drops the excess after saturationPoolTimeout.
	saturationFactor      = 1.5
	maxCommittedFraction  = 0.9
	saturationPoolTimeout = 50 * time.Millisecond
	// firstSearchFraction of the saturation throughput is where the first search starts.
	firstSearchFraction = 0.75
)

// Measurements holds a value for each round.
type Measurements struct {
	Rates     []float64             `json:"checkouts_per_second"`
	ServerCPU []report.Milliseconds `json:"server_cpu_ms_per_checkout"`
	// ConnectionCount is the best pool size, or 0 if the pools grow on demand.
	ConnectionCount int `json:"connection_count,omitempty"`
}

func (m *Measurements) add(rate float64, trial *report.Report) {
	m.Rates, m.ServerCPU = append(m.Rates, rate), append(m.ServerCPU, trial.ServerCPUPerCheckout)
}

// Contender is one system under one distribution of products.
type Contender struct {
	System       string `json:"system"`
	Distribution string `json:"distribution"`
	// AtObjective has the highest offered rates that met the latency objective, and the size of the write pool.
	AtObjective Measurements `json:"at_objective"`
	// AtSaturation has the committed rates while one pool for the whole mix was exhausted.
	AtSaturation Measurements `json:"at_saturation"`

	system    system
	target    *client.Target // valid during a round
	mix       shop.Config
	coreCount int
	// saturatingRate is the offered rate of the next saturation trial.
	saturatingRate float64
}

// runRound adds one measurement at the objective, and optionally one at saturation.
func (c *Contender) runRound(ctx context.Context, serverCores []int, measuresSaturation bool) (err error) {
	c.target, err = c.system.resume(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.system.suspend(ctx)) }()
	if err := affinity.PinProcesses(serverCores, c.target.ListProcessIDs()...); err != nil {
		return err
	}
	if measuresSaturation {
		if err := c.measureSaturation(ctx); err != nil {
			return err
		}
		if len(c.AtObjective.Rates) == 0 {
			c.mix.Rate = math.Ceil(firstSearchFraction * c.AtSaturation.Rates[0])
		}
	}
	return c.measureAtObjective(ctx)
}

// measureSaturation chooses the pool size in the first round.
func (c *Contender) measureSaturation(ctx context.Context) error {
	measured := &c.AtSaturation
	measured.ConnectionCount = cmp.Or(measured.ConnectionCount, initialConnectionsPerCore*c.coreCount)
	best, err := c.runSaturationTrial(ctx, measured.ConnectionCount)
	if err == nil && len(measured.Rates) == 0 {
		measured.ConnectionCount, err = tunePoolSize(measured.ConnectionCount, c.coreCount, func(size int) (bool, error) {
			result, err := c.runSaturationTrial(ctx, size)
			if err != nil || result.CheckoutRate <= best.CheckoutRate {
				return false, err
			}
			best = result
			return true, nil
		})
	}
	if err == nil {
		measured.add(best.CheckoutRate, best)
	}
	return err
}

func (c *Contender) runSaturationTrial(ctx context.Context, connectionCount int) (*report.Report, error) {
	mix := shop.ShortenForSteering(c.mix)
	mix.SharedConnectionCount, mix.PoolTimeout, mix.Progress = connectionCount, saturationPoolTimeout, io.Discard
	for mix.Rate = cmp.Or(c.saturatingRate, mix.Rate); ; mix.Rate *= 2 {
		result, err := requireCorrectAnswers(shop.Run(ctx, c.target, mix))
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(c.mix.Progress, "Offering %g checkouts/s on %d connections: %.0f/s committed\n", mix.Rate, connectionCount, result.CheckoutRate)
		if result.CheckoutRate <= maxCommittedFraction*mix.Rate {
			c.saturatingRate = max(c.saturatingRate, math.Ceil(saturationFactor*result.CheckoutRate))
			return result, nil
		}
	}
}

// measureAtObjective estimates the rate in short trials, and then finds the one that holds for the whole duration.
func (c *Contender) measureAtObjective(ctx context.Context) error {
	measured, mix := &c.AtObjective, c.mix
	if c.target.IsPostgreSQL {
		initialCount := cmp.Or(c.AtSaturation.ConnectionCount, writeConnectionsPerCore*c.coreCount)
		measured.ConnectionCount = cmp.Or(measured.ConnectionCount, max(c.coreCount, initialCount))
		mix.ReadConnectionCount = readConnectionsPerCore * c.coreCount
	}
	best, err := c.steerSearch(ctx, mix)
	if err != nil {
		return err
	}
	if best.IsObjectiveMet {
		if err := c.system.prepareLongTrials(ctx); err != nil {
			return err
		}
		c.mix.Rate = best.OfferedRate
		mix.Rate, mix.WriteConnectionCount = best.OfferedRate, measured.ConnectionCount
		best, err = requireCorrectAnswers(shop.ConfirmRate(ctx, c.target, mix))
		if err != nil {
			return err
		}
	}
	measured.add(best.GetRateAtObjective(), best)
	return nil
}

// steerSearch continues PostgreSQL's search with each adjacent pool size that meets the objective at a higher rate.
func (c *Contender) steerSearch(ctx context.Context, mix shop.Config) (*report.Report, error) {
	measured := &c.AtObjective
	mix.WriteConnectionCount = measured.ConnectionCount
	best, err := requireCorrectAnswers(shop.EstimateRate(ctx, c.target, mix))
	if err != nil || !c.target.IsPostgreSQL {
		return best, err
	}
	measured.ConnectionCount, err = tunePoolSize(measured.ConnectionCount, c.coreCount, func(size int) (bool, error) {
		fmt.Fprintf(mix.Progress, "With %d write connections:\n", size)
		mix.WriteConnectionCount = size
		result, err := requireCorrectAnswers(shop.RaiseEstimate(ctx, c.target, mix, best))
		if err != nil || result == best {
			return false, err
		}
		best = result
		return true, nil
	})
	return best, err
}

// tunePoolSize doubles size, or failing that halves it, for as long as isBetter reports an improvement.
func tunePoolSize(size, coreCount int, isBetter func(size int) (bool, error)) (int, error) {
	bestSize := size
	for _, getNext := range []func() int{func() int { return bestSize * 2 }, func() int { return bestSize / 2 }} {
		for next := getNext(); next >= coreCount && next <= maxConnectionsPerCore*coreCount; next = getNext() {
			if ok, err := isBetter(next); err != nil {
				return 0, err
			} else if !ok {
				break
			}
			bestSize = next
		}
		if bestSize != size {
			break
		}
	}
	return bestSize, nil
}

func requireCorrectAnswers(result *report.Report, err error) (*report.Report, error) {
	if err == nil && len(result.Violations) > 0 {
		return nil, fmt.Errorf("wrong answers: %v", result.Violations)
	}
	return result, err
}
