package kv

import "sync/atomic"

const (
	// MinPredictorHits is the number of consecutive hits after which a Predictor is confident.
	MinPredictorHits = 64
	// mispredictionPenalty is the number of further hits that it needs after a costly miss.
	mispredictionPenalty = 1024
)

// Predictor is a saturating counter of the consecutive executions of a statement for which an optimization was, or would
// have been, right. The zero value is not confident. It is safe for concurrent use, and is not written while saturated.
type Predictor struct{ hitCount atomic.Int32 }

// IsConfident reports whether the next execution should use the optimization.
func (p *Predictor) IsConfident() bool { return p.hitCount.Load() >= MinPredictorHits }

// RecordHit counts an execution that the optimization suited.
func (p *Predictor) RecordHit() {
	if !p.IsConfident() {
		p.hitCount.Add(1)
	}
}

// RecordMiss restarts the count. It keeps a penalty.
func (p *Predictor) RecordMiss() {
	if count := p.hitCount.Load(); count > 0 {
		p.hitCount.CompareAndSwap(count, 0)
	}
}

// RecordCostlyMiss is RecordMiss for an execution that the optimization has delayed or failed.
func (p *Predictor) RecordCostlyMiss() { p.hitCount.Store(-mispredictionPenalty) }
