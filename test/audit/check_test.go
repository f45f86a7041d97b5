package main

import (
	"maps"
	"slices"
	"testing"
	"time"
)

var (
	rowX   = rowKey{"stock", "east", 0}
	rowY   = rowKey{"stock", "west", 0}
	coupon = rowKey{"coupons", globalHome, 0}
)

// addTransaction adds a committed transaction of node 1 in the region east. The times are in milliseconds.
func (h *history) addTransaction(start, end time.Duration) *transaction {
	t := &transaction{ID: int64(len(h.Transactions) + 1), Node: 1, Region: "east", Outcome: committed}
	t.Start, t.End = start*time.Millisecond, end*time.Millisecond
	h.Transactions = append(h.Transactions, t)
	return t
}

func (h *history) addProbe(start, end time.Duration, home string) {
	t := h.addTransaction(start, end)
	t.Shape, t.OrderHome = probeShape, home
	h.FinalStates[0].OrderIDs = append(h.FinalStates[0].OrderIDs, t.ID)
}

func (h *history) addRegionCut(region string) {
	f := newRegionCut(region).faultRecord
	f.RepairAt, f.End = faultDuration, faultDuration
	h.Faults = append(h.Faults, f)
}

func (h *history) storeTotal(row rowKey, total int64) {
	h.FinalStates[0].Rows = append(h.FinalStates[0].Rows, finalRow{row, total})
}

func (t *transaction) withWrite(row rowKey, amount int64) *transaction {
	t.Writes = append(t.Writes, write{Row: row, Amount: amount})
	return t
}

func (t *transaction) withRead(row rowKey, amounts int64) *transaction {
	t.Reads = append(t.Reads, read{Row: row, Amounts: amounts, ReturnedAt: t.End})
	return t
}

func (t *transaction) withError(result outcome, sqlState string) *transaction {
	t.Outcome, t.SQLState = result, sqlState
	return t
}

var plantedHistories = []struct {
	name     string
	expected []promise
	build    func(*history)
}{
	{"unknown outcome that commits late", nil, func(h *history) {
		h.Faults = []faultRecord{{End: time.Millisecond}}
		h.addTransaction(0, 1).withWrite(rowX, 1).withError(unknown, "40003")
		h.addTransaction(2, 3).withRead(rowX, 0).withWrite(rowX, 2)
		h.addTransaction(4, 5).withRead(rowX, 3)
		h.storeTotal(rowX, 3)
	}},
	{"reader sees only the later of two overlapping commits", nil, func(h *history) {
		h.addTransaction(1, 2).withWrite(rowX, 1)
		h.addTransaction(3, 4).withWrite(rowY, 1)
		h.addTransaction(0, 5).withRead(rowX, 0).withRead(rowY, 1)
		h.storeTotal(rowX, 1)
		h.storeTotal(rowY, 1)
	}},
	{"writer sees only the later of two commits", []promise{strictSerializability}, func(h *history) {
		h.addTransaction(1, 2).withWrite(rowX, 1)
		h.addTransaction(3, 4).withWrite(rowY, 1)
		h.addTransaction(0, 5).withRead(rowX, 0).withRead(rowY, 1).withWrite(rowY, 2)
		h.storeTotal(rowX, 1)
		h.storeTotal(rowY, 3)
	}},
	{"lost commit", []promise{durability}, func(h *history) { h.addTransaction(0, 1).withWrite(rowX, 1) }},
	{"lost order", []promise{durability}, func(h *history) { h.addTransaction(0, 1).OrderHome = "east" }},
	{"lost claim", []promise{durability}, func(h *history) { h.addTransaction(0, 1).Claim = &claim{Row: coupon} }},
	{"stored failure", []promise{truthfulErrors}, func(h *history) {
		h.addTransaction(0, 1).withWrite(rowX, 1).withError(failed, "40001")
		h.storeTotal(rowX, 1)
	}},
	{"half of a commit", []promise{atomicity}, func(h *history) {
		h.Faults = []faultRecord{{End: time.Millisecond}}
		h.addTransaction(0, 1).withWrite(rowX, 1).withWrite(rowY, 1).withError(unknown, "40003")
		h.storeTotal(rowX, 1)
	}},
	{"write applied twice", []promise{atomicity, durability}, func(h *history) {
		h.addTransaction(0, 1).withWrite(rowX, 1)
		h.storeTotal(rowX, 2)
	}},
	{"stored rollback to a savepoint", []promise{atomicity}, func(h *history) {
		h.addTransaction(0, 1).Writes = []write{{Row: rowX, Amount: 1, IsRolledBack: true}}
		h.storeTotal(rowX, 1)
	}},
	{"diverged node", []promise{convergence}, func(h *history) {
		h.FinalStates = append(h.FinalStates, finalState{Node: 2, OrderIDs: []int64{1}})
	}},
	{"write skew", []promise{serializableSnapshots, strictSerializability}, func(h *history) {
		h.addTransaction(0, 1).withRead(rowX, 0).withWrite(rowY, 1)
		h.addTransaction(0, 1).withRead(rowY, 0).withWrite(rowX, 1)
		h.storeTotal(rowX, 1)
		h.storeTotal(rowY, 1)
	}},
	{"fractured read in a failed transaction", []promise{serializableSnapshots}, func(h *history) {
		h.addTransaction(0, 1).withWrite(rowX, 1).withWrite(rowY, 1)
		h.addTransaction(0, 1).withRead(rowX, 1).withRead(rowY, 0).withError(failed, "40001")
		h.storeTotal(rowX, 1)
		h.storeTotal(rowY, 1)
	}},
	{"missing own write", []promise{serializableSnapshots}, func(h *history) {
		h.addTransaction(0, 1).withWrite(rowX, 1).Reads = []read{{Row: rowX, OwnAmounts: 1}}
		h.storeTotal(rowX, 1)
	}},
	{"dirty read", []promise{committedReads}, func(h *history) {
		h.addTransaction(0, 1).withWrite(rowX, 1).withError(failed, "40001")
		h.addTransaction(0, 1).withRead(rowX, 1)
	}},
	{"stale read", []promise{freshness}, func(h *history) {
		h.addTransaction(0, 1).withWrite(rowX, 1)
		h.addTransaction(2, 3).withRead(rowX, 0)
		h.storeTotal(rowX, 1)
	}},
	{"read goes back in time", []promise{monotonicReads}, func(h *history) {
		h.addTransaction(0, 9).withWrite(rowX, 1)
		h.addTransaction(1, 2).withRead(rowX, 1)
		h.addTransaction(3, 4).withRead(rowX, 0)
		h.storeTotal(rowX, 1)
	}},
	{"timestamp past the bound", []promise{boundedStaleness}, func(h *history) {
		h.addTransaction(1001, 1002).withRead(rowX, 0).MaxStaleness = time.Second
	}},
	{"value older than its timestamp", []promise{boundedStaleness}, func(h *history) {
		h.addTransaction(0, 1).withWrite(rowX, 1)
		reader := h.addTransaction(500, 501).withRead(rowX, 0)
		reader.MaxStaleness, reader.ReadTimestamp = time.Second, reader.Start
		h.storeTotal(rowX, 1)
	}},
	{"value newer than its timestamp", []promise{boundedStaleness}, func(h *history) {
		h.addTransaction(400, 401).withWrite(rowX, 1)
		h.addTransaction(500, 501).withRead(rowX, 1).MaxStaleness = time.Second
		h.storeTotal(rowX, 1)
	}},
	{"two grants of one unit", []promise{noOversell}, func(h *history) {
		h.addTransaction(0, 1).Claim = &claim{Row: coupon}
		h.addTransaction(0, 1).Claim = &claim{Row: coupon}
		h.storeTotal(coupon, 1)
	}},
	{"rejection before the grant", []promise{noFalseRejection}, func(h *history) {
		h.addTransaction(0, 1).Claim = &claim{Row: coupon, IsRejected: true, AnsweredAt: time.Millisecond}
		h.addTransaction(2, 3).Claim = &claim{Row: coupon}
		h.storeTotal(coupon, 1)
	}},
	{"write across a cut", []promise{cutOffRegionRejects}, func(h *history) {
		h.addRegionCut("west")
		h.addProbe(1, 2, "west")
	}},
	{"late write inside a cut", []promise{cutOffRegionRejects}, func(h *history) {
		h.addRegionCut("east")
		h.addProbe(3001, 3002, "east")
	}},
	{"stall outside a cut", []promise{othersKeepCommitting}, func(h *history) {
		h.addRegionCut("west")
		h.addProbe(1, 2, "east")
		h.addProbe(3, 3600, "east")
	}},
	{"late refusal", []promise{timelyRefusal}, func(h *history) {
		h.addRegionCut("east")
		h.addTransaction(0, 2501).withError(failed, "58R01").UnavailableTimeout = 2 * time.Second
	}},
	{"refusal without a fault", []promise{documentedErrors}, func(h *history) {
		h.addTransaction(0, 1).withError(failed, "58R01")
	}},
	{"unknown outcome without a fault", []promise{documentedErrors}, func(h *history) {
		h.addTransaction(0, 1).withError(unknown, "40003")
	}},
	{"refusal long after a fault", []promise{documentedErrors}, func(h *history) {
		h.Faults = []faultRecord{{End: time.Millisecond}}
		h.addTransaction(3001, 3002).withError(failed, "58R01")
	}},
	{"overload without a fault", []promise{documentedErrors}, func(h *history) {
		h.addTransaction(0, 1).withError(failed, "53000")
	}},
	{"serial key stored twice", []promise{noOversell}, func(h *history) {
		h.Faults = []faultRecord{{End: time.Millisecond}}
		ticket := rowKey{"tickets", globalHome, 1}
		h.addTransaction(0, 1).Claim = &claim{Row: ticket}
		h.addTransaction(0, 1).withError(unknown, "40003").Claim = &claim{Row: ticket}
		h.storeTotal(ticket, 2)
	}},
	{"combined decrements applied once", []promise{durability}, func(h *history) {
		item := rowKey{"flash_sales", "west", 0}
		h.addTransaction(0, 1).Claim = &claim{Row: item}
		h.addTransaction(0, 1).Claim = &claim{Row: item}
		h.storeTotal(item, 1)
	}},
	{"child outside its parent's region", []promise{derivedRegions}, func(h *history) {
		h.FinalStates[0].MisplacedRowCount = 1
	}},
	{"refused lock of a hot row", nil, func(h *history) {
		h.addTransaction(0, 1).withError(failed, "53400").Shape = "read then write"
	}},
	{"refused decrements", []promise{noNeedlessRefusal}, func(h *history) {
		h.addTransaction(0, 1).withError(failed, "53400").Shape = "checkout"
	}},
	{"internal error", []promise{documentedErrors}, func(h *history) {
		h.addTransaction(0, 1).withError(failed, "XX000")
	}},
	{"connection lost without a fault", []promise{documentedErrors}, func(h *history) {
		h.addTransaction(0, 1).withError(unknown, stateConnectionLost)
	}},
}

func TestCheckerReportsExactlyThePlantedAnomalies(t *testing.T) {
	var covered []promise
	for _, planted := range plantedHistories {
		h := &history{MaxClockOffset: 50 * time.Millisecond, FinalStates: []finalState{{Node: 1}}}
		planted.build(h)
		violations := checkHistory(h)
		if !slices.Equal(slices.Sorted(maps.Keys(violations)), planted.expected) {
			t.Errorf("%s: got violations %q, expected those of %q", planted.name, violations, planted.expected)
		}
		covered = append(covered, planted.expected...)
	}
	for _, p := range promises {
		if !slices.Contains(covered, p) {
			t.Errorf("no planted history violates %q", p)
		}
	}
}
