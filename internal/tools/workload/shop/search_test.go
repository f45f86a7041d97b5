package shop

import (
	"testing"

	"regionsql/internal/tools/workload/report"
)

func TestSearchConvergesFromAboveAndBelow(t *testing.T) {
	for _, capacity := range []float64{0, 130, 1000, 27_000} {
		result, err := searchRates(1000, nil, func(rate float64) (*report.Report, error) {
			return &report.Report{OfferedRate: rate, IsObjectiveMet: rate <= capacity}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		if rate := result.GetRateAtObjective(); rate > capacity || rate < capacity/SearchPrecision-1 {
			t.Errorf("found rate %g for capacity %g", rate, capacity)
		}
	}
}

func TestOneDisturbedTrialDoesNotEndASearch(t *testing.T) {
	const capacity = 3000
	for disturbedIndex := range 12 {
		trialIndex := -1
		result, err := searchRates(1000, nil, func(rate float64) (*report.Report, error) {
			trialIndex++
			return &report.Report{OfferedRate: rate, IsObjectiveMet: rate <= capacity && trialIndex != disturbedIndex}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		if rate := result.GetRateAtObjective(); rate > capacity || rate < capacity/SearchPrecision-1 {
			t.Errorf("found rate %g with trial %d disturbed, expected about %d", rate, disturbedIndex, capacity)
		}
	}
}

func TestConfirmationCorrectsAnEstimateInEitherDirection(t *testing.T) {
	for _, capacity := range []float64{0, 300, 800, 1000, 1700} {
		result, err := bracketRate(1000, func(rate float64) (*report.Report, error) {
			return &report.Report{OfferedRate: rate, IsObjectiveMet: rate <= capacity}, nil
		})
		if rate := result.GetRateAtObjective(); err != nil || rate > capacity || rate < capacity/SearchPrecision-1 {
			t.Errorf("confirmed %g with error %v, expected a rate just below %g", rate, err, capacity)
		}
	}
}
