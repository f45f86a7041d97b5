package memory

import "testing"

func TestBudgetLimitsItsLargestConsumerFirst(t *testing.T) {
	const unit, minShareBytes = 100 << 20, 1 << 10
	budget := NewBudget(1000*unit, 10, minShareBytes)
	var large, small Account
	expectShare := func(heldBytes, expected int) {
		t.Helper()
		if share := budget.GetShare(heldBytes); share != expected {
			t.Errorf("a consumer with %d bytes has the share %d, expected %d", heldBytes, share, expected)
		}
	}
	large.SetBytes(budget, 80*unit)
	expectShare(80*unit, 80*unit)
	small.SetBytes(budget, 10*unit)
	expectShare(80*unit, 72*unit)
	expectShare(10*unit, 16*unit)
	small.SetBytes(budget, 30*unit)
	expectShare(0, minShareBytes)
	large.SetBytes(budget, 0)
	small.SetBytes(budget, 0)
	expectShare(0, 80*unit)
}
