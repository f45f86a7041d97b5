package exec

import (
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// DeferredKey holds values of a deferred foreign key that had no parent at the end of a statement.
type DeferredKey struct {
	Child, Constraint schema.OID
	Values            []types.Value
	// IsRemoval means that the statement removed the parent's key, rather than added the child's.
	IsRemoval bool
	// HasGuessedRegion means that the child has taken a default region for lack of its parent.
	HasGuessedRegion bool
	// PrimaryKey, unless nil, is the key of the only child that the check concerns if the foreign key is NOT VALID.
	// Without Values, it cancels the earlier checks of that key, at which an exempt row has since been stored.
	PrimaryKey []byte
}

// ConstraintModes is the immutable result of SET CONSTRAINTS: true for DEFERRED.
type ConstraintModes map[schema.OID]bool

// AllConstraints is the entry of ConstraintModes for the constraints that have none.
const AllConstraints schema.OID = 0

// IsDeferred reports whether key is checked at commit.
func (m ConstraintModes) IsDeferred(key *schema.ForeignKey) bool {
	return key.Deferrable && m.getMode(key.OID, key.InitiallyDeferred)
}

// IsTriggerDeferred reports whether trigger fires at commit.
func (m ConstraintModes) IsTriggerDeferred(trigger *schema.Trigger) bool {
	c := trigger.Constraint
	return c != nil && c.Deferrable && m.getMode(c.OID, c.InitiallyDeferred)
}

func (m ConstraintModes) getMode(constraint schema.OID, isInitiallyDeferred bool) bool {
	for _, oid := range [...]schema.OID{constraint, AllConstraints} {
		if isDeferred, ok := m[oid]; ok {
			return isDeferred
		}
	}
	return isInitiallyDeferred
}
