package builtin

// Effects is what a call of a volatile function can do besides returning a value. A signature lists them by the
// words of effectNames, and a plan records their union.
type Effects uint8

const (
	// ChangesSequences and UsesAdvisoryLocks are seen by other sessions at once, and outlast a rollback.
	ChangesSequences Effects = 1 << iota
	UsesAdvisoryLocks
	// RunsStatements is set if the function runs nested statements, which may have any effect.
	RunsStatements
	// Notifies is set if the function uses the notifications of the transaction or the channels of the session.
	Notifies
	// onlyVaries marks a volatile function of which a client cannot observe an additional call.
	onlyVaries

	// AllEffects are those of a function or trigger whose statements are not known.
	AllEffects = RunsStatements | ChangesSequences | UsesAdvisoryLocks
)

var effectNames = map[string]Effects{
	"changes_sequences": ChangesSequences, "uses_advisory_locks": UsesAdvisoryLocks, "only_varies": onlyVaries,
	"runs_statements": AllEffects, "notifies": Notifies,
}

// HasAny reports whether e has one of others.
func (e Effects) HasAny(others Effects) bool { return e&others != 0 }

// IsRepeatable reports whether a client cannot observe an additional call of f.
func (f *Function) IsRepeatable() bool { return f.Volatility != Volatile || f.Effects == onlyVaries }
