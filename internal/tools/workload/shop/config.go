package shop

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"regionsql/internal/tools/workload/client"
)

// maxRate bounds each arrival rate, per second.
const maxRate = 1_000_000

// Config describes one run.
type Config struct {
	// Rate is the arrival rate of checkouts per second over all of the target's regions.
	Rate float64
	// Warmup precedes Duration. Its answers are checked, but its latencies are not recorded.
	Warmup   time.Duration
	Duration time.Duration
	// StopsAtMiss ends the run as soon as it can no longer meet the latency objective.
	StopsAtMiss bool
	// MaxExtension is how long the run may continue after Duration while it misses the objective only in
	// operations with too few samples to judge. All its operations count.
	MaxExtension time.Duration
	// IsFinished, if set, decides instead when the extension ends.
	IsFinished func() bool
	// IsUniform draws products uniformly instead of from the Zipf distribution.
	IsUniform bool
	// Seed determines the arrivals and their parameters. Zero derives one from the start time.
	Seed uint64
	// ShapePercentages gives the share of checkouts in each shape of ListShapeNames. The rest are interactive.
	ShapePercentages map[string]int
	// HasPriceChurn changes the price of each of the 16 best sellers every 2 s.
	HasPriceChurn bool
	// Settings, if not empty, replaces the session settings of the target.
	Settings map[string]string
	// IsLeaderRouted connects to each region's leaders instead of to all its nodes.
	IsLeaderRouted bool

	// Regions, if not empty, limits this process to the traffic of those regions.
	Regions []string
	// ShardCount, if above 1, is the number of processes that divide the shoppers of Regions, and
	// ShardIndex is this one's. Shard 0 also resets those regions and changes the prices.
	ShardIndex, ShardCount int
	// StartTime, if set, is when the warm-up begins. The processes of one run must share it.
	StartTime time.Time

	// ReadConnectionCount and WriteConnectionCount size each region's pools for
	// local operations. If both are zero, the sizes derive from Rate and grow on demand.
	ReadConnectionCount  int
	WriteConnectionCount int
	// SharedConnectionCount, if positive, replaces both pools with one of that size. When it is
	// exhausted, all arrivals are dropped alike, so the operations that run keep the mix's proportions.
	SharedConnectionCount int
	// PoolTimeout is how long a new arrival waits for a connection. Zero means defaultPoolTimeout.
	PoolTimeout time.Duration
	// ServerQueueTime is the wait in the server, per operation, for which pools of derived size get further connections.
	ServerQueueTime time.Duration

	// Overload is optional.
	Overload *Overload
	// FlashSale, Repricing and InjectFaults are optional. Each starts a quarter of the way into Duration.
	FlashSale *FlashSale
	Repricing *Repricing
	// InjectFaults calls recordEvent to mark each fault in the report.
	InjectFaults func(recordEvent func(description string)) error
	// EndFaults, if set, is called after the last operation and before the final state is read.
	EndFaults func() error
	// MayRefuseReads, if set, reports whether reads in or of region are expected to fail at present. A locality
	// probe that fails is then not sampled. Any other failed probe counts as a read that is not local.
	MayRefuseReads func(region string) bool
	// MayHaveLostCommits, if set, reports whether a recovery may have discarded local commits of region. Its stock
	// can then exceed what was acknowledged or read earlier.
	MayHaveLostCommits func(region string) bool
	// MayRefuseDurability, if set, reports whether a 55000 is a correct answer to a region-durable commit.
	MayRefuseDurability func(error) bool

	// LogDirectory receives the order log that Check reads.
	LogDirectory string
	// Progress receives progress messages.
	Progress io.Writer
	// OwnsProcess is passed to openloop.NewScheduler.
	OwnsProcess bool
}

// Validate checks the fields that do not depend on the target.
func (c *Config) Validate() error {
	switch {
	case !(c.Rate > 0 && c.Rate <= maxRate):
		return fmt.Errorf("rate %g is not in (0, %d]", c.Rate, maxRate)
	case c.Duration <= 0 || c.Warmup < 0:
		return fmt.Errorf("duration %v must be positive, and warm-up %v must not be negative", c.Duration, c.Warmup)
	case c.ShardIndex < 0 || c.ShardIndex >= cmp.Or(c.ShardCount, 1):
		return fmt.Errorf("shard index %d must be at least 0 and below the shard count %d", c.ShardIndex, c.ShardCount)
	case c.ShardCount > 1 && c.StartTime.IsZero():
		return fmt.Errorf("a shard count of %d needs a start time", c.ShardCount)
	case c.PoolTimeout < 0 || c.PoolTimeout > operationTimeout:
		return fmt.Errorf("pool timeout %v is not between 0 and %v", c.PoolTimeout, operationTimeout)
	case min(c.ReadConnectionCount, c.WriteConnectionCount, c.SharedConnectionCount) < 0:
		return fmt.Errorf("connection counts %d, %d and %d must not be negative", c.ReadConnectionCount, c.WriteConnectionCount, c.SharedConnectionCount)
	}
	total := 0
	for name, percentage := range c.ShapePercentages {
		if !slices.Contains(ListShapeNames(), name) {
			return fmt.Errorf("checkout shape %q is not one of %q", name, ListShapeNames())
		}
		if total += percentage; percentage < 0 || total > 100 {
			return fmt.Errorf("shape percentages %v must not be negative or add up to more than 100", c.ShapePercentages)
		}
	}
	return c.Overload.validate(c)
}

func (c *Config) validateFor(target *client.Target) error {
	for _, region := range c.Regions {
		if !slices.Contains(target.Regions, region) {
			return fmt.Errorf("region %q is not one of %q", region, target.Regions)
		}
	}
	return c.Validate()
}

func (c *Config) validateWith(dataset Dataset) error {
	needsStandardDesign := c.FlashSale != nil || c.Repricing != nil || len(c.ShapePercentages) > 0
	if needsStandardDesign && dataset.getDesign() != standardDesign {
		return fmt.Errorf("flash sales, repricing and shapes need the %s shop, but the %s shop is loaded",
			standardDesign.name, dataset.DesignName)
	}
	return errors.Join(c.FlashSale.validate(), c.Repricing.validate(dataset))
}

func (c *Config) isDriven(region string) bool {
	return len(c.Regions) == 0 || slices.Contains(c.Regions, region)
}

func (c *Config) getEventOffset() time.Duration { return c.Warmup + c.Duration/4 }

// GetDistributionName returns the name of the distribution of products.
func (c *Config) GetDistributionName() string {
	if c.IsUniform {
		return "uniform"
	}
	return "Zipf"
}
