package types

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// Enum is the definition of an enum type. A value is the Rank of its label, as IntKind, so it is
// compared, indexed and stored like an integer. Each Type holds the definition that it was made with.
type Enum struct {
	OID, ArrayOID       OID
	NamespaceName, Name string
	// Labels is ordered by Rank.
	Labels []EnumLabel

	scalarInfo, arrayInfo Info
}

// EnumLabel is one value of an enum. Its Rank never changes.
type EnumLabel struct {
	Rank int64
	Text string
}

// NewType returns the type that has a copy of the definition e.
func (e Enum) NewType() Type {
	name := QuoteIdentifier(e.Name)
	e.scalarInfo = Info{
		OID: e.OID, Name: e.Name, SQLName: name, Size: 4, Category: EnumCategory, Kind: IntKind, Array: e.ArrayOID,
	}
	e.arrayInfo = Info{
		OID: e.ArrayOID, Name: TruncateName("_" + e.Name), SQLName: name + "[]", Size: -1, Category: ArrayCategory,
		Kind: ArrayKind, Element: e.OID,
	}
	return Type{OID: e.OID, Modifier: NoModifier, Enum: &e}
}

// UnmarshalJSON also derives the fields that are not stored.
func (e *Enum) UnmarshalJSON(data []byte) error {
	type storedEnum Enum
	err := json.Unmarshal(data, (*storedEnum)(e))
	*e = *e.NewType().Enum
	return err
}

// FindLabel returns the index of text in Labels, or -1.
func (e *Enum) FindLabel(text string) int {
	return slices.IndexFunc(e.Labels, func(label EnumLabel) bool { return label.Text == text })
}

func (e *Enum) parseLabel(text string) (Value, error) {
	if index := e.FindLabel(text); index >= 0 {
		return NewInt(e.Labels[index].Rank), nil
	}
	return Null, pgerror.New(pgerrcode.InvalidTextRepresentation, `invalid input value for enum %s: "%s"`,
		e.scalarInfo.SQLName, text)
}

func (e *Enum) appendLabel(buffer []byte, v Value) []byte {
	index, found := slices.BinarySearchFunc(e.Labels, v.first, func(label EnumLabel, rank int64) int {
		return cmp.Compare(label.Rank, rank)
	})
	if !found {
		pgerror.Raise(newCorruptionError("enum"))
	}
	return append(buffer, e.Labels[index].Text...)
}

// GetQualifiedName is String with the namespace of a user-defined type.
func (t Type) GetQualifiedName() string {
	if t.Enum == nil {
		return t.String()
	}
	return QuoteIdentifier(t.Enum.NamespaceName) + "." + t.String()
}

// getStoredType returns the type whose binary format stores the values of t: ranks, not labels.
func (t Type) getStoredType() Type {
	switch {
	case t.Enum == nil:
		return t
	case t.OID == t.Enum.OID:
		return Int8
	}
	return Int8Array
}
