package scenario

import (
	"testing"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

func TestIsolationCriteria(t *testing.T) {
	// West is cut off at 2 s.
	evaluate := func(westCommitOffset, eastLatency time.Duration) (isRejecting, isAvailable bool) {
		west, east := &report.Series{Region: "west", Operation: shop.AddToCart}, &report.Series{Region: "east", Operation: shop.AddToCart}
		west.Record(westCommitOffset, time.Millisecond)
		west.RecordFailure(9 * time.Second)
		east.Record(3*time.Second, eastLatency)
		r := &run{region: "west", target: &client.Target{PrimaryRegion: "east"}, result: &report.Report{Events: []report.Event{{OffsetSeconds: 2}}}}
		r.result.SetRows([]*report.Series{west, east})
		criteria := r.evaluateIsolation()
		return criteria[0].IsMet, criteria[1].IsMet
	}
	if isRejecting, isAvailable := evaluate(4*time.Second, 2*time.Second); !isRejecting || !isAvailable {
		t.Errorf("within both limits: verdicts %t and %t", isRejecting, isAvailable)
	}
	if isRejecting, isAvailable := evaluate(6*time.Second, 4*time.Second); isRejecting || isAvailable {
		t.Errorf("beyond both limits: verdicts %t and %t", isRejecting, isAvailable)
	}
}

func TestFaultAtTheEndOfTheMixMissesItsObjective(t *testing.T) {
	evaluators := []func(*run) []report.Criterion{
		(*run).evaluateRecovery, (*run).evaluateIsolation, (*run).evaluateGlobalFailover, (*run).evaluateRegionalFailover,
	}
	for index, evaluate := range evaluators {
		countMisses := func(faultOffsetSeconds float64) (count int) {
			r := &run{region: "west", target: new(client.Target), config: shop.Config{Duration: 8 * time.Second}}
			r.result = &report.Report{Events: []report.Event{{OffsetSeconds: faultOffsetSeconds}}}
			for _, criterion := range evaluate(r) {
				if !criterion.IsMet {
					count++
				}
			}
			return count
		}
		if early, late := countMisses(2), countMisses(7); late != early+1 {
			t.Errorf("evaluator %d: %d misses with a fault at 2 of 8 s and %d with one at 7 s, expected one more", index, early, late)
		}
	}
}

func TestSlowLeaderCriterionIgnoresOnlyTheHandover(t *testing.T) {
	// The leader slows down at 2 s.
	for slowOffset, isMet := range map[time.Duration]bool{6 * time.Second: true, 7 * time.Second: false} {
		series := &report.Series{Region: "west", Operation: shop.LocalCheckout}
		series.Objective.P99 = 25 * time.Millisecond
		series.Record(slowOffset, time.Second)
		series.Record(9*time.Second, time.Millisecond)
		r := &run{region: "west", result: &report.Report{Events: []report.Event{{OffsetSeconds: 2}}}}
		r.result.SetRows([]*report.Series{series})
		if criterion := r.evaluateSlowLeader()[0]; criterion.IsMet != isMet {
			t.Errorf("with a slow checkout at %v: %+v", slowOffset, criterion)
		}
	}
}

func TestSaleCriterionJudgesOnlyTheRowsOfTheSale(t *testing.T) {
	for slowOperation, isMet := range map[string]bool{shop.AddToCart: true, shop.FlashSaleSoldOut: false} {
		confirmed, slow := &report.Series{Operation: shop.FlashSaleConfirmed}, &report.Series{Operation: slowOperation}
		confirmed.Objective.P99, slow.Objective.P99 = time.Second, time.Second
		confirmed.Record(0, time.Millisecond)
		slow.Record(0, 2*time.Second)
		r := &run{result: new(report.Report)}
		r.result.SetRows([]*report.Series{confirmed, slow})
		if criterion := r.evaluateSaleRows(); criterion.IsMet != isMet {
			t.Errorf("with a slow %s: %+v", slowOperation, criterion)
		}
	}
}
