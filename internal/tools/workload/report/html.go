package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
)

//go:embed report.html
var pageSource string

// The plot area of a chart in SVG units; report.html draws the margins around it.
const (
	plotWidth  = 480
	plotHeight = 180
	// The latency axis is logarithmic, from 10^minExponent to 10^maxExponent ms.
	minExponent = -1
	maxExponent = 4
	tickCount   = maxExponent - minExponent
)

// regionColors is the Okabe-Ito palette, which colour-blind readers can tell apart.
var regionColors = []string{"#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#000000"}

type page struct {
	*Report
	ColumnNames []string
	Legend      []line
	TimeTicks   []mark
	EventMarks  []mark
	Charts      []*chart
}

type chart struct {
	Title string
	Ticks []mark
	Lines []line
}

// mark is a labelled position on one axis.
type mark struct {
	Position float64
	Label    string
}

type line struct {
	Region       string
	Color        string
	Points       string
	MedianPoints string
	// ObjectivePosition is 0 for an operation without an objective.
	ObjectivePosition float64
	Failures          []mark
}

// WriteHTML writes a page that needs no other file, with a latency-over-time plot for each operation.
func (r *Report) WriteHTML(w io.Writer) error {
	parsed, err := template.New("report").Parse(pageSource)
	if err != nil {
		return err
	}
	p := &page{Report: r, ColumnNames: columnNames, Charts: []*chart{r.buildThroughputChart()}}
	for i := range tickCount + 1 {
		seconds := r.DurationSeconds * float64(i) / tickCount
		p.TimeTicks = append(p.TimeTicks, mark{r.getTimePosition(seconds), fmt.Sprintf("%.4g s", seconds)})
	}
	for _, event := range r.Events {
		p.EventMarks = append(p.EventMarks, mark{r.getTimePosition(event.OffsetSeconds), event.Description})
	}
	for _, row := range r.Rows {
		chart := p.getLatencyChart(row.Operation)
		chart.Lines = append(chart.Lines, r.buildLatencyLine(row, p.getColor(row.Region)))
	}
	return parsed.Execute(w, p)
}

func (p *page) getColor(region string) string {
	index := slices.IndexFunc(p.Legend, func(entry line) bool { return entry.Region == region })
	if index < 0 {
		index = len(p.Legend)
		p.Legend = append(p.Legend, line{Region: region, Color: regionColors[index%len(regionColors)]})
	}
	return p.Legend[index].Color
}

func (p *page) getLatencyChart(operation string) *chart {
	if index := slices.IndexFunc(p.Charts, func(c *chart) bool { return c.Title == operation }); index >= 0 {
		return p.Charts[index]
	}
	added := &chart{Title: operation}
	for exponent := minExponent; exponent <= maxExponent; exponent++ {
		latency := math.Pow10(exponent)
		added.Ticks = append(added.Ticks, mark{getLatencyPosition(Milliseconds(latency)), fmt.Sprintf("%g ms", latency)})
	}
	p.Charts = append(p.Charts, added)
	return added
}

func (r *Report) buildLatencyLine(row Row, color string) line {
	result := line{Region: row.Region, Color: color}
	if row.P99Objective > 0 {
		result.ObjectivePosition = getLatencyPosition(row.P99Objective)
	}
	var points, medianPoints strings.Builder
	for i, interval := range row.Timeline {
		x := r.getIntervalPosition(i)
		if interval.Count > 0 {
			fmt.Fprintf(&points, "%.1f,%.1f ", x, getLatencyPosition(interval.P99))
			fmt.Fprintf(&medianPoints, "%.1f,%.1f ", x, getLatencyPosition(interval.P50))
		}
		if interval.FailureCount > 0 {
			result.Failures = append(result.Failures, mark{x, fmt.Sprintf("%s: %d of %d failed", row.Region, interval.FailureCount, interval.Count)})
		}
	}
	result.Points, result.MedianPoints = points.String(), medianPoints.String()
	return result
}

func (r *Report) buildThroughputChart() *chart {
	rates := []float64{0}
	for _, row := range r.Rows {
		for i, interval := range row.Timeline {
			if i == len(rates) {
				rates = append(rates, 0)
			}
			rates[i] += float64(interval.Count-interval.FailureCount) / TimelineInterval.Seconds()
		}
	}
	step := max(1, slices.Max(rates)/tickCount)
	magnitude := math.Pow10(int(math.Log10(step)))
	step = math.Ceil(step/magnitude) * magnitude
	getPosition := func(rate float64) float64 { return plotHeight * (1 - rate/(step*tickCount)) }

	result := &chart{Title: "successful operations per second, all regions"}
	for i := range tickCount + 1 {
		result.Ticks = append(result.Ticks, mark{getPosition(step * float64(i)), fmt.Sprintf("%.0f", step*float64(i))})
	}
	var points strings.Builder
	for i, rate := range rates {
		fmt.Fprintf(&points, "%.1f,%.1f ", r.getIntervalPosition(i), getPosition(rate))
	}
	result.Lines = []line{{Region: "all regions", Color: "#444444", Points: points.String()}}
	return result
}

func (r *Report) getTimePosition(seconds float64) float64 {
	return plotWidth * min(1, seconds/r.DurationSeconds)
}

func (r *Report) getIntervalPosition(index int) float64 {
	return r.getTimePosition((float64(index) + 0.5) * TimelineInterval.Seconds())
}

func getLatencyPosition(latency Milliseconds) float64 {
	exponent := min(max(math.Log10(float64(latency)), minExponent), maxExponent)
	return plotHeight * (maxExponent - exponent) / tickCount
}
