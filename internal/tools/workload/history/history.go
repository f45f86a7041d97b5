// Package history records what concurrent clients send and get back, and checks
// the record against the database's guarantees.
//
// Every write is recognizable in every later read. A list row is only appended
// to, with a unique element each time, so a read reveals the order of all its
// versions. A counter row takes escrow decrements that each also add a distinct
// power of two to a second column, so a read reveals the set of decrements.
// The dependency graph can therefore be built without trusting the server.
package history

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
)

// Table identifies one of the workload's tables.
type Table string

// The tables. All but Counters hold lists.
const (
	GlobalLists   Table = "history_global"
	UnleasedLists Table = "history_unleased"
	RegionalLists Table = "history_regional"
	HomeOnlyLists Table = "history_home_only"
	Counters      Table = "history_counters"
)

func (t Table) isGlobal() bool { return t == GlobalLists || t == UnleasedLists }

// Key identifies a row. Region is empty in a global table.
type Key struct {
	Table  Table  `json:"table"`
	Region string `json:"region,omitempty"`
	ID     int    `json:"id"`
}

func (k Key) String() string {
	return fmt.Sprintf("%s/%s/%d", strings.TrimPrefix(string(k.Table), "history_"), k.Region, k.ID)
}

// Action is what an operation did to its row.
type Action string

// The actions.
const (
	// Write appends Element to a list, or reserves a unit of a counter with bit number Element.
	Write Action = "write"
	// Read returned Elements, which is empty for an absent row.
	Read Action = "read"
	// SoldOut is a reservation that affected no row.
	SoldOut Action = "sold-out"
)

// Operation is one access to one row.
type Operation struct {
	Action   Action `json:"action"`
	Key      Key    `json:"key"`
	Element  int    `json:"element,omitempty"`
	Elements []int  `json:"elements,omitempty"`
}

func (o Operation) String() string {
	if o.Action == Read {
		return fmt.Sprintf("read(%v)=%v", o.Key, o.Elements)
	}
	return fmt.Sprintf("%s(%v, %d)", o.Action, o.Key, o.Element)
}

// Outcome is what the client learned about a transaction.
type Outcome string

// The outcomes.
const (
	Committed Outcome = "committed"
	Failed    Outcome = "failed"
	Unknown   Outcome = "unknown"
)

// Kind is the way in which a transaction was sent.
type Kind string

// The kinds.
const (
	// Explicit is BEGIN, several statements, and COMMIT or ROLLBACK.
	Explicit Kind = "explicit"
	// ReadOnly is an explicit transaction that is declared read-only.
	ReadOnly Kind = "read-only"
	// Implicit is a single statement.
	Implicit Kind = "implicit"
	// BoundedStale is a single query with a staleness bound.
	BoundedStale Kind = "bounded-stale"
	// Probe measures availability: it reads a global row and writes an uncontended local one.
	Probe Kind = "probe"
	// Final reads every row after the run.
	Final Kind = "final"
)

// Transaction is the record of one transaction. Its times are offsets from
// History.Origin; no two transactions share a Start or an End.
type Transaction struct {
	ID         int           `json:"id"`
	Kind       Kind          `json:"kind"`
	Region     string        `json:"region"`
	Node       int           `json:"node"`
	Start      time.Duration `json:"start_ns"`
	End        time.Duration `json:"end_ns"`
	Outcome    Outcome       `json:"outcome"`
	Operations []Operation   `json:"operations"`

	Error string `json:"error,omitempty"`
	// IsErrorUnexpected marks an error or a malformed result that no fault explains.
	IsErrorUnexpected bool `json:"error_unexpected,omitempty"`

	// These are set for BoundedStale.
	MaxStaleness  time.Duration `json:"max_staleness_ns,omitempty"`
	ReadTimestamp time.Duration `json:"read_timestamp_ns,omitempty"`
}

func (t *Transaction) hasWrite() bool {
	return slices.ContainsFunc(t.Operations, func(operation Operation) bool { return operation.Action == Write })
}

func (t *Transaction) String() string {
	return fmt.Sprintf("T%d (%s, %s, node %d in %s, %v to %v)",
		t.ID, t.Kind, t.Outcome, t.Node, t.Region, t.Start.Round(time.Microsecond), t.End.Round(time.Microsecond))
}

// Interval is a period that concerns one region.
type Interval struct {
	Region string    `json:"region"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
}

// History is the record of one run.
type History struct {
	Origin         time.Time     `json:"origin"`
	Duration       time.Duration `json:"duration_ns"`
	Regions        []string      `json:"regions"`
	MaxClockOffset time.Duration `json:"max_clock_offset_ns"`
	// Transactions is indexed by ID.
	Transactions []*Transaction `json:"transactions"`

	// Whoever injected the faults may set these. Throughout each of Isolations
	// its region was cut off; throughout each of Available its region had to
	// keep committing local transactions.
	Isolations []Interval `json:"isolations,omitempty"`
	Available  []Interval `json:"available,omitempty"`
}

// Save writes the history as JSON.
func (h *History) Save(path string) error {
	data, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

// Load reads a file that Save wrote.
func Load(path string) (*History, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	h := new(History)
	if err := json.Unmarshal(data, h); err != nil {
		return nil, fmt.Errorf("parsing %s: %w", path, err)
	}
	for index, transaction := range h.Transactions {
		if transaction == nil || transaction.ID != index {
			return nil, fmt.Errorf("%s: the transaction at index %d does not have that id", path, index)
		}
	}
	return h, nil
}
