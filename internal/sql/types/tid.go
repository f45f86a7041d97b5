package types

import (
	"encoding/hex"

	"regionsql/internal/base/pgerror"
)

// A tid is the key of a row instead of its position, and stays the same after an update. A client that kept one
// could mistake it for a version, so the type has no external format.
var errOpaqueTID = pgerror.Unsupported("the input or output of a ctid")

// NewTID returns the tid of the row at key.
func NewTID(key []byte) Value { return NewString(hex.EncodeToString(key)) }
