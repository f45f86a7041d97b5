package main

import (
	"fmt"
	"time"
)

// rowKey names a row, or the rows of order_lines or addresses with one id.
type rowKey struct {
	Table string
	Home  string // a region, or globalHome
	ID    int
}

// unknownHome stands for a home that the server chooses.
const unknownHome = "unknown"

// getActualHome returns where the row is stored.
func (k rowKey) getActualHome() string {
	if k.Table == "addresses" || k.Table == "tickets" {
		return unknownHome
	}
	return k.Home
}

// outcome is what a client was told about its transaction.
type outcome string

const (
	committed outcome = "committed"
	failed    outcome = "failed"
	unknown   outcome = "unknown"
)

// write subtracts Amount from a row. It is a power of two that no other write of the row uses, so a value of
// the row shows exactly which writes it includes.
type write struct {
	Row          rowKey
	Amount       int64
	IsRolledBack bool `json:",omitempty"` // to a savepoint
}

// read is a value that a statement returned.
type read struct {
	Row rowKey
	// Amounts is the sum of the writes that the value includes, and OwnAmounts that of the transaction's
	// earlier writes of the row.
	Amounts, OwnAmounts int64
	ReturnedAt          time.Duration
}

// claim asks for one unit of a limited supply: an item of a sale, or a unique key.
type claim struct {
	Row        rowKey
	IsRejected bool // the answer was "sold out" or "duplicate key"
	AnsweredAt time.Duration
}

// transaction is one attempt of a client. All times are relative to the start of the run.
type transaction struct {
	ID         int64
	Shape      string
	Node       int
	Region     string
	Start, End time.Duration
	Outcome    outcome
	SQLState   string `json:",omitempty"`
	Message    string `json:",omitempty"`

	Writes []write `json:",omitempty"`
	Reads  []read  `json:",omitempty"`
	Claim  *claim  `json:",omitempty"`
	// OrderHome is set if the transaction inserts an order with its ID.
	OrderHome string `json:",omitempty"`

	MaxStaleness  time.Duration `json:",omitempty"`
	ReadTimestamp time.Duration `json:",omitempty"`
	// UnavailableTimeout is set for a single statement that waits for no lock.
	UnavailableTimeout time.Duration `json:",omitempty"`
}

func (t *transaction) String() string {
	return fmt.Sprintf("[%d %s, node %d in %s, %.3f to %.3f s, %s %s]",
		t.ID, t.Shape, t.Node, t.Region, t.Start.Seconds(), t.End.Seconds(), t.Outcome, t.SQLState)
}

// listWrittenHomes returns the home of each change that t keeps if it commits.
func (t *transaction) listWrittenHomes() (homes []string) {
	for _, w := range t.Writes {
		if !w.IsRolledBack {
			homes = append(homes, w.Row.getActualHome())
		}
	}
	if t.Claim != nil && !t.Claim.IsRejected {
		homes = append(homes, t.Claim.Row.getActualHome())
	}
	if t.OrderHome != "" {
		homes = append(homes, t.OrderHome)
	}
	return homes
}

// faultRecord is one fault. Its injection ran from Start to InForceAt, and its repair from RepairAt to End.
type faultRecord struct {
	Name                            string
	Start, InForceAt, RepairAt, End time.Duration
	// Nodes are the faulty nodes, whose clients are promised no progress.
	Nodes        []int
	IsPause      bool
	CutOffRegion string
	// MaxStall is the documented bound on the delay of other clients, or zero if there is none.
	MaxStall time.Duration
}

// finalState is what one node returned after the clients had stopped.
type finalState struct {
	Node int
	// Rows omits the unchanged rows.
	Rows     []finalRow
	OrderIDs []int64
	// MisplacedRowCount counts the rows outside the region of their parent, or the one that their key generates.
	MisplacedRowCount int
}

// finalRow holds the sum of a row's writes, or the number of its granted claims.
type finalRow struct {
	Row   rowKey
	Total int64
}

// history is the record of a run.
type history struct {
	MaxClockOffset time.Duration
	Transactions   []*transaction
	Faults         []faultRecord
	FinalStates    []finalState
}
