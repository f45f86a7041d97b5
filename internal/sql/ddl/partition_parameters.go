package ddl

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterversion"
	"regionsql/internal/sql/schema"
)

// A partition has a copy of its parent's locality, which is a property of its storage. The catalog looks its ttl and its
// durability up in its ancestors. Nodes before cluster version 6 do not, so until then it gets copies of those too.

// listLocalityOptions returns the parameters of t that decide where its rows are stored, in the form of a WITH clause.
func listLocalityOptions(t *schema.Table) (options []*pg_query.Node) {
	for _, parameter := range t.Parameters {
		if localityParameters[parameter.Name] != nil && parameter.Name != schema.DurabilityParameter && !schema.IsExpiryParameter(parameter) {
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
// the parent's counts as a copy.
func (b *tableBuilder) followParentParameters(parent, old *schema.Table) {
	needsCopies := b.Context.Txn.GetClusterVersion() < clusterversion.Version6
	own, previous, current := b.table.GetOwnExpiryParameters(), b.base.GetExpiryParameters(old), b.editor.GetExpiryParameters(parent)
	if current != previous && (own == previous || own == schema.ExpiryParameters{}) {
		if !needsCopies {
			current = schema.ExpiryParameters{}
		}
		b.table.SetExpiryParameters(current)
	}
	if needsCopies && b.editor.IsRegionDurable(parent) && !b.base.IsRegionDurable(old) {
		b.table.SetRegionDurable()
	}
}

// completePartitionExpiry follows WITH, SET or RESET in a partition. It takes an omitted parameter from the parent, and refuses
// a RESET, which would not stop the expiry.
func (b *tableBuilder) completePartitionExpiry(reset []schema.Parameter) {
	parent := b.editor.GetTable(b.table.PartitionBound.Parent)
	switch own, inherited := b.table.GetOwnExpiryParameters(), b.editor.GetExpiryParameters(parent); {
	case inherited == schema.ExpiryParameters{}:
	case slices.ContainsFunc(reset, schema.IsExpiryParameter):
		pgerror.Raise(&pgerror.Error{
			Code:    pgerrcode.InvalidTableDefinition,
			Message: fmt.Sprintf(`the ttl of "%s" applies to its partition "%s"`, parent.Name, b.table.Name),
			Hint:    "To keep its rows, set a longer ttl on the partition, or detach it.",
		})
	case own != schema.ExpiryParameters{} && (own.Column == "" || own.TTL == ""):
		b.table.SetExpiryParameters(schema.ExpiryParameters{Column: cmp.Or(own.Column, inherited.Column), TTL: cmp.Or(own.TTL, inherited.TTL)})
	}
}
