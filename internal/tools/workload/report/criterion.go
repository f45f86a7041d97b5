package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Criterion is an objective beyond the latency table, with what was measured.
type Criterion struct {
	Description string `json:"description"`
	Measured    string `json:"measured"`
	IsMet       bool   `json:"met"`
}

// RequireMaxLatency requires that no operation of rows, which subject names, failed or took longer than limit.
func RequireMaxLatency(subject string, rows []Row, limit time.Duration) Criterion {
	criterion := Criterion{Description: fmt.Sprintf("%s take at most %v", subject, limit), Measured: "none ran"}
	if len(rows) > 0 {
		worst := slices.MaxFunc(rows, func(a, b Row) int { return cmp.Compare(a.Max, b.Max) })
		criterion.IsMet = worst.Max <= ConvertDuration(limit)
		criterion.Measured = fmt.Sprintf("%v ms for %s in %s", worst.Max, worst.Operation, worst.Region)
	}
	return criterion
}

// RequireP99 is met if no row's p99 exceeds limit.
func RequireP99(subject string, rows []Row, limit time.Duration) Criterion {
	var worst Row
	for _, row := range rows {
		if row.P99 >= worst.P99 {
			worst = row
		}
	}
	return Criterion{
		Description: fmt.Sprintf("%s have a p99 of at most %v", subject, limit),
		IsMet:       len(rows) > 0 && worst.P99 <= ConvertDuration(limit),
		Measured:    fmt.Sprintf("%v ms for %s in %s", worst.P99, worst.Operation, worst.Region),
	}
}

// RequireObjective requires that rows, which subject names, meet their latency objectives.
func RequireObjective(subject string, rows []Row) Criterion {
	metCount, objectiveCount := countObjectives(rows)
	return Criterion{
		Description: subject + " stay within the latency objective",
		IsMet:       metCount > 0 && metCount == objectiveCount,
		Measured:    fmt.Sprintf("%d of %d rows", metCount, objectiveCount),
	}
}

// countObjectives counts the rows that have an objective, and those among them that met it.
func countObjectives(rows []Row) (metCount, objectiveCount int) {
	for _, row := range rows {
		if row.P50Objective == 0 && row.P99Objective == 0 {
			continue
		}
		objectiveCount++
		if row.IsObjectiveMet {
			metCount++
		}
	}
	return metCount, objectiveCount
}
