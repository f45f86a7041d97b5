package lock

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// conditionTable has one row, whose columns 1 to 3 are 5.
type conditionTable struct {
	*testing.T
	locks Table
}

var (
	conditionKey = []byte("key")
	conditionRow = kvrow.NewRow(nil).AppendInt(1, 5).AppendInt(2, 5).AppendInt(3, 5)
)

func requireAtLeast(column kvrow.ColumnID, minimum int64) []kv.Condition {
	return []kv.Condition{{Terms: []kv.Term{{Column: column, Coefficient: 1}}, Minimum: minimum}}
}

func (c *conditionTable) createOwner() *Owner {
	return c.locks.GetOrCreateOwner(protocol.TxnID{Start: hlc.Timestamp(c.locks.CountOwners())}, 1)
}

func (c *conditionTable) expectStatus(expected protocol.Status, delta kvrow.Row, guards []kv.Condition) {
	c.Helper()
	added, assigned := delta.GetDeltaColumns()
	write := &protocol.Write{
		Key: conditionKey, Kind: protocol.Add, Changed: added | assigned, Value: delta,
		Hold: &protocol.Hold{Total: delta, Guards: guards},
	}
	if status, _ := c.locks.AcquireEscrow(c.createOwner(), write, conditionRow); status != expected {
		c.Errorf("got status %d, expected %d", status, expected)
	}
}

func (c *conditionTable) expectGuardFalse(expected bool, guards []kv.Condition) {
	c.Helper()
	status := c.locks.CheckConditions(c.createOwner(), conditionKey, &protocol.Hold{Guards: guards}, conditionRow)
	if isFalse := status == protocol.NoRow; isFalse != expected {
		c.Errorf("%v is certainly false: %v, expected %v", guards, isFalse, expected)
	}
}

func newIncrement() kvrow.Row { return kvrow.NewRow(nil).AppendInt(1, 1) }

func TestS11NoHoldComputesWithAColumnThatAnotherAssigns(t *testing.T) {
	c := &conditionTable{T: t}
	c.expectStatus(protocol.OK, newIncrement(), requireAtLeast(2, 5))
	c.expectStatus(protocol.Inapplicable, newIncrement().AppendAssignment(2, nil), nil)
	c.expectStatus(protocol.OK, newIncrement().AppendAssignment(3, nil), nil)
	c.expectStatus(protocol.OK, newIncrement().AppendAssignment(3, nil), nil)
	c.expectStatus(protocol.Blocked, newIncrement(), requireAtLeast(3, 5))
	c.expectStatus(protocol.Blocked, newIncrement(), requireAtLeast(3, 6))
	c.expectStatus(protocol.Blocked, newIncrement().AppendInt(3, 1), nil)
	c.expectStatus(protocol.Inapplicable, newIncrement().AppendAssignment(3, nil), nil)
}

func TestS11GuardOfALockIsFalseOnlyInEveryOutcome(t *testing.T) {
	c := &conditionTable{T: t}
	c.expectGuardFalse(false, requireAtLeast(1, 5))
	c.expectGuardFalse(true, requireAtLeast(1, 6))
	c.expectStatus(protocol.OK, newIncrement().AppendAssignment(3, nil), nil)
	c.expectGuardFalse(false, requireAtLeast(1, 6))
	c.expectGuardFalse(true, requireAtLeast(1, 7))
	c.expectGuardFalse(false, requireAtLeast(3, 7))

	for _, span := range []kvkey.Span{{Start: conditionKey}, {Start: []byte("a"), End: []byte("z")}} {
		c := &conditionTable{T: t}
		c.locks.Acquire(c.createOwner(), span, Mode{IsExclusive: true})
		c.expectGuardFalse(false, requireAtLeast(1, 6))
	}
}
