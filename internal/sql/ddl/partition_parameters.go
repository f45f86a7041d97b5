package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/clusterversion"
	"regionsql/internal/sql/schema"
)

// A partition has a copy of its parent's locality, which is a property of its storage. The catalog looks its ttl and its
// durability up in its ancestors. Nodes before cluster version 6 do not, so until then it gets copies of those too.

// listLocalityOptions returns the parameters of t that decide where its rows are stored, in the form of a WITH clause.
func listLocalityOptions(t *schema.Table) (options []*pg_query.Node) {
	for _, parameter := range t.Parameters {
		if localityParameters[parameter.Name] != nil && parameter.Name != schema.DurabilityParameter && parameter.Name != schema.TTLOverrideParameter &&
			!schema.IsExpiryParameter(parameter) && !schema.IsAwaitedDependentsParameter(parameter) {
			options = append(options, pg_query.MakeSimpleDefElemNode(parameter.Name, pg_query.MakeStrNode(parameter.Value), 0))
		}
	}
	return options
}

// inheritLocality changes the locality of a partition that has had that of its parent.
func (b *tableBuilder) inheritLocality(parent, old *schema.Table) {
	listParameters := func(t *schema.Table) []schema.Parameter { return readParameters(listLocalityOptions(t)) }
	if previous := listParameters(old); !b.hasOnlyKeyword() && !slices.Equal(listParameters(parent), previous) && slices.Equal(listParameters(b.table), previous) {
		b.setParameters(listLocalityOptions(parent), listLocalityOptions(old))
	}
}

// followParentParameters follows the change from old, which is nil for a new partition, to parent. An own ttl that equals
// the parent's counts as a copy, unless it has differed before.
func (b *tableBuilder) followParentParameters(parent, old *schema.Table) {
	b.applyOverrideParameter()
	needsCopies := b.Context.Txn.GetClusterVersion() < clusterversion.Version6
	previous, current := b.base.GetExpiryParameters(old), b.editor.GetExpiryParameters(parent)
	bound, effective, none := b.table.PartitionBound, b.base.GetExpiryParameters(b.table), schema.ExpiryParameters{}
	switch follows := effective == previous && !bound.OverridesExpiry; {
	case current == previous:
	case follows && needsCopies:
		b.table.SetExpiryParameters(current)
	case follows:
		b.table.SetExpiryParameters(none)
		bound.InheritsExpiry = true
	case old != nil:
		b.overrideParentExpiry()
	}
	if needsCopies && b.editor.IsRegionDurable(parent) && !b.base.IsRegionDurable(old) {
		b.table.SetRegionDurable()
	}
}

// completePartitionExpiry follows WITH, SET or RESET in a partition. A parameter that is set alone takes the other from the
// parent. Resetting both exempts the partition from its parent's ttl, and setting the parent's makes it follow that again.
func (b *tableBuilder) completePartitionExpiry(set, reset []schema.Parameter) {
	bound := b.table.PartitionBound
	own, inherited := b.table.GetOwnExpiryParameters(), b.editor.GetExpiryParameters(b.editor.GetTable(bound.Parent))
	if slices.ContainsFunc(reset, schema.IsExpiryParameter) {
		b.overrideParentExpiry()
	} else if slices.ContainsFunc(set, schema.IsExpiryParameter) && inherited != (schema.ExpiryParameters{}) {
		completed := schema.ExpiryParameters{Column: cmp.Or(own.Column, inherited.Column), TTL: cmp.Or(own.TTL, inherited.TTL)}
		if completed != own {
			b.table.SetExpiryParameters(completed)
		}
		bound.OverridesExpiry = bound.OverridesExpiry && completed != inherited
	}
}

// overrideParentExpiry keeps the later changes of the parent from the partition, if the cluster version can store that.
func (b *tableBuilder) overrideParentExpiry() {
	bound := b.table.PartitionBound
	bound.InheritsExpiry, bound.OverridesExpiry = false, b.Context.Txn.GetClusterVersion() >= clusterversion.Version6
}

// applyOverrideParameter moves ttl_override into the bound of a partition.
func (b *tableBuilder) applyOverrideParameter() {
	isOverride := func(parameter schema.Parameter) bool { return parameter.Name == schema.TTLOverrideParameter }
	if value := b.getParameter(schema.TTLOverrideParameter, "on"); value != "on" {
		fail(pgerrcode.InvalidParameterValue, `invalid ttl_override "%s"; the only valid value is: on`, value)
	} else if b.table.PartitionBound != nil && slices.ContainsFunc(b.table.Parameters, isOverride) {
		b.table.Parameters = slices.DeleteFunc(b.table.Parameters, isOverride)
		b.overrideParentExpiry()
	}
}
