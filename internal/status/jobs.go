package status

import (
	"cmp"
	"context"
	"slices"
	"time"

	"regionsql/internal/jobs"
	"regionsql/internal/kv"
)

const (
	maxListedJobs = 20
	// maxEndedJobAge is how long the page shows a job after its end.
	maxEndedJobAge = 10 * time.Minute
	// maxJobStaleness keeps a brief outage of the global group from delaying the page, and jobReadTimeout a long one.
	maxJobStaleness = 30 * time.Second
	jobReadTimeout  = 100 * time.Millisecond
)

// Job is a part of a row of regionsql.jobs.
type Job struct {
	// ID is a string in JSON, because it exceeds the precision of a JavaScript number.
	ID          int64  `json:"id,string"`
	Kind        string `json:"kind"`
	State       string `json:"state"`
	Description string `json:"description"`
	// Fraction is nil if the progress is unknown.
	Fraction      *float64 `json:"fraction"`
	RowCount      int64    `json:"rowCount"`
	RowsPerSecond float64  `json:"rowsPerSecond"`
	LastError     string   `json:"lastError"`
}

// listJobs returns the jobs that user may see: first those with an error, and last the scheduled ones. Otherwise the
// active ones, oldest first, precede those that ended last.
func (p *Page) listJobs(ctx context.Context, user string) []Job {
	catalog, _, catalogErr := p.Engine.ReadRecentCatalog(ctx)
	statuses, err := p.Health.Jobs.ListStatuses(ctx,
		kv.StatementOptions{MaxStaleness: maxJobStaleness, UnavailableTimeout: jobReadTimeout})
	if catalogErr != nil || err != nil {
		return nil
	}
	role, now, listed := catalog.FindRole(user), time.Now(), []Job{}
	getAge := func(job jobs.Status) time.Duration { return now.Sub(cmp.Or(job.EndTime, now)).Abs() }
	statuses = slices.DeleteFunc(statuses, func(job jobs.Status) bool {
		return role == nil || !catalog.CanManageWorkOf(role.OID, job.Owner) || getAge(job) > maxEndedJobAge
	})
	slices.SortFunc(statuses, func(a, b jobs.Status) int {
		return cmp.Or(rankJob(a)-rankJob(b), cmp.Compare(getAge(a), getAge(b)), a.CreateTime.Compare(b.CreateTime))
	})
	for _, status := range statuses {
		job := Job{
			ID: status.ID, Kind: status.Kind, State: status.State, Description: status.Description,
			RowCount: status.RowCount, RowsPerSecond: status.RowsPerSecond, LastError: status.ErrorText,
		}
		if status.ErrorText != "" && !status.ErrorTime.IsZero() {
			job.LastError = status.ErrorTime.UTC().Format(time.RFC3339) + ": " + status.ErrorText
		}
		if status.Fraction >= 0 {
			job.Fraction = &status.Fraction
		}
		listed = append(listed, job)
	}
	return listed
}

// rankJob keeps the many periodic jobs of expiry and garbage collection from displacing those that need attention.
func rankJob(job jobs.Status) int {
	switch {
	case job.ErrorText != "":
		return 0
	case job.State == "scheduled" || job.Kind == "row expiry":
		return 2
	}
	return 1
}
