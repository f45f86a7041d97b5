package sql

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	model "github.com/prometheus/client_model/go"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/sqltxn"
)

const (
	// maxFingerprints bounds the rows of the statement statistics. Further statements share one row.
	maxFingerprints     = 5000
	otherFingerprint    = "(other)"
	maxFingerprintBytes = 2048
	// slowLogInterval is the least time between two entries of the slow-statement log.
	slowLogInterval = 100 * time.Millisecond
)

// statementStatistics are the totals of the statements with one fingerprint.
type statementStatistics struct {
	fingerprint                                           string
	calls, errors, rows, retries, roundTrips, nanoseconds atomic.Int64
	lockWaitNanoseconds, globalCommits                    atomic.Int64
	profile                                               kv.StatementProfile
}

// newHistory returns the history of a statement with these statistics. One that shares them with unrelated statements
// learns its own locks.
func (t *statementStatistics) newHistory() sqltxn.History {
	history := sqltxn.History{Profile: &t.profile, GlobalCommits: &t.globalCommits}
	if t.fingerprint == otherFingerprint {
		history.Profile = new(kv.StatementProfile)
	}
	return history
}

type statisticsTable struct {
	mutex         sync.Mutex
	byFingerprint map[string]*statementStatistics
	lastSlowLog   time.Time
}

// getFingerprint returns the start of text without literals and comments, which may hold secrets.
func getFingerprint(text string) string {
	return strings.ToValidUTF8(parse.Redact(text[:min(len(text), maxFingerprintBytes)]), "")
}

func (t *statisticsTable) find(text string) *statementStatistics {
	fingerprint := getFingerprint(text)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byFingerprint == nil {
		t.byFingerprint = map[string]*statementStatistics{}
	} else if t.byFingerprint[fingerprint] == nil && len(t.byFingerprint) >= maxFingerprints {
		fingerprint = otherFingerprint
	}
	if t.byFingerprint[fingerprint] == nil {
		t.byFingerprint[fingerprint] = &statementStatistics{fingerprint: fingerprint}
	}
	return t.byFingerprint[fingerprint]
}

func (t *statisticsTable) list() []*statementStatistics {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.byFingerprint))
}

func (t *statisticsTable) allowSlowLog(now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.lastSlowLog) < slowLogInterval {
		return false
	}
	t.lastSlowLog = now
	return true
}

type metrics struct {
	duration                                                         prometheus.Histogram
	errors                                                           *prometheus.CounterVec
	commits, rollbacks, retries, roundTrips, forwards, parses, plans prometheus.Counter
	lockWait                                                         prometheus.Counter
}

func newMetrics(e *Engine) metrics {
	factory := promauto.With(e.config.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "regionsql_sql_" + name + "_total", Help: help})
	}
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "regionsql_sql_" + name, Help: help}, getValue)
	}
	addGauge("connections", "Open client sessions.", func() float64 { return float64(e.countSessions()) })
	addGauge("active_sessions", "Sessions that are running a request.", func() float64 {
		return float64(e.node.ActiveCount.Load())
	})
	addGauge("admission_waiters", "Transactions that wait for admission.", func() float64 {
		return float64(e.admission.CountWaiters())
	})
	return metrics{
		duration: factory.NewHistogram(prometheus.HistogramOpts{Name: "regionsql_sql_statement_duration_seconds",
			Help:    "Duration of client statements, retries included.",
			Buckets: prometheus.ExponentialBuckets(50e-6, 2, 19)}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{Name: "regionsql_sql_errors_total",
			Help: "Errors sent to clients."}, []string{"sqlstate"}),
		commits:    newCounter("commits", "Transactions that used data and committed."),
		rollbacks:  newCounter("rollbacks", "Transactions that failed or were rolled back."),
		retries:    newCounter("retries", "Statement restarts and transaction retries that clients did not see."),
		roundTrips: newCounter("cross_region_round_trips", "Sequential cross-region round trips of client statements."),
		lockWait:   newCounter("lock_wait_seconds", "Time that client statements waited for row locks."),
		forwards:   newCounter("forwarded_statements", "Statements shipped to their home region."),
		parses:     newCounter("parses", "Statements that missed the statement cache."),
		plans:      newCounter("plans", "Plans compiled."),
	}
}

// recordStatistics accounts for st at its gateway. It skips the counters that do not change, as all
// cores share them.
func (s *Session) recordStatistics(st *step, work sqltxn.Work, err error) {
	e, duration := s.engine, time.Since(s.execution.StatementTime)
	s.lastEnd = s.execution.StatementTime.Add(duration)
	// A replication command has no statistics.
	if st.prepared == nil || st.prepared.statement == nil || st.prepared.statement.statistics == nil {
		return
	}
	totals := st.prepared.statement.statistics
	e.metrics.duration.Observe(duration.Seconds())
	totals.calls.Add(1)
	totals.nanoseconds.Add(int64(duration))
	if err != nil {
		totals.errors.Add(1)
	} else if st.rowCount > 0 {
		totals.rows.Add(st.rowCount)
	}
	if work.LockWait > 0 {
		totals.lockWaitNanoseconds.Add(int64(work.LockWait))
		e.metrics.lockWait.Add(work.LockWait.Seconds())
	}
	if work.RetryCount > 0 || work.RoundTripCount > 0 {
		totals.retries.Add(work.RetryCount)
		totals.roundTrips.Add(work.RoundTripCount)
		e.metrics.roundTrips.Add(float64(work.RoundTripCount))
	}
	if duration >= s.settings.SlowStatementDuration && e.statistics.allowSlowLog(s.lastEnd) {
		e.config.Logger.Warn("slow statement", "duration", duration, "statement", getFingerprint(st.prepared.text),
			"user", s.loginRole.Name, "pid", s.pid,
			"rows", st.rowCount, "retries", work.RetryCount, "cross_region_round_trips", work.RoundTripCount,
			"sqlstate", pgerror.GetCode(err))
	}
}

func (e *Engine) recordError(err error, text string) {
	code := pgerror.GetCode(err)
	e.metrics.errors.WithLabelValues(code).Inc()
	if pgerrcode.IsInternalError(code) {
		e.config.Logger.Error("statement failed with an internal error", "error", err,
			"statement", getFingerprint(text))
	}
}

// Totals holds the values of a node's main metrics.
type Totals struct {
	ConnectionCount int              `json:"connectionCount"`
	CommitCount     float64          `json:"commitCount"`
	RollbackCount   float64          `json:"rollbackCount"`
	StatementCount  uint64           `json:"statementCount"`
	Durations       []DurationBucket `json:"durations"`
}

// DurationBucket counts the statements that took at most MaxSeconds.
type DurationBucket struct {
	MaxSeconds      float64 `json:"maxSeconds"`
	CumulativeCount uint64  `json:"cumulativeCount"`
}

// GetTotals returns the totals since the engine started.
func (e *Engine) GetTotals() Totals {
	durations := readMetric(e.metrics.duration).GetHistogram()
	totals := Totals{
		ConnectionCount: e.countSessions(), StatementCount: durations.GetSampleCount(),
		CommitCount:   readMetric(e.metrics.commits).GetCounter().GetValue(),
		RollbackCount: readMetric(e.metrics.rollbacks).GetCounter().GetValue(),
	}
	for _, bucket := range durations.GetBucket() {
		totals.Durations = append(totals.Durations, DurationBucket{bucket.GetUpperBound(), bucket.GetCumulativeCount()})
	}
	return totals
}

func readMetric(metric prometheus.Metric) *model.Metric {
	value := new(model.Metric)
	_ = metric.Write(value) // It never fails for a counter or a histogram.
	return value
}
