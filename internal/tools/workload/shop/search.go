package shop

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

const (
	// Until both a passing and a failing rate are known, the factor between trial rates starts at
	// minSearchStep and is squared up to maxSearchStep, so a good first guess needs few trials.
	minSearchStep = 1.14
	maxSearchStep = 1.6
	// SearchPrecision is the ratio of the lowest failing rate to the highest passing one that ends a search.
	SearchPrecision = 1.07
	minSearchRate   = 50

	steeringDuration = 5 * time.Second
)

// FindSustainedRate is FindHighestRate with fewer long trials: trials of steeringDuration find the rate from which
// ConfirmRate starts.
func FindSustainedRate(ctx context.Context, target *client.Target, config Config) (*report.Report, error) {
	steered, err := FindHighestRate(ctx, target, ShortenForSteering(config))
	if err != nil || config.Duration <= steeringDuration || steered.GetRateAtObjective() == 0 {
		return steered, err
	}
	config.Rate = steered.OfferedRate
	return ConfirmRate(ctx, target, config)
}

// ShortenForSteering returns config for short trials. Those mostly leave out garbage collection and compaction,
// so they overstate the rate.
func ShortenForSteering(config Config) Config {
	config.Duration = min(config.Duration, steeringDuration)
	return config
}

// ConfirmRate lowers config.Rate until a trial meets the objective for all of config.Duration. It returns the
// last trial's report.
func ConfirmRate(ctx context.Context, target *client.Target, config Config) (*report.Report, error) {
	return lowerRateUntilMet(config.Rate, newTrialRunner(ctx, target, config))
}

func lowerRateUntilMet(rate float64, runTrial trialRunner) (*report.Report, error) {
	for ; ; rate /= SearchPrecision {
		result, err := runTrial(math.Round(rate))
		if err != nil {
			return nil, err
		}
		if result.IsObjectiveMet || len(result.Violations) > 0 || rate < minSearchRate {
			return result, nil
		}
	}
}

// FindHighestRate runs trials, starting at config.Rate, to find the highest rate
// that meets the latency objective, and returns that trial's report. It returns
// the last trial's report if that had a violation or no rate met the objective.
func FindHighestRate(ctx context.Context, target *client.Target, config Config) (*report.Report, error) {
	return searchRates(config.Rate, nil, newTrialRunner(ctx, target, config))
}

// FindHigherRate returns previous unless one trial of config meets the objective just above its
// rate. Then it continues as FindHighestRate does.
func FindHigherRate(ctx context.Context, target *client.Target, config Config, previous *report.Report) (*report.Report, error) {
	runTrial := newTrialRunner(ctx, target, config)
	result, err := runTrial(math.Ceil(previous.OfferedRate * SearchPrecision))
	if err != nil || len(result.Violations) > 0 {
		return result, err
	} else if !result.IsObjectiveMet {
		return previous, nil
	}
	return searchRates(result.OfferedRate*SearchPrecision, result, runTrial)
}

type trialRunner func(rate float64) (*report.Report, error)

func newTrialRunner(ctx context.Context, target *client.Target, config Config) trialRunner {
	progress := config.Progress
	config.Progress, config.StopsAtMiss = io.Discard, true
	return func(rate float64) (*report.Report, error) {
		config.Rate = rate
		fmt.Fprintf(progress, "Trying %g checkouts/s for %v: ", rate, config.Duration)
		result, err := Run(ctx, target, config)
		if err != nil {
			return nil, err
		}
		config.Seed = result.Seed + 1 // The next trial must not find its rows cached.
		fmt.Fprint(progress, report.FormatVerdict(result.IsObjectiveMet))
		if misses := result.ListMisses(); len(misses) > 0 {
			fmt.Fprintf(progress, " by %d rows, first %s in %s with p99 %v ms", len(misses), misses[0].Operation, misses[0].Region, misses[0].P99)
		}
		fmt.Fprintf(progress, "; %.0f s, server CPU %.2f ms, start delay p99 %v ms\n",
			result.DurationSeconds, float64(result.ServerCPUPerCheckout), result.StartDelayP99)
		return result, nil
	}
}

// searchRates starts at rate, above the passing trial best unless that is nil. It repeats the failed
// trial that would end the search, so that one disturbed trial cannot.
func searchRates(rate float64, best *report.Report, runTrial trialRunner) (*report.Report, error) {
	var failingRates []float64 // descending, with an entry for each failed trial above best
	for step := minSearchStep; ; step = min(step*step, maxSearchStep) {
		rate = math.Ceil(rate)
		result, err := runTrial(rate)
		if err != nil || len(result.Violations) > 0 {
			return result, err
		}
		isRepetition := slices.Contains(failingRates, rate)
		switch {
		case result.IsObjectiveMet && isRepetition:
			best, failingRates, step = result, failingRates[:len(failingRates)-1], minSearchStep
		case result.IsObjectiveMet:
			best = result
		case isRepetition:
			return cmp.Or(best, result), nil
		default:
			failingRates = append(failingRates, rate)
		}
		if len(failingRates) == 0 {
			rate *= step
		} else {
			rate = chooseRateUpTo(failingRates[len(failingRates)-1], best, step)
		}
	}
}

// chooseRateUpTo returns failingRate itself if no lower rate is left to try.
func chooseRateUpTo(failingRate float64, best *report.Report, step float64) float64 {
	switch {
	case best == nil && failingRate/step >= minSearchRate:
		return failingRate / step
	case best != nil && failingRate > best.OfferedRate*SearchPrecision+1:
		return math.Sqrt(best.OfferedRate * failingRate)
	}
	return failingRate
}
