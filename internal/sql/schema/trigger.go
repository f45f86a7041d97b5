package schema

import (
	"slices"
	"strings"
	"sync/atomic"

	"regionsql/internal/kvrow"
)

// TriggerMode is pg_trigger.tgenabled: the values of session_replication_role under which a trigger fires.
type TriggerMode string

// The modes.
const (
	FiresAtOrigin  TriggerMode = "O"
	FiresOnReplica TriggerMode = "R"
	FiresAlways    TriggerMode = "A"
	FiresNever     TriggerMode = "D"
)

// Trigger is a trigger of a table.
type Trigger struct {
	OID  OID
	Name string
	// Events is a set of Insert, Update, Delete and Truncate.
	Events               Privileges
	IsBefore, IsRowLevel bool `json:",omitempty"`
	Mode                 TriggerMode
	// Columns are those of UPDATE OF.
	Columns []kvrow.ColumnID `json:",omitempty"`
	// Condition is the WHEN clause, over the rows OldRowName and NewRowName.
	Condition string `json:",omitempty"`
	// Function is zero for the built-in function BuiltinFunction.
	Function        OID      `json:",omitempty"`
	BuiltinFunction string   `json:",omitempty"`
	Arguments       []string `json:",omitempty"`
	// OldTable and NewTable are the names of the transition tables, or empty.
	OldTable, NewTable string `json:",omitempty"`
	Comment            string `json:",omitempty"`
	// Inherited is as in Index.
	Inherited OID `json:",omitempty"`
	// Constraint is nil except for a constraint trigger.
	Constraint *TriggerConstraint `json:",omitempty"`
	// Program caches the parsed function for package routine.
	Program atomic.Value `json:"-"`
}

// The names of the rows in Trigger.Condition.
const OldRowName, NewRowName = "old", "new"

// TriggerConstraint is the entry of a constraint trigger in pg_constraint.
type TriggerConstraint struct {
	Constraint
	Deferrable, InitiallyDeferred bool `json:",omitempty"`
	// ReferencedTable is that of the FROM clause, or zero.
	ReferencedTable OID `json:",omitempty"`
}

// IsActive reports whether t fires in a session whose session_replication_role is replica, or is not.
func (t *Trigger) IsActive(isReplica bool) bool {
	return t.Mode == FiresAlways || t.Mode == FiresAtOrigin && !isReplica || t.Mode == FiresOnReplica && isReplica
}

// HasTransitionTables reports whether t has a REFERENCING clause.
func (t *Trigger) HasTransitionTables() bool { return t.OldTable != "" || t.NewTable != "" }

// FindTrigger returns the trigger name, or nil.
func (t *Table) FindTrigger(name string) *Trigger {
	return t.findMatchingTrigger(func(trigger *Trigger) bool { return trigger.Name == name })
}

// GetTrigger returns the trigger oid, or nil.
func (t *Table) GetTrigger(oid OID) *Trigger {
	return t.findMatchingTrigger(func(trigger *Trigger) bool { return trigger.OID == oid })
}

// FindConstraintTrigger returns the trigger of the constraint name, or nil.
func (t *Table) FindConstraintTrigger(name string) *Trigger {
	return t.findMatchingTrigger(func(trigger *Trigger) bool { return trigger.Constraint != nil && trigger.Constraint.Name == name })
}

func (t *Table) findMatchingTrigger(matches func(*Trigger) bool) *Trigger {
	if index := slices.IndexFunc(t.Triggers, matches); index >= 0 {
		return t.Triggers[index]
	}
	return nil
}

// ListTriggers returns the triggers of t that can fire for event, in the order in which they do.
func (t *Table) ListTriggers(event Privileges) (triggers []*Trigger) {
	for _, trigger := range t.Triggers {
		if trigger.Events&event != 0 && trigger.Mode != FiresNever {
			triggers = append(triggers, trigger)
		}
	}
	return triggers
}

// triggerEvents has each event with its bit in pg_trigger.tgtype, in the order of a definition.
var triggerEvents = []struct {
	event Privileges
	bit   int32
	name  string
}{{Insert, 1 << 2, "INSERT"}, {Delete, 1 << 3, "DELETE"}, {Update, 1 << 4, "UPDATE"}, {Truncate, 1 << 5, "TRUNCATE"}}

// The other bits of pg_trigger.tgtype.
const (
	rowLevelBit = 1 << 0
	BeforeBit   = 1 << 1
	InsteadBit  = 1 << 6
)

// ParseTriggerEvents returns the events in bits, which are those of pg_trigger.tgtype.
func ParseTriggerEvents(bits int32) (events Privileges) {
	for _, e := range triggerEvents {
		if bits&e.bit != 0 {
			events |= e.event
		}
	}
	return events
}

// FormatTriggerEvents returns the events p as a definition spells them.
func (p Privileges) FormatTriggerEvents() string {
	var names []string
	for _, e := range triggerEvents {
		if p&e.event != 0 {
			names = append(names, e.name)
		}
	}
	return strings.Join(names, " OR ")
}

// GetType returns pg_trigger.tgtype.
func (t *Trigger) GetType() (bits int32) {
	for _, e := range triggerEvents {
		if t.Events&e.event != 0 {
			bits |= e.bit
		}
	}
	if t.IsRowLevel {
		bits |= rowLevelBit
	}
	if t.IsBefore {
		bits |= BeforeBit
	}
	return bits
}
