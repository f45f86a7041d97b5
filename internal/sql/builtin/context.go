// Package builtin holds the functions, operators, casts and aggregates of the SQL dialect, and
// selects among their overloads by PostgreSQL's rules.
package builtin

import (
	"context"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/jsonpath"
	"regionsql/internal/sql/regex"
	"regionsql/internal/sql/textsearch"
	"regionsql/internal/sql/types"
)

// Context is the state that a function may consult. A session owns one and updates it per
// statement. Immutable functions work with the zero Context.
type Context struct {
	// Env holds the time zone and the transaction's start time.
	types.Env
	// LiteralEnv, unless nil, replaces Env for the literals of a prepared statement.
	LiteralEnv *types.Env
	// SettingsVersion changes whenever a setting does.
	SettingsVersion uint64
	// Ctx is cancelled with the statement.
	Ctx           context.Context `prefetch:"follow"`
	StatementTime time.Time
	Session       Session
	// TriggerDepth counts the running triggers and referential actions.
	TriggerDepth int
	// Catalog is the statement's schema snapshot, for functions that higher packages register.
	Catalog any
	// Cluster is the node's placement controller, for the functions of package admin.
	Cluster any

	// alphabet follows the collation of the call that is running.
	alphabet       regex.Alphabet
	patterns       map[patternKey]*regex.Pattern
	templates      map[string][]templateItem
	jsonPaths      map[string]*jsonpath.Path
	textQueries    map[string]*textsearch.Query
	pollCount      uint8
	parsedSettings map[string]types.Value
}

func (c *Context) checkCancellation() error {
	if c.Ctx == nil || c.Ctx.Err() == nil {
		return nil
	}
	return context.Cause(c.Ctx)
}

// raiseIfCancelled ignores the first calls, so that the planner can fold a short computation.
func (c *Context) raiseIfCancelled() {
	if c.pollCount++; c.pollCount == 0 {
		pgerror.Raise(c.checkCancellation())
	}
}

// getParsedSetting returns a setting whose valid values are input for type t.
func (c *Context) getParsedSetting(name string, t types.Type) types.Value {
	text := pgerror.Must(c.Session.GetSetting(name))
	value, isCached := c.parsedSettings[text]
	if !isCached {
		value = pgerror.Must(types.ParseText(nil, t, text))
		storeInCache(&c.parsedSettings, text, value)
	}
	return value
}

// maxCacheEntries bounds each of a Context's caches of compiled patterns.
const maxCacheEntries = 32

// storeInCache empties a full cache before it adds an entry.
func storeInCache[K comparable, V any](cache *map[K]V, key K, value V) {
	if *cache == nil || len(*cache) == maxCacheEntries {
		*cache = map[K]V{}
	}
	(*cache)[key] = value
}

// Session is the connection on whose behalf a function runs. A higher package that registers
// functions may assert it to its own type.
type Session interface {
	// GetSetting returns the value as SHOW prints it, or the 42704 error.
	GetSetting(name string) (string, error)
	SetSetting(name, value string, isLocal bool) error
	ResetSetting(name string, isLocal bool) error
	CurrentDatabase() string
	CurrentUser() string
	SessionUser() string
	// SearchPath returns the existing schemas of search_path, and if includesImplicit those that are searched before them.
	SearchPath(includesImplicit bool) []string
	BackendPID() int32
	GatewayRegion() string
	ReadTimestamp() time.Time
	// EstimateRowCount returns -1 if the table with that pg_class OID has not been sampled.
	EstimateRowCount(table uint32) float64

	// NextSequenceValue and the following three methods identify a sequence by its pg_class OID.
	NextSequenceValue(ctx context.Context, sequence uint32) (int64, error)
	// NextIdentityValue is NextSequenceValue for the default of an identity column, which needs no privilege.
	NextIdentityValue(ctx context.Context, sequence uint32) (int64, error)
	// GetSequenceValue implements currval, and lastval if sequence is 0.
	GetSequenceValue(sequence uint32) (int64, error)
	SetSequenceValue(ctx context.Context, sequence uint32, value int64, isCalled bool) error

	// AcquireAdvisoryLock returns false only if the lock is held elsewhere and wait is false.
	AcquireAdvisoryLock(ctx context.Context, lock AdvisoryLock, wait bool) (bool, error)
	// ReleaseAdvisoryLock returns false if the session does not hold lock.
	ReleaseAdvisoryLock(ctx context.Context, lock AdvisoryLock) (bool, error)
	ReleaseAdvisoryLocks(ctx context.Context) error
}

// AdvisoryLock is the argument of a pg_advisory_* function.
type AdvisoryLock struct {
	Key int64
	// IsPair marks a key given as two integers; such keys form a separate key space.
	IsPair   bool
	IsShared bool
	// IsTransactional marks a lock that the end of the transaction releases.
	IsTransactional bool
}
