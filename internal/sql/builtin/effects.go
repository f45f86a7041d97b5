package builtin

// Effects is what a call can do besides returning a value. A signature lists them by the words of effectNames,
// and a plan records their union.
type Effects uint8

const (
	// ChangesSequences and UsesAdvisoryLocks are seen by other sessions at once, and outlast a rollback.
	ChangesSequences Effects = 1 << iota
	UsesAdvisoryLocks
	// RunsStatements is set if the function runs nested statements, which may have any effect.
	RunsStatements
	// Notifies is set if the function uses the notifications of the transaction or the channels of the session.
	Notifies
	// Varies is an effect of every volatile function. As the only one in a signature, it says that a client cannot
	// observe an additional call.
	Varies
	// ReadsTables is set if the result depends on the snapshot of the calling statement. A routine that is not volatile has
	// it even if it is declared immutable. It may also use the connection, which a node without one refuses.
	ReadsTables
	// IsIrreversible is set if the statement cannot run again after a call.
	IsIrreversible

	// AllEffects are those of a function or trigger whose statements are not known.
	AllEffects = RunsStatements | ChangesSequences | UsesAdvisoryLocks
)

var effectNames = map[string]Effects{
	"changes_sequences": ChangesSequences, "uses_advisory_locks": UsesAdvisoryLocks, "only_varies": Varies,
	"runs_statements": AllEffects, "notifies": Notifies, "reads_tables": ReadsTables, "irreversible": IsIrreversible,
}

// HasAny reports whether e has one of others.
func (e Effects) HasAny(others Effects) bool { return e&others != 0 }

// GetEffects returns the effects of a call of f.
func (f *Function) GetEffects() Effects {
	if f.Volatility == Volatile {
		return f.Effects | Varies
	}
	return f.Effects
}

// IsRepeatable reports whether a client cannot observe an additional call of f.
func (f *Function) IsRepeatable() bool { return f.Volatility != Volatile || f.Effects == Varies }
