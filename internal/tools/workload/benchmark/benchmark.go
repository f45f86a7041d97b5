// Package benchmark compares regionsql with a tuned PostgreSQL on the checkout
// mix. Each keeps three copies of the data in one region and acknowledges a
// commit once two are durable. They run on the same cores, in alternation.
package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/affinity"
	"regionsql/internal/tools/workload/postgres"
	"regionsql/internal/tools/workload/shop"
)

// Config describes a comparison.
type Config struct {
	// SystemNames holds some of ListSystemNames.
	SystemNames []string
	// Binaries are the regionsql executables to compare. An empty name means the running one.
	Binaries []string
	// Cluster describes regionsql's cluster. Its Directory and Binary are ignored.
	Cluster localcluster.Options
	// MeasuresSaturation adds the throughput without a latency objective to each round.
	MeasuresSaturation bool
	// Mix configures each trial. Its Rate is that of the first trial, and a reported rate has held for its Duration.
	Mix     shop.Config
	Dataset shop.Dataset
	// Distribution, if not empty, limits the comparison to "zipf" or "uniform" products.
	Distribution string
	// RoundCount is the number of searches for each system and distribution.
	RoundCount int
	// ServerCoreCount is the number of cores for the servers; the driver gets the rest. Zero means half.
	ServerCoreCount int
	// Directory receives regionsql's data.
	Directory string
	// PostgresBinDirectory is passed to postgres.Start.
	PostgresBinDirectory string
}

func (c *Config) validate(coreCount int) error {
	if c.ServerCoreCount < 1 || c.ServerCoreCount >= coreCount || c.RoundCount < 1 {
		return fmt.Errorf("server core count %d must be between 1 and %d, and round count %d must be positive",
			c.ServerCoreCount, coreCount-1, c.RoundCount)
	}
	if !slices.Contains([]string{"", "zipf", "uniform"}, c.Distribution) {
		return fmt.Errorf(`distribution %q is neither "zipf" nor "uniform"`, c.Distribution)
	}
	for _, name := range c.SystemNames {
		if !slices.Contains(ListSystemNames(), name) {
			return fmt.Errorf("system %q is not one of %q", name, ListSystemNames())
		}
		if isPostgresName(name) && len(c.Cluster.Topology.Regions) > 1 {
			return fmt.Errorf("system %q has only one region: measure only %q in several", name, regionSQLName)
		}
		if isPostgresName(name) && (c.Cluster.UsesTLS || len(c.Cluster.Topology.RoundTripsMS) > 0) {
			return fmt.Errorf("system %q runs without TLS and zone delays: measure only %q with them", name, regionSQLName)
		}
	}
	return errors.Join(c.Mix.Validate(), c.Dataset.Validate())
}

// Result lists the contenders of each distribution, regionsql first.
type Result struct {
	RegionCount     int          `json:"region_count"`
	DurationSeconds float64      `json:"duration_seconds"`
	ServerCoreCount int          `json:"server_core_count"`
	DriverCoreCount int          `json:"driver_core_count"`
	Contenders      []*Contender `json:"contenders"`
}

// Run starts the systems, measures them and stops them. A wrong answer is an error.
func Run(ctx context.Context, config Config) (_ *Result, err error) {
	cores, err := affinity.ListCores(os.Getpid())
	if err != nil {
		return nil, err
	}
	config.ServerCoreCount = cmp.Or(config.ServerCoreCount, len(cores)/2)
	if err := config.validate(len(cores)); err != nil {
		return nil, err
	}
	serverCores, driverCores := cores[:config.ServerCoreCount], cores[config.ServerCoreCount:]
	defer func() { err = errors.Join(err, affinity.PinProcesses(cores, os.Getpid())) }()

	var systems []system
	if slices.Contains(config.SystemNames, regionSQLName) {
		for i, binary := range config.Binaries {
			systems = append(systems, newRegionSQLSystem(config, i, binary))
		}
	}
	if slices.ContainsFunc(config.SystemNames, isPostgresName) {
		var server *postgres.Server
		server, err = startPostgres(ctx, config)
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, server.Stop()) }()
		var levels []system
		levels, err = listPostgresSystems(ctx, server, config.SystemNames)
		if err != nil {
			return nil, err
		}
		systems = append(systems, levels...)
	}
	for _, system := range systems {
		if err := system.load(ctx, config); err != nil {
			return nil, fmt.Errorf("loading %s: %w", system.getName(), err)
		}
	}
	if err := affinity.PinProcesses(driverCores, os.Getpid()); err != nil {
		return nil, err
	}
	result := &Result{ServerCoreCount: len(serverCores), DriverCoreCount: len(driverCores),
		RegionCount: len(config.Cluster.Topology.Regions), DurationSeconds: config.Mix.Duration.Seconds()}
	result.addContenders(config, systems)
	return result, result.measure(ctx, config, serverCores)
}

func (r *Result) addContenders(config Config, systems []system) {
	for _, isUniform := range []bool{false, true} {
		mix := config.Mix
		mix.IsUniform = isUniform
		if config.Distribution != "" && !strings.EqualFold(config.Distribution, mix.GetDistributionName()) {
			continue
		}
		for _, system := range systems {
			r.Contenders = append(r.Contenders, &Contender{
				System: system.getName(), Distribution: mix.GetDistributionName(),
				system: system, mix: mix, coreCount: config.ServerCoreCount,
			})
		}
	}
}

func (r *Result) measure(ctx context.Context, config Config, serverCores []int) error {
	for round := range config.RoundCount {
		for _, contender := range r.Contenders {
			fmt.Fprintf(config.Mix.Progress, "Round %d of %d: %s, %s\n",
				round+1, config.RoundCount, contender.System, contender.Distribution)
			if err := contender.runRound(ctx, serverCores, config.MeasuresSaturation); err != nil {
				return fmt.Errorf("%s: %w", contender.System, err)
			}
		}
	}
	return nil
}

func getMedian[T cmp.Ordered](values []T) T {
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

// WriteText prints the result for a terminal.
func (r *Result) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Checkouts per second (regions: %d, server cores: %d, driver cores: %d)\n",
		r.RegionCount, r.ServerCoreCount, r.DriverCoreCount)
	if slices.ContainsFunc(r.Contenders, func(c *Contender) bool { return len(c.AtSaturation.Rates) > 0 }) {
		fmt.Fprintln(w, "\nAt saturation:")
		r.writeTable(w, "connections", func(c *Contender) Measurements { return c.AtSaturation })
	}
	fmt.Fprintf(w, "\nAt the latency objective for %g s:\n", r.DurationSeconds)
	r.writeTable(w, "write connections", func(c *Contender) Measurements { return c.AtObjective })
}

func (r *Result) writeTable(w io.Writer, connectionsTitle string, getMeasurements func(*Contender) Measurements) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "products\tsystem\tmedian\trounds\tserver CPU ms per checkout\t%s\tfirst / this\n", connectionsTitle)
	firstRates := map[string]float64{} // by distribution
	for _, c := range r.Contenders {
		measured := getMeasurements(c)
		rate, connections, ratio := getMedian(measured.Rates), "on demand", ""
		if measured.ConnectionCount > 0 {
			connections = strconv.Itoa(measured.ConnectionCount)
		}
		firstRate, hasFirst := firstRates[c.Distribution]
		if !hasFirst {
			firstRates[c.Distribution] = rate
		} else if rate > 0 {
			ratio = fmt.Sprintf("%.2f", firstRate/rate)
		}
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%.0f\t%.2f\t%s\t%s\n",
			c.Distribution, c.System, rate, measured.Rates, float64(getMedian(measured.ServerCPU)), connections, ratio)
	}
	table.Flush()
}
