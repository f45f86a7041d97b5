package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/history"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

const (
	shopProductCount = 2000
	// shapePercentage is the share of checkouts in each shape other than the interactive one.
	shapePercentage = 10
)

// startShop runs the checkout mix beside the history workload. Call finish after the last fault.
func startShop(ctx context.Context, config *Config) (finish func() error, err error) {
	if config.CheckoutRate == 0 {
		return func() error { return nil }, nil
	}
	faultsEnded, result := make(chan struct{}), make(chan error, 1)
	mix := shop.Config{
		Rate: config.CheckoutRate, Duration: history.MaxStaleness + config.Workload.Duration, Seed: config.Workload.Seed,
		ShapePercentages: make(map[string]int), LogDirectory: config.Directory, Progress: io.Discard,
		EndFaults: func() error { <-faultsEnded; return nil },
	}
	for _, shape := range shop.ListShapeNames() {
		mix.ShapePercentages[shape] = shapePercentage
	}
	if err := mix.Validate(); err != nil {
		return nil, err
	}
	if err := loadShop(ctx, config); err != nil {
		return nil, err
	}
	go func() { result <- runShop(ctx, config, mix) }()
	return func() error { close(faultsEnded); return <-result }, nil
}

func loadShop(ctx context.Context, config *Config) error {
	if err := shop.Init(ctx, config.Target, shop.NewDataset(shopProductCount), io.Discard); err != nil {
		return fmt.Errorf("load the shop: %w", err)
	}
	// Any sooner, a bounded-stale query might rightly find no stock.
	return ctxtime.Sleep(ctx, history.MaxStaleness)
}

// describeViolations returns nil if there are none.
func describeViolations(violations []report.Finding) error {
	if len(violations) == 0 {
		return nil
	}
	var text strings.Builder
	report.WriteFindings(&text, "VIOLATION", violations)
	return errors.New(text.String())
}

func runShop(ctx context.Context, config *Config, mix shop.Config) error {
	answers, err := shop.Run(ctx, config.Target, mix)
	if err != nil {
		return fmt.Errorf("run the shop: %w", err)
	}
	state, err := shop.Check(ctx, config.Target, config.Directory, io.Discard)
	if err != nil {
		return fmt.Errorf("check the shop: %w", err)
	}
	if err := describeViolations(slices.Concat(answers.Violations, state.Violations)); err != nil {
		return err
	}
	config.ReportEvent(fmt.Sprintf("The shop's checks passed, with %d acknowledged orders and %d stock rows changed by late commits",
		state.AcknowledgedCount, state.LateStockRowCount))
	return nil
}
