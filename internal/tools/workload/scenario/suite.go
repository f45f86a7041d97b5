package scenario

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

// AllScenarios is the name that selects every scenario.
const AllScenarios = "all"

//go:embed index.html
var indexSource string

// Select returns the named scenarios, with those that leave the cluster changed at the end.
func Select(names []string) ([]Scenario, error) {
	var reversible, irreversible []Scenario
	for _, name := range names {
		matches := slices.DeleteFunc(slices.Clone(Scenarios), func(s Scenario) bool { return name != s.Name && name != AllScenarios })
		if len(matches) == 0 {
			return nil, fmt.Errorf("unknown scenario %q: --help lists them", name)
		}
		for _, match := range matches {
			if match.isIrreversible {
				irreversible = append(irreversible, match)
			} else {
				reversible = append(reversible, match)
			}
		}
	}
	return append(reversible, irreversible...), nil
}

// Outcome is the report of one scenario.
type Outcome struct {
	Name string `json:"scenario"`
	*report.Report
}

// Suite holds the outcomes of scenarios that ran in turn on one cluster.
type Suite []Outcome

// RunSuite runs scenarios in turn, and stops after one that fails or finds a violation. Unless
// outputDirectory is empty, it receives a page for each scenario as that ends, and index.html.
func RunSuite(ctx context.Context, cluster *localcluster.Cluster, scenarios []Scenario, config shop.Config, outputDirectory string) (suite Suite, _ error) {
	for i, chosen := range scenarios {
		fmt.Fprintf(config.Progress, "Scenario %d of %d: %s\n", i+1, len(scenarios), chosen.Name)
		result, err := chosen.Run(ctx, cluster, config)
		if err != nil {
			return suite, fmt.Errorf("scenario %s: %w", chosen.Name, err)
		}
		suite = append(suite, Outcome{chosen.Name, result})
		if outputDirectory != "" {
			err = suite.writeLatestPages(outputDirectory)
		}
		if err != nil || len(result.Violations) > 0 {
			return suite, err
		}
	}
	return suite, nil
}

func (s Suite) writeLatestPages(outputDirectory string) error {
	latest := s[len(s)-1]
	for name, write := range map[string]func(io.Writer) error{latest.Name: latest.WriteHTML, "index": s.writeIndex} {
		var page bytes.Buffer
		if err := write(&page); err != nil {
			return err
		}
		if err := renameio.WriteFile(filepath.Join(outputDirectory, name+".html"), page.Bytes(), 0o666); err != nil {
			return err
		}
	}
	return nil
}

func (s Suite) writeIndex(w io.Writer) error {
	return template.Must(template.New("index").Funcs(template.FuncMap{"formatVerdict": report.FormatVerdict}).Parse(indexSource)).Execute(w, s)
}

// ListVerdicts returns the scenario's criteria and the result of its checks.
func (o Outcome) ListVerdicts() []report.Criterion {
	return append(slices.Clone(o.Criteria), report.Criterion{
		Description: "every answer is correct", IsMet: len(o.Violations) == 0, Measured: fmt.Sprintf("%d kinds of violation", len(o.Violations))})
}

func (o Outcome) listMisses() []report.Criterion {
	return slices.DeleteFunc(o.ListVerdicts(), func(verdict report.Criterion) bool { return verdict.IsMet })
}

// RequireObjectives returns an error that names the scenarios with a missed objective, or nil.
func (s Suite) RequireObjectives() error {
	var names []string
	for _, outcome := range s {
		if len(outcome.listMisses()) > 0 {
			names = append(names, outcome.Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("an objective was missed in %s", strings.Join(names, ", "))
	}
	return nil
}

// WriteText prints each report, and then the objectives that were missed.
func (s Suite) WriteText(w io.Writer) {
	for _, outcome := range s {
		outcome.WriteText(w)
		fmt.Fprintln(w)
	}
	for _, outcome := range s {
		misses := outcome.listMisses()
		fmt.Fprintf(w, "%s: %s\n", outcome.Name, report.FormatVerdict(len(misses) == 0))
		for _, miss := range misses {
			fmt.Fprintf(w, "    %s (%s)\n", miss.Description, miss.Measured)
		}
	}
}
