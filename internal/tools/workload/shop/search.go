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

// FindSustainedRate is ConfirmRate from the result of EstimateRate.
func FindSustainedRate(ctx context.Context, target *client.Target, config Config) (*report.Report, error) {
	steered, err := EstimateRate(ctx, target, config)
	if err != nil || steered.GetRateAtObjective() == 0 {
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

// ConfirmRate runs trials of config.Duration, starting at config.Rate, until one has met the objective and one has
// missed it within SearchPrecision. It returns the former's report, or the last one if that had a violation or
// no rate met the objective.
func ConfirmRate(ctx context.Context, target *client.Target, config Config) (*report.Report, error) {
	config.StopsAtMiss, config.MaxExtension = true, config.Duration
	return bracketRate(config.Rate, newTrialRunner(ctx, target, config))
}

func bracketRate(rate float64, runTrial trialRunner) (best *report.Report, _ error) {
	failingRate := math.Inf(1)
	for step := SearchPrecision; ; step = min(step*step, maxSearchStep) {
		rate = math.Round(rate)
		result, err := runTrial(rate)
		if err != nil || len(result.Violations) > 0 {
			return result, err
		}
		if result.IsObjectiveMet {
			best = result
		} else {
			failingRate = rate
		}
		if math.IsInf(failingRate, 1) {
			rate *= step
		} else if rate = chooseRateUpTo(failingRate, best, step); rate == failingRate {
			return cmp.Or(best, result), nil
		}
	}
}

// EstimateRate runs short trials, starting at config.Rate, to find the highest rate at which none predicts a miss,
// and returns that trial's report with IsObjectiveMet set. It returns the last trial's report if that had a
// violation or there is no such rate. Only ConfirmRate shows that a rate meets the objective.
func EstimateRate(ctx context.Context, target *client.Target, config Config) (*report.Report, error) {
	return searchRates(config.Rate, nil, newSteeringRunner(ctx, target, config))
}

// RaiseEstimate returns previous if one trial of config predicts a miss just above its
// rate. Otherwise it continues as EstimateRate does.
func RaiseEstimate(ctx context.Context, target *client.Target, config Config, previous *report.Report) (*report.Report, error) {
	runTrial := newSteeringRunner(ctx, target, config)
	result, err := runTrial(math.Ceil(previous.OfferedRate * SearchPrecision))
	if err != nil || len(result.Violations) > 0 {
		return result, err
	} else if !result.IsObjectiveMet {
		return previous, nil
	}
	return searchRates(result.OfferedRate*SearchPrecision, result, runTrial)
}

type trialRunner func(rate float64) (*report.Report, error)

func newSteeringRunner(ctx context.Context, target *client.Target, config Config) trialRunner {
	runTrial := newTrialRunner(ctx, target, ShortenForSteering(config))
	return func(rate float64) (*report.Report, error) {
		result, err := runTrial(rate)
		if err == nil {
			result.IsObjectiveMet = !result.PredictsMiss()
		}
		return result, err
	}
}

func newTrialRunner(ctx context.Context, target *client.Target, config Config) trialRunner {
	progress := config.Progress
	config.Progress = io.Discard
	return func(rate float64) (*report.Report, error) {
		config.Rate = rate
		fmt.Fprintf(progress, "Trying %g/s: ", rate)
		result, err := Run(ctx, target, config)
		if err != nil {
			return nil, err
		}
		config.Seed = result.Seed + 1 // The next trial must not find its rows cached.
		worst := result.FindWorstRow()
		fmt.Fprintf(progress, "%s in %.0f s; %d rows missed; %s in %s %.1f%% slow; CPU %.2f ms; start delay %v ms\n",
			report.FormatVerdict(result.IsObjectiveMet), result.DurationSeconds, len(result.ListMisses()),
			worst.Operation, worst.Region, worst.GetMissPercentage(), float64(result.ServerCPUPerCheckout), result.StartDelayP99)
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
