package ddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	indexUpgradeRetryDelay = time.Second
	// Concurrent upgrades keep a large or unavailable table from delaying the writes of others.
	maxConcurrentTableUpgrades = 8
)

// ContextFactory returns a context that evaluates the expressions of relation.
type ContextFactory func(catalog *schema.Catalog, relation *schema.Table) *exec.Context

// RequestIndexUpgrade makes the node repair, in the background, each index for which IsOutdated holds.
// Several nodes may do that at once.
func (m *Manager) RequestIndexUpgrade(newContext ContextFactory) {
	select {
	case m.upgradeRequests <- newContext:
	default:
	}
}

func (m *Manager) runIndexUpgrades(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case newContext := <-m.upgradeRequests:
			if err := m.upgradeIndexes(ctx, newContext); err != nil && ctx.Err() == nil {
				m.logger.Warn("index upgrade failed", "error", err)
				_ = ctxtime.Sleep(ctx, indexUpgradeRetryDelay) // The select notices a cancellation.
			}
		}
	}
}

// upgradeIndexes starts with the unique indexes, because writes wait for those.
func (m *Manager) upgradeIndexes(ctx context.Context, newContext ContextFactory) error {
	var catalog *schema.Catalog
	err := m.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		catalog = pgerror.Must(m.catalogs.GetCatalog(ctx, txn))
	})
	if err != nil {
		return err
	}
	relations := catalog.ListBaseTables()
	for _, isUnique := range []bool{true, false} {
		var upgrades errgroup.Group
		upgrades.SetLimit(maxConcurrentTableUpgrades)
		for i := range relations {
			upgrades.Go(func() error { return m.upgradeTable(ctx, newContext, catalog, &relations[i], isUnique) })
		}
		err = cmp.Or(err, upgrades.Wait())
	}
	return err
}

// upgradeTable upgrades the indexes whose Unique equals isUnique, and sets *relation to each committed descriptor.
func (m *Manager) upgradeTable(
	ctx context.Context, newContext ContextFactory, catalog *schema.Catalog, relation **schema.Table, isUnique bool,
) (err error) {
	defer func() {
		// As in a statement, an expression that panics must not stop the node.
		if value := recover(); value != nil {
			err = fmt.Errorf("internal error: %v", value)
		}
	}()
	for position, index := range (*relation).Indexes {
		// The publication of a schema change in progress would undo the result.
		if !index.IsOutdated() || index.Unique != isUnique || (*relation).Change != nil {
			continue
		}
		layout := table.NewLayout(*relation, m.getRegions(catalog))
		upgraded, upgradeErr := m.upgradeIndex(ctx, newContext(catalog, *relation), layout, position)
		err, *relation = cmp.Or(err, upgradeErr), cmp.Or(upgraded, *relation)
	}
	return err
}

// upgradeIndex returns the descriptor that it has committed, if any. If a home fails, it records the others, so that
// their writes continue, and returns the error too.
func (m *Manager) upgradeIndex(
	ctx context.Context, session *exec.Context, layout *table.Layout, position int,
) (*schema.Table, error) {
	upgraded, index := schema.Clone(layout.Table), layout.Indexes[position]
	logger := m.logger.With("table", upgraded.Name, "index", index.Name)
	// The reports have key values, which the log omits.
	check := &IntegrityCheck{Session: session, Report: func(string) {}}
	var homeErr error
	descriptor := &upgraded.Indexes[position]
	for _, home := range layout.Homes {
		if slices.Contains(descriptor.UpgradedHomes, home) {
			continue
		}
		e := &RegionEditor{manager: m, region: home}
		passes := e.planIndexPasses(layout, position)
		if index.Unique && index.SpansHomes {
			passes = append(passes, integrityPass{layout.Table, layout.Primary().GetHomeSpan(home),
				func(c *dml.IntegrityChecker, pairs []kv.Pair) error { return c.FindDuplicates(position, pairs) }})
		}
		err := check.runPasses(ctx, e, passes, func(checker *dml.IntegrityChecker) {
			if slices.Contains(checker.IncompleteIndexes, index.StorageID) {
				homes := schema.SetMembership(upgraded.Damage.IncompleteHomes[index.StorageID], home, true)
				upgraded.Damage.AddIncompleteHomes(index.StorageID, homes)
			}
		})
		if homeErr = cmp.Or(homeErr, err); err == nil {
			descriptor.UpgradedHomes = schema.SetMembership(descriptor.UpgradedHomes, home, true)
		}
	}
	if homeErr == nil {
		descriptor.MarkUpToDate()
	} else if !index.Unique || schema.Equal(upgraded, layout.Table) {
		return nil, homeErr
	}
	if err := m.replaceTable(ctx, layout.Table, upgraded); err != nil {
		return nil, err
	}
	if homeErr == nil {
		logger.Info("index upgraded", "repaired_entries", check.repairCount)
	}
	if check.violationCount > 0 {
		logger.Warn("rows violate an upgraded index; correct them and recreate it", "rows", check.violationCount)
	}
	return upgraded, homeErr
}
