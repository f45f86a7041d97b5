package sqltxn

import (
	"cmp"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

const (
	indexUpgradePollInterval   = 50 * time.Millisecond
	defaultIndexUpgradeTimeout = 5 * time.Second
)

// guardOutdatedIndexes applies until jobs have upgraded the catalog's outdated indexes. The planner ignores them.
func (s *Schema) guardOutdatedIndexes() {
	if s.Catalog.HasOutdatedIndexes() && s.txn.HasSnapshot() {
		s.txn.execution.AddKeyChecker(outdatedIndexChecker{s, s.Catalog})
	}
}

// AllowOutdatedIndexes lets the running statement read the outdated indexes as they are.
func (s *Schema) AllowOutdatedIndexes() {
	s.txn.execution.RemoveKeyChecker(outdatedIndexChecker{s, s.Catalog})
}

// outdatedIndexChecker keeps statements from an outdated unique index, in which they could miss a duplicate.
type outdatedIndexChecker struct {
	view    *Schema
	catalog *schema.Catalog
}

// CheckKey waits for the upgrade, and then returns 40001, because the snapshot precedes that.
func (c outdatedIndexChecker) CheckKey(key []byte, _ bool) error {
	s, index := c.view, c.catalog.FindOutdatedIndex(key)
	if index == nil || !index.Unique {
		return nil
	}
	deadline := s.txn.execution.StatementTime.Add(cmp.Or(s.txn.settings.UnavailableTimeout, defaultIndexUpgradeTimeout))
	s.txn.node.RequestIndexUpgrade()
	for {
		latest, err := s.ReadLatestCatalog(0)
		switch {
		case err != nil:
			return err
		case latest.FindOutdatedIndex(key) == nil:
			return pgerror.New(pgerrcode.SerializationFailure,
				`could not serialize access due to the upgrade of index "%s"`, index.Name)
		case time.Now().After(deadline):
			return pgerror.New(pgerror.RegionUnavailable,
				`unique index "%s" of an earlier release is still being upgraded`, index.Name)
		}
		if err := ctxtime.Sleep(s.txn.execution.Ctx, indexUpgradePollInterval); err != nil {
			return err
		}
	}
}
