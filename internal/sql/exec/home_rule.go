package exec

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// HomeRule derives the home of a table's row from some of its columns. Either Region or Parent is set.
type HomeRule struct {
	// Ordinals are those columns. With Parent they are in the order of its key.
	Ordinals []int
	// Region is the expression of a generated region column, over the slots of the read.
	Region Expr
	// ExpressionRole is that of the table if Region may call a routine, and else zero.
	ExpressionRole schema.OID
	// Parent is the index that the foreign key of region_from references.
	Parent *table.Index
}

func (h *HomeRule) describe() string {
	if h.Parent != nil {
		return "that of the row of " + h.Parent.Layout.Table.Name
	}
	return "computed from the key"
}

// usesHomeRule is false while the transaction has deferred a violation, which may be that of a misplaced child.
func (r *indexReader) usesHomeRule() bool {
	rule := r.access.HomeRule
	return rule != nil && (rule.Parent == nil || len(r.s.DeferredKeys) == 0)
}

// applyHomeRule restricts each group between bounds to the one home that can have its entries. A group for which
// the rule has no result, as for a NULL, keeps all homes.
func (r *indexReader) applyHomeRule(bounds []int) error {
	rule, row := r.access.HomeRule, r.s.Slots[r.read.FirstSlot:]
	homes := r.access.Index.Layout.Homes
	r.keys, r.keyBytes, r.positions = r.keys[:0], r.keyBytes[:0], r.positions[:0]
	for group := range len(bounds) - 1 {
		hasValues := r.decodeRuleColumns(r.scans[bounds[group]].Span.Start, row)
		if !hasValues {
			continue
		}
		if rule.Parent == nil {
			if home, err := r.computeHome(); err == nil {
				r.excludeOtherHomes(bounds[group], bounds[group+1], home)
			}
			continue
		}
		start := len(r.keyBytes)
		r.keyBytes = rule.Parent.AppendPrefix(r.keyBytes, homes[r.s.FindNearestHome(homes)])
		for i, ordinal := range rule.Ordinals {
			r.keyBytes = types.AppendKey(r.keyBytes, row[ordinal], rule.Parent.KeyColumns[i].Order)
		}
		r.keys, r.positions = append(r.keys, slices.Clip(r.keyBytes[start:])), append(r.positions, group)
	}
	if len(r.keys) == 0 {
		return nil
	}
	options := kv.ReadOptions{IsUntracked: r.read.IsUntracked, Memory: r.s.RowMemory}
	if err := rule.Parent.FindHomes(r.s.Ctx, r.s.Txn, r.keys, options); err != nil {
		return err
	}
	for i, group := range r.positions {
		// A parent that is in no home can still have children, after a recovery that lost it.
		if home := kvkey.GetPartition(r.keys[i]).Home; home != clusterid.GlobalHome {
			r.excludeOtherHomes(bounds[group], bounds[group+1], home)
		}
	}
	return nil
}

// decodeRuleColumns decodes the prefix of a span's start into row, and reports whether the rule's columns have values.
func (r *indexReader) decodeRuleColumns(start []byte, row []types.Value) bool {
	rest := start[kvkey.IndexPrefixLength:]
	for _, column := range r.access.Index.KeyColumns[:len(r.access.Prefixes[0])] {
		var err error
		isNeeded := slices.Contains(r.access.HomeRule.Ordinals, column.Ordinal)
		if isNeeded {
			row[column.Ordinal], rest, err = types.DecodeKey(rest, column.Type)
		} else {
			rest, err = types.SkipKey(rest)
		}
		if err != nil || isNeeded && row[column.Ordinal].IsNull() {
			return false
		}
	}
	return true
}

// computeHome evaluates the generated region as a writer does. An unknown region yields clusterid.GlobalHome.
func (r *indexReader) computeHome() (home clusterid.RegionID, err error) {
	restoreRounding := r.s.SuspendFloatRounding()
	defer restoreRounding()
	// A reader has not asked for the owner's functions to run.
	if host, owner := r.s.Host, r.access.HomeRule.ExpressionRole; host != nil && owner != 0 {
		defer host.AllowCallsOf(host.AllowCallsOf(owner))
		defer host.DropPrivilegesTo(owner)()
	}
	err = pgerror.Catch(func() {
		if region := pgerror.Must(r.access.HomeRule.Region.Eval(r.s)); !region.IsNull() {
			home, _ = r.access.Index.Layout.FindHome(region.Text())
		}
	})
	return home, err
}

func (r *indexReader) excludeOtherHomes(start, end int, home clusterid.RegionID) {
	for i := start; i < end; i++ {
		if kvkey.GetPartition(r.scans[i].Span.Start).Home != home {
			r.scans[i].Done, r.pages[i].isExcluded = true, true
		}
	}
}
