// Package sessionlock implements the locks that SQL takes by name: advisory locks and table locks.
//
// An advisory lock, and a LOCK TABLE in a strong mode, is a leased grant in a row of the global group
// (grant.go), so it survives a leader change. Every other statement only notes the tables that it uses
// in its own Holder, and a strong locker asks all nodes for those notes (table.go). Waiters look for
// deadlocks among these locks and row locks (deadlock.go).
package sessionlock

import (
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/sql/schema"
)

// Space separates the keys of locks. The first two values are those of pg_locks.objsubid.
type Space byte

// The key spaces. Their values are stored.
const (
	IntegerSpace Space = iota + 1
	PairSpace
	TableSpace
	// fencingTokenSpace holds no locks, but the rows of fencing_token.go.
	fencingTokenSpace
)

// Mode is one of PostgreSQL's table lock modes. Advisory locks use the first two.
type Mode uint8

// The modes. Their values are stored.
const (
	Exclusive Mode = iota
	Share
	AccessShare
	RowShare
	RowExclusive
	ShareUpdateExclusive
	ShareRowExclusive
	AccessExclusive
)

// ModesByStrength lists the modes in PostgreSQL's order.
var ModesByStrength = []Mode{
	AccessShare, RowShare, RowExclusive, ShareUpdateExclusive, Share, ShareRowExclusive, Exclusive, AccessExclusive,
}

var modes = [...]struct {
	name       string
	compatible []Mode
}{
	AccessShare:          {"AccessShareLock", ModesByStrength[:7]},
	RowShare:             {"RowShareLock", ModesByStrength[:6]},
	RowExclusive:         {"RowExclusiveLock", []Mode{AccessShare, RowShare, RowExclusive, ShareUpdateExclusive}},
	ShareUpdateExclusive: {"ShareUpdateExclusiveLock", []Mode{AccessShare, RowShare, RowExclusive}},
	Share:                {"ShareLock", []Mode{AccessShare, RowShare, Share}},
	ShareRowExclusive:    {"ShareRowExclusiveLock", []Mode{AccessShare, RowShare}},
	Exclusive:            {"ExclusiveLock", []Mode{AccessShare}},
	AccessExclusive:      {"AccessExclusiveLock", nil},
}

// String returns the value of pg_locks.mode.
func (m Mode) String() string { return modes[m].name }

// IsWeak reports whether m is a mode of ordinary statements. Weak modes do not conflict with each other.
func (m Mode) IsWeak() bool { return m == AccessShare || m == RowShare || m == RowExclusive }

func (m Mode) conflictsWith(other Mode) bool { return !slices.Contains(modes[m].compatible, other) }

// ID names what is locked, within a database.
type ID struct {
	Space Space
	Key   int64
}

// Lock is a lock in one mode.
type Lock struct {
	ID
	Mode Mode
}

// NewTableLock returns the lock on relation in mode.
func NewTableLock(relation schema.OID, mode Mode) Lock {
	return Lock{ID{TableSpace, int64(relation)}, mode}
}

func (l Lock) conflictsWith(other Lock) bool {
	return l.ID == other.ID && l.Mode.conflictsWith(other.Mode)
}

// Code implements codec.Message.
func (l *Lock) Code(c *codec.Codec) {
	codec.Uint(c, &l.Space)
	codec.Int(c, &l.Key)
	codec.Uint(c, &l.Mode)
	if int(l.Mode) >= len(modes) {
		c.Fail()
	}
}
