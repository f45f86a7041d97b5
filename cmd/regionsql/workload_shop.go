package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

const (
	defaultProductCount = 400_000
	defaultWarmup       = 3 * time.Second
)

// shopVariants are the workloads that use the shop's tables.
var shopVariants = []string{"flash-sale", "reprice"}

func newShopInitCommand(flags *workloadFlags) *cobra.Command {
	var requested shop.Dataset
	command := flags.newCommand("shop", "Replace the shop's tables and load products, stock and order history",
		func(command *cobra.Command, target *client.Target) error {
			dataset := shop.NewDataset(requested.ProductCount)
			dataset.DesignName = requested.DesignName
			if command.Flags().Changed("shoppers") {
				dataset.ShopperCount = requested.ShopperCount
			}
			if command.Flags().Changed("orders") {
				dataset.OrderCount = requested.OrderCount
			}
			return shop.Init(command.Context(), target, dataset, command.ErrOrStderr())
		})
	command.Aliases = shopVariants
	addDesignFlag(command, &requested.DesignName)
	command.Flags().IntVar(&requested.ProductCount, "products", defaultProductCount,
		"number of products; the full catalog has 4000000")
	command.Flags().IntVar(&requested.ShopperCount, "shoppers", 0, "number of shopper ids (default: 22.5 per product)")
	command.Flags().IntVar(&requested.OrderCount, "orders", 0, "number of preloaded orders (default: 1 per 4 products)")
	return command
}

func addDesignFlag(command *cobra.Command, name *string) {
	names := shop.ListDesignNames()
	command.Flags().StringVar(name, "design", names[0], "the shop's tables and statements: "+strings.Join(names, ", "))
}

func addLeaderRoutedFlag(command *cobra.Command, config *shop.Config) {
	command.Flags().BoolVar(&config.IsLeaderRouted, "leader-routed", false,
		"connect to each region's leaders, with target_session_attrs=primary and leader_routing=on")
}

// mixFlags are the flags of every command that runs the checkout mix.
type mixFlags struct {
	shop.Config
	htmlPath string
}

// register adds the flags. A rate or duration that is already set becomes the default.
func (f *mixFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.Float64Var(&f.Rate, "rate", cmp.Or(f.Rate, 1000),
		"checkouts per second over all regions; each comes with 12 other queries")
	flags.DurationVar(&f.Duration, "duration", cmp.Or(f.Duration, time.Minute), "length of the measurement")
	flags.DurationVar(&f.Warmup, "warmup", defaultWarmup, "load before the measurement")
	flags.BoolVar(&f.IsUniform, "uniform", false, "draw products uniformly instead of from the Zipf distribution")
	flags.Uint64Var(&f.Seed, "seed", 0, "seed of the arrivals and their parameters (default: from the start time)")
	flags.StringToIntVar(&f.ShapePercentages, "shapes", nil,
		"percentages of checkouts in other shapes, such as cte=5,literals=5; the shapes are "+
			strings.Join(shop.ListShapeNames(), ", "))
	flags.IntVar(&f.ReadConnectionCount, "read-connections", 0,
		"connections per region for local reads (default: from the rate)")
	flags.IntVar(&f.WriteConnectionCount, "write-connections", 0,
		"connections per region for local writes (default: from the rate)")
	flags.IntVar(&f.SharedConnectionCount, "connections", 0,
		"connections per region in one pool for local reads and writes, instead of two pools")
	flags.StringToStringVar(&f.Settings, "set", nil, "session settings of every connection, such as commit_durability=region")
	flags.DurationVar(&f.PoolTimeout, "pool-timeout", 0,
		"how long a new arrival waits for a connection (default: 3s, or 100ms in the overload scenario)")
	flags.StringVar(&f.htmlPath, "html", "", "also write a report with latency-over-time plots to this file")
	addLeaderRoutedFlag(command, &f.Config)
	command.MarkFlagsMutuallyExclusive("connections", "read-connections")
	command.MarkFlagsMutuallyExclusive("connections", "write-connections")
}

func (f *mixFlags) buildConfig(command *cobra.Command, logDirectory string) shop.Config {
	config := f.Config
	config.Progress, config.LogDirectory, config.OwnsProcess = command.ErrOrStderr(), logDirectory, true
	return config
}

// runAndReport calls run and prints its report.
func (f *mixFlags) runAndReport(
	command *cobra.Command, logDirectory string, run func(shop.Config) (*report.Report, error),
) error {
	if err := f.Validate(); err != nil {
		return err
	}
	var page *renameio.PendingFile
	if f.htmlPath != "" { // Created first, so that a bad path does not waste the run.
		var err error
		page, err = createPendingReport(f.htmlPath)
		if err != nil {
			return err
		}
		defer page.Cleanup()
	}
	result, err := run(f.buildConfig(command, logDirectory))
	if err != nil {
		return err
	}
	if page != nil {
		err = publishReport(page, result)
	}
	return errors.Join(printResult(command, result, result.Violations), err)
}

// createPendingReport returns a file that replaces the one at path only when it is complete.
func createPendingReport(path string) (*renameio.PendingFile, error) {
	info, err := os.Lstat(path)
	if err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("report path %q is not a regular file", path)
	}
	return renameio.NewPendingFile(path,
		renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
}

func publishReport(page *renameio.PendingFile, result *report.Report) error {
	if err := result.WriteHTML(page); err != nil {
		return err
	}
	return page.CloseAtomicallyReplace()
}

func newMixCommand(flags *workloadFlags, mix *mixFlags, name, description string) *cobra.Command {
	command := flags.newCommand(name, description, func(command *cobra.Command, target *client.Target) error {
		return mix.runAndReport(command, flags.getLogDirectory(), func(config shop.Config) (*report.Report, error) {
			if isSearch, _ := command.Flags().GetBool("search"); !isSearch { // Only shop has the flag.
				return shop.Run(command.Context(), target, config)
			}
			result, err := shop.FindSustainedRate(command.Context(), target, config)
			if err == nil {
				result.Title = fmt.Sprintf("Highest rate at the latency objective: %.0f checkouts/s. %s",
					result.GetRateAtObjective(), result.Title)
			}
			return result, err
		})
	})
	mix.register(command)
	command.Flags().StringSliceVar(&mix.Regions, "region", nil,
		"drive only these regions' share of the rate, while other processes drive the rest")
	command.Flags().TimeVar(&mix.StartTime, "start-at", time.Time{}, []string{time.RFC3339},
		"RFC 3339 time at which all processes start their warm-up")
	command.Flags().IntVar(&mix.ShardCount, "shard-count", 1, "number of processes that share the traffic of --region")
	command.Flags().IntVar(&mix.ShardIndex, "shard-index", 0, "which of those processes this is, from 0")
	command.MarkFlagsRequiredTogether("region", "start-at")
	return command
}

func newShopRunCommand(flags *workloadFlags) *cobra.Command {
	mix := new(mixFlags)
	command := newMixCommand(flags, mix, "shop", "Run checkouts and the queries around them at an open-loop rate")
	command.Example = "  regionsql workload run shop --cluster cluster/cluster.json --rate 2000 --html report.html"
	command.Flags().Bool("search", false, "find the highest rate that meets the latency objective, starting at --rate")
	command.Flags().BoolVar(&mix.StopsAtMiss, "stop-at-miss", false, "end the run once it cannot meet the objective")
	command.MarkFlagsMutuallyExclusive("search", "region")
	return command
}

func newFlashSaleRunCommand(flags *workloadFlags) *cobra.Command {
	sale := new(shop.FlashSale)
	command := newMixCommand(flags, &mixFlags{Config: shop.Config{FlashSale: sale}},
		"flash-sale", "Run the shop with cross-region reservations of five stock rows")
	command.Flags().Float64Var(&sale.Rate, "attempt-rate", 5000, "attempts per second")
	command.Flags().IntVar(&sale.UnitCount, "units", 200, "units on sale; 0 for stock that does not run out")
	command.Flags().BoolVar(&sale.HasFullCheckouts, "full-checkouts", false,
		"make each attempt a checkout instead of one UPDATE")
	command.Flags().StringVar(&sale.Shape, "sale-shape", "", "shape of the full checkouts, as in --shapes")
	command.Flags().IntVar(&sale.CancelledPercentage, "cancelled-percentage", 0,
		"percentage of the full checkouts that roll back or disconnect instead of committing")
	return command
}

func newOverloadRunCommand(flags *workloadFlags) *cobra.Command {
	overload := new(shop.Overload)
	command := newMixCommand(flags, &mixFlags{Config: shop.Config{Overload: overload}},
		"overload", "Run the shop with a load on the primary region whose rate changes each second")
	command.Flags().StringVar(&overload.Load, "load", shop.ShopLoad,
		"shop for that region's part of the mix, sale for full checkouts of five of its rows, or queue for SKIP LOCKED")
	command.Flags().Float64SliceVar(&overload.Rates, "rates", nil, "arrivals in each second of the measurement")
	return command
}

func newRepriceRunCommand(flags *workloadFlags) *cobra.Command {
	repricing := new(shop.Repricing)
	command := newMixCommand(flags, &mixFlags{Config: shop.Config{Repricing: repricing}},
		"reprice", "Run the shop while half of the catalog is repriced")
	command.Flags().IntVar(&repricing.BatchCount, "batches", 1, "number of concurrent UPDATE statements")
	command.Flags().IntVar(&repricing.BatchSize, "batch-size", 0,
		"rows per statement (default: half of the catalog, divided among the batches)")
	command.Flags().BoolVar(&repricing.UsesCategoryIndex, "by-category", false,
		"take each batch from one category instead of from consecutive products")
	command.Flags().IntVar(&repricing.ConnectionCount, "batch-connections", 0,
		"number of connections that run the batches (default: one for each)")
	command.Flags().StringVar(&repricing.Region,
		"batch-region", "", "region of those connections (default: the primary)")
	command.Flags().DurationVar(&repricing.HoldDuration, "hold", 0,
		"how long each transaction stays open after its UPDATE")
	command.Flags().BoolVar(&repricing.RollsBack, "rollback", false,
		"roll the transactions back instead of committing them")
	return command
}

func newShopCheckCommand(flags *workloadFlags) *cobra.Command {
	var recoveries map[string]string
	command := flags.newCommand("shop", "Verify that every acknowledged order is stored and that the stock adds up",
		func(command *cobra.Command, target *client.Target) error {
			keptThrough, err := parseKeptThrough(target, recoveries)
			if err != nil {
				return err
			}
			return checkShop(command, target, flags.getLogDirectory(), keptThrough)
		})
	command.Aliases = shopVariants
	command.Flags().StringToStringVar(&recoveries, "kept-through", nil,
		"REGION=TIME, as printed by region recover; that region's later local orders may be missing")
	return command
}

func parseKeptThrough(target *client.Target, recoveries map[string]string) (map[string]time.Time, error) {
	keptThrough := map[string]time.Time{}
	for region, text := range recoveries {
		if !slices.Contains(target.Regions, region) {
			return nil, fmt.Errorf("--kept-through: region %q is not one of %q", region, target.Regions)
		}
		var err error
		if keptThrough[region], err = time.Parse(time.RFC3339, text); err != nil {
			return nil, fmt.Errorf("--kept-through: %w", err)
		}
	}
	return keptThrough, nil
}

func checkShop(command *cobra.Command, target *client.Target, logDirectory string, keptThrough map[string]time.Time) error {
	result, err := shop.CheckAfterRecovery(command.Context(), target, logDirectory, command.ErrOrStderr(), keptThrough)
	if err != nil {
		return err
	}
	return printResult(command, result, result.Violations)
}
