package types

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// EnumLabel is one value of an enum. A Value holds the Rank, as IntKind, so it is compared, indexed and stored like
// an integer.
type EnumLabel struct {
	Rank int64
	Text string
}

// IsEnum reports whether the values of t are enum labels.
func (t Type) IsEnum() bool { return t.Category() == EnumCategory }

// ListLabels returns the labels of t, for which IsEnum holds. The caller must not modify them.
func (t Type) ListLabels() []EnumLabel { return t.StripDomain().Definition.Labels }

// FindLabel returns the index of text in labels, or -1.
func FindLabel(labels []EnumLabel, text string) int {
	return slices.IndexFunc(labels, func(label EnumLabel) bool { return label.Text == text })
}

func parseLabel(t Type, text string) (Value, error) {
	if index := FindLabel(t.ListLabels(), text); index >= 0 {
		return NewInt(t.ListLabels()[index].Rank), nil
	}
	return Null, pgerror.New(pgerrcode.InvalidTextRepresentation, `invalid input value for enum %s: "%s"`, t.Base(), text)
}

func findRank(labels []EnumLabel, rank int64) (index int, found bool) {
	return slices.BinarySearchFunc(labels, rank, func(label EnumLabel, rank int64) int { return cmp.Compare(label.Rank, rank) })
}

// ConvertLabel converts v between source and target, which are versions of one enum. Only an added label changes ranks.
func ConvertLabel(v Value, source, target Type) Value {
	old, current := source.ListLabels(), target.ListLabels()
	if position, isKnown := findRank(old, v.first); isKnown && len(old) != len(current) {
		if index := FindLabel(current, old[position].Text); index >= 0 {
			return NewInt(current[index].Rank)
		}
	}
	return v
}

// HasUnknownLabel reports whether v contains an enum value that the definitions in t lack.
func HasUnknownLabel(t Type, v Value) bool {
	if v.kind == IntKind && t.IsEnum() {
		_, found := findRank(t.ListLabels(), v.first)
		return !found
	}
	for i, child := range v.getChildren() {
		childType := t.Element()
		if v.kind == RecordKind && t.Record != nil && i < len(t.Record.Fields) {
			childType = t.Record.Fields[i].Type
		}
		if HasUnknownLabel(childType, child) {
			return true
		}
	}
	return false
}

func appendLabel(buffer []byte, t Type, v Value) []byte {
	labels := t.ListLabels()
	index, found := findRank(labels, v.first)
	if !found {
		pgerror.Raise(newCorruptionError("enum"))
	}
	return append(buffer, labels[index].Text...)
}
