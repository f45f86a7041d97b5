package contention

import (
	"fmt"
	"slices"
)

const (
	selectSQL    = "SELECT available FROM contention_stock WHERE sku = 1"
	countSQL     = "SELECT count(*) FROM contention_coupon_uses WHERE code = $1"
	useCouponSQL = "INSERT INTO contention_coupon_uses (code, buyer, number) VALUES ($1, $2, $3)"
	orderSQL     = "INSERT INTO contention_orders (region, buyer, number) VALUES ($1, $2, $3)"

	decrementClause = "UPDATE contention_stock SET available = available - 1"
	guardClause     = " WHERE sku = 1 AND available >= 1"
	decrementSQL    = decrementClause + guardClause
)

// shape is one way to write the contended part of a checkout.
type shape struct {
	name string
	// setup runs once, after the tables are created.
	setup string
	// read, unless empty, precedes updates and returns the available units.
	read string
	// Each of updates changes the stock row. Only the first may find it sold out. A shape without
	// updates uses a coupon instead.
	updates []string
	// isExact is set if the value that read returns is current under every isolation level.
	isExact bool
}

var shapes = []shape{
	{name: "decrement", updates: []string{decrementSQL}},
	{name: "updated-at", updates: []string{decrementClause + ", updated_at = now()" + guardClause}},
	{name: "check", updates: []string{decrementClause + " WHERE sku = 1"}},
	{
		name: "partial-index", updates: []string{decrementSQL},
		setup: "CREATE INDEX ON contention_stock (category) WHERE available > 0",
	},
	{name: "returning", updates: []string{decrementSQL + " RETURNING *"}},
	{name: "for-update", read: selectSQL + " FOR UPDATE", updates: []string{decrementSQL}, isExact: true},
	{name: "read-then-decrement", read: selectSQL, updates: []string{decrementSQL}},
	{
		name:    "decrement-then-update",
		updates: []string{decrementSQL, "UPDATE contention_stock SET label = 'left: ' || available WHERE sku = 1"},
	},
	{name: "count-then-insert"},
}

// ListShapeNames returns the names that Config.Shape accepts.
func ListShapeNames() (names []string) {
	for _, known := range shapes {
		names = append(names, known.name)
	}
	return names
}

func findShape(name string) (*shape, error) {
	index := slices.Index(ListShapeNames(), name)
	if index < 0 {
		return nil, fmt.Errorf("shape %q is not one of %q", name, ListShapeNames())
	}
	return &shapes[index], nil
}

func (s *shape) usesCoupon() bool { return len(s.updates) == 0 }
