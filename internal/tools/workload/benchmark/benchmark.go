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

	"regionsql/internal/tools/workload/affinity"
	"regionsql/internal/tools/workload/postgres"
	"regionsql/internal/tools/workload/shop"
)

// Config describes a comparison.
type Config struct {
	// Mix configures each trial. Its Rate is that of the first trial.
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
	return errors.Join(c.Mix.Validate(), c.Dataset.Validate())
}

// Result lists the contenders of each distribution, regionsql first.
type Result struct {
	ServerCoreCount int          `json:"server_core_count"`
	DriverCoreCount int          `json:"driver_core_count"`
	Contenders      []*Contender `json:"contenders"`
}

// Run starts both systems, measures them and stops them. A wrong answer is an error.
func Run(ctx context.Context, config Config) (_ *Result, err error) {
	cores, err := affinity.ListCores(os.Getpid())
	if err != nil {
		return nil, err
	}
	config.ServerCoreCount = cmp.Or(config.ServerCoreCount, len(cores)/2)
	if err := config.validate(len(cores)); err != nil {
		return nil, err
	}
	fmt.Fprintln(config.Mix.Progress, "Starting PostgreSQL and regionsql")
	server, err := postgres.Start(ctx, postgres.Config{BinDirectory: config.PostgresBinDirectory, StandbyCount: 2,
		Settings: getPostgresSettings(config.ServerCoreCount)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, server.Stop()) }()
	cluster, err := startRegionSQL(ctx, config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.KillAll(), affinity.PinProcesses(cores, os.Getpid())) }()

	systems, err := listSystems(ctx, cluster, server)
	if err != nil {
		return nil, err
	}
	for _, system := range systems[:2] { // The isolation levels share one server.
		if err := shop.Init(ctx, system.target, config.Dataset, config.Mix.Progress); err != nil {
			return nil, fmt.Errorf("loading %s: %w", system.System, err)
		}
		if err := affinity.PinProcesses(cores[:config.ServerCoreCount], system.target.ListProcessIDs()...); err != nil {
			return nil, err
		}
	}
	if err := preparePostgres(ctx, server); err != nil {
		return nil, fmt.Errorf("preparing PostgreSQL: %w", err)
	}
	if err := affinity.PinProcesses(cores[config.ServerCoreCount:], os.Getpid()); err != nil {
		return nil, err
	}
	result := &Result{ServerCoreCount: config.ServerCoreCount, DriverCoreCount: len(cores) - config.ServerCoreCount}
	return result, result.measure(ctx, config, systems)
}

func (r *Result) measure(ctx context.Context, config Config, systems []Contender) error {
	for _, isUniform := range []bool{false, true} {
		for _, contender := range systems {
			contender.mix, contender.coreCount = config.Mix, config.ServerCoreCount
			contender.mix.IsUniform = isUniform
			contender.Distribution = contender.mix.GetDistributionName()
			if config.Distribution == "" || strings.EqualFold(config.Distribution, contender.Distribution) {
				r.Contenders = append(r.Contenders, &contender)
			}
		}
	}
	for round := range config.RoundCount {
		for _, contender := range r.Contenders {
			fmt.Fprintf(config.Mix.Progress, "Round %d of %d: %s, %s\n", round+1, config.RoundCount, contender.System, contender.Distribution)
			if err := contender.runRound(ctx); err != nil {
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
	fmt.Fprintf(w, "Checkouts per second in one region, with %d server cores and %d driver cores\n", r.ServerCoreCount, r.DriverCoreCount)
	fmt.Fprintln(w, "\nAt saturation:")
	r.writeTable(w, "connections", func(c *Contender) Measurements { return c.AtSaturation })
	fmt.Fprintln(w, "\nAt the latency objective:")
	r.writeTable(w, "write connections", func(c *Contender) Measurements { return c.AtObjective })
}

func (r *Result) writeTable(w io.Writer, connectionsTitle string, getMeasurements func(*Contender) Measurements) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "products\tsystem\tmedian\trounds\tserver CPU ms per checkout\t%s\tregionsql / this\n", connectionsTitle)
	var ownRate float64
	for _, c := range r.Contenders {
		measured := getMeasurements(c)
		rate, connections, ratio := getMedian(measured.Rates), "on demand", ""
		if measured.ConnectionCount > 0 {
			connections = strconv.Itoa(measured.ConnectionCount)
		}
		if c.postgres == nil {
			ownRate = rate
		} else if rate > 0 {
			ratio = fmt.Sprintf("%.2f", ownRate/rate)
		}
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%.0f\t%.2f\t%s\t%s\n",
			c.Distribution, c.System, rate, measured.Rates, float64(getMedian(measured.ServerCPU)), connections, ratio)
	}
	table.Flush()
}
