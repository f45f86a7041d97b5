package jobs

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"regionsql/internal/jobs/jobspb"
)

type metrics struct {
	active              *prometheus.GaugeVec
	ended, errors, rows *prometheus.CounterVec
	pauses              prometheus.Counter
}

// newMetrics registers nothing if registerer is nil.
func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	return metrics{
		active: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "regionsql_jobs_active",
			Help: "Jobs that have not ended. Only the global leader reports them."}, []string{"kind", "state"}),
		ended:  newCounters("regionsql_jobs_ended_total", "Jobs that this node has ended.", "kind", "state"),
		errors: newCounters("regionsql_jobs_errors_total", "Errors of jobs, retried ones included.", "kind"),
		rows:   newCounters("regionsql_jobs_rows_total", "Rows that this node has processed for jobs.", "kind"),
		pauses: factory.NewCounter(prometheus.CounterOpts{Name: "regionsql_jobs_pause_seconds_total",
			Help: "Time for which batches of jobs have yielded to other work."}),
	}
}

func (m *metrics) setActiveJobs(records []*jobspb.Record) {
	m.active.Reset()
	for _, record := range records {
		m.active.WithLabelValues(record.Kind, describeState(record)).Inc()
	}
}
