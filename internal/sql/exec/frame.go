package exec

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// Frame is the part of a Context that belongs to one running statement. A nested statement replaces it until it ends.
type Frame struct {
	// Depth is the number of statements within which this one runs.
	Depth int
	// Statement is nil unless a plan has started.
	Statement *Statement
	// ReadView is the active view of Txn while a suspended execution continues, and else nil.
	ReadView kv.ReadView
	// ViewCatalog accompanies ReadView. It is the catalog that virtual tables show.
	ViewCatalog *schema.Catalog
	// MaySuspend tells Start that other statements may run between the rows.
	MaySuspend bool
	// MayForward lets the statement end with a *kv.ForwardError, whatever it has locked.
	MayForward bool
	// AcceptsCommittedRow lets the statement's mutation set GetCommittedRow instead of emitting its only row.
	// The caller then calls that after the commit.
	AcceptsCommittedRow bool
	GetCommittedRow     func() ([]types.Value, error)
	// RowMemory, unless nil, holds the rows that are read. No value may then outlive the statement without a copy.
	RowMemory *arena.Arena[byte]
	// RemoteReads may be nil.
	RemoteReads RemoteReadObserver
	// Writes is set while the statement's mutations may have writes that Txn lacks.
	Writes WriteBuffer
}

// RemoteReadObserver can end a query that reads in another region.
type RemoteReadObserver interface {
	// ObserveRemoteRead precedes each request whose keys all have the same other region as their home. key is one
	// of them. An error ends the statement.
	ObserveRemoteRead(key []byte) error
}

// WriteBuffer holds the writes of a running statement.
type WriteBuffer interface {
	// FlushForNestedStatement passes the writes to the transaction, whose rows another statement may then change.
	FlushForNestedStatement() error
	// WritesTable reports whether the statement, or one of its referential actions, can write the table oid.
	WritesTable(oid schema.OID) bool
}

// UsesRelation reports whether the statement of f depends on the descriptor of the relation oid.
func (f *Frame) UsesRelation(oid schema.OID) bool {
	return f.Writes != nil && f.Writes.WritesTable(oid) ||
		f.Statement != nil && slices.ContainsFunc(f.Statement.Accesses, func(a Access) bool { return a.Table.OID == oid })
}

// FlushWrites precedes a nested statement that can write, or that sees the writes so far.
func (f *Frame) FlushWrites() error {
	if f.Writes == nil {
		return nil
	}
	return f.Writes.FlushForNestedStatement()
}

// Host is what a plan needs from the executor that runs it.
type Host interface {
	// ReadSequence returns last_value and is_called of a sequence.
	ReadSequence(relation *schema.Table) (table.SequencePosition, error)
	// SetActingUser makes user the current_user of all expressions. Zero stands for the user of the settings.
	SetActingUser(user schema.OID) (previous schema.OID)
	// RestrictTo is SetActingUser until the call of restore, which also undoes all changes of settings. It keeps the
	// functions that user has put into a table from using or changing the session of a more privileged role.
	RestrictTo(user schema.OID) (restore func())
	// DropPrivilegesTo is RestrictTo if current_user has the privileges of user, and else does nothing. It never raises
	// privileges, because the session controls the search path by which the functions of user resolve names.
	DropPrivilegesTo(user schema.OID) (restore func())
	// ConfineToTable makes the role of the expressions of relation the current_user, in the session of a subscription.
	// restore may be nil.
	ConfineToTable(relation *schema.Table) (restore func())
	// AllowCallsOf also lets expressions call the routines on which author has EXECUTE. Zero stands for no role.
	AllowCallsOf(author schema.OID) (previous schema.OID)
	// ForbidWrites makes each statement that can write one of relations fail, until the call of restore. A schema change
	// passes over their rows once, and its functions do not see their new descriptors.
	ForbidWrites(relations []schema.OID) (restore func())
	// GuessHome returns the home in which a key of index has existed recently, other than the one that key names,
	// or else clusterid.GlobalHome.
	GuessHome(index *table.Index, key []byte) clusterid.RegionID
	// FinishAnalysis follows the statement of an EXPLAIN ANALYZE. It commits one that is a whole transaction.
	FinishAnalysis(writes bool) (Analysis, error)
}

// CheckUnrestricted returns 42501 within Host.RestrictTo. action completes the message "cannot ...".
func (c *Context) CheckUnrestricted(action string) error {
	if c.IsRestricted {
		return pgerror.New(pgerrcode.InsufficientPrivilege, "cannot %s within security-restricted operation", action)
	}
	return nil
}

// announceRead informs RemoteReads, if that applies to a request for the keys that getKey marks as read.
func (c *Context) announceRead(keyCount int, getKey func(index int) (key []byte, isRead bool)) error {
	var remoteKey []byte
	for i := range keyCount {
		key, isRead := getKey(i)
		if !isRead {
			continue
		}
		home := kvkey.GetPartition(key).Home
		if home == clusterid.GlobalHome || home == c.LocalRegion ||
			remoteKey != nil && home != kvkey.GetPartition(remoteKey).Home {
			return nil
		}
		remoteKey = key
	}
	if remoteKey == nil || c.RemoteReads == nil {
		return nil
	}
	return c.RemoteReads.ObserveRemoteRead(remoteKey)
}
