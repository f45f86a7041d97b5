package dml

import (
	"slices"
	"sort"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// partitionSearch finds by binary search the only partitions of a table that can have a row. Their conditions decide.
type partitionSearch struct {
	// leaf is set, and nothing else, for a partition that stores rows.
	leaf *leaf
	// keys are the expressions of the partition key of table.
	table *schema.Table
	keys  []exec.Expr
	// bounds is sorted. It has the start of each range, or each listed value.
	bounds []searchBound
	// nullPartition and defaultPartition may be nil.
	nullPartition, defaultPartition *partitionSearch
}

type searchBound struct {
	// end is empty for a listed value.
	start, end []plan.BoundValue
	partition  *partitionSearch
}

func (b searchBound) compare(key []plan.BoundValue) int {
	return slices.CompareFunc(b.start, key, plan.BoundValue.Compare)
}

// extendsTo takes a key that does not precede b.start.
func (b searchBound) extendsTo(key []plan.BoundValue) bool {
	return b.compare(key) == 0 || slices.CompareFunc(b.end, key, plan.BoundValue.Compare) > 0
}

// compileSearch takes the parent of r or one of its descendants. scope has the parent's row.
func (r *router) compileSearch(scope *plan.Scope, relation *schema.Table) (*partitionSearch, error) {
	search := &partitionSearch{leaf: r.byOID[relation.OID]}
	if search.leaf != nil {
		return search, nil
	}
	search.table = relation
	for _, text := range relation.PartitionKey.Expressions {
		key, err := scope.CompileStoredExpression(text)
		if err != nil {
			return nil, err
		}
		search.keys = append(search.keys, key)
	}
	for _, partition := range scope.Environment.Catalog.ListPartitions(relation) {
		inner, err := r.compileSearch(scope, partition)
		if err != nil {
			return nil, err
		}
		bound, err := plan.EvaluateBound(scope.Environment, partition.PartitionBound)
		if err != nil {
			return nil, err
		} else if partition.PartitionBound.IsDefault {
			search.defaultPartition = inner
		} else if len(bound.From) > 0 {
			search.bounds = append(search.bounds, searchBound{bound.From, bound.To, inner})
		}
		for i, value := range bound.Values {
			if value.IsNull() {
				search.nullPartition = inner
			} else {
				search.bounds = append(search.bounds, searchBound{bound.Values[i : i+1], nil, inner})
			}
		}
	}
	slices.SortFunc(search.bounds, func(a, b searchBound) int { return a.compare(b.start) })
	return search, nil
}

// findLeaf returns the partition of the row at the router's rowSlot, or nil. p may be nil.
func (p *partitionSearch) findLeaf(s *exec.State) (*leaf, error) {
	if p == nil {
		return nil, nil
	} else if p.leaf != nil {
		if isFound, err := p.leaf.containsRow(s); !isFound {
			return nil, err
		}
		return p.leaf, nil
	}
	candidate, err := p.findCandidate(s)
	if err != nil {
		return nil, err
	}
	if found, err := candidate.findLeaf(s); found != nil || err != nil {
		return found, err
	}
	return p.defaultPartition.findLeaf(s)
}

// findCandidate returns the partition whose bound has the row's key, or nil.
func (p *partitionSearch) findCandidate(s *exec.State) (_ *partitionSearch, err error) {
	if restore := confineToTable(s, p.table); restore != nil {
		defer restore()
	}
	key := make([]plan.BoundValue, len(p.keys))
	for i := range key {
		if key[i].Value, err = p.keys[i].Eval(s); err != nil || key[i].IsNull() {
			return p.nullPartition, err
		}
	}
	if count := sort.Search(len(p.bounds), func(i int) bool { return p.bounds[i].compare(key) > 0 }); count > 0 && p.bounds[count-1].extendsTo(key) {
		return p.bounds[count-1].partition, nil
	}
	return nil, nil
}
