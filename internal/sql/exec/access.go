package exec

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// KeyValue restricts one column to Value or, with IsList, to the elements of Value.
type KeyValue struct {
	Value  Expr
	IsList bool
	// MatchesNull marks IS NULL. Otherwise a NULL value matches no row.
	MatchesNull bool
}

// Bound is one end of a range of values. It is absent if Value is nil.
type Bound struct {
	Value       Expr
	IsInclusive bool
	// Suffix narrows an inclusive bound by inclusive values for the following key columns.
	Suffix []Expr
}

// IndexAccess describes the entries of an index to read. Its expressions may refer to outer rows.
type IndexAccess struct {
	Index *table.Index
	// Regions holds alternatives for the region column. If it is empty, all homes are read.
	Regions []KeyValue
	// HomeRule, unless nil, finds the one home of each prefix. Regions is then empty.
	HomeRule *HomeRule
	// RegionFilter, unless nil, is a further condition on the region column.
	RegionFilter Expr
	// Prefixes holds one or more alternatives, of equal length, for the leading key columns.
	Prefixes [][]KeyValue
	// HasRange restricts the next key column to the values other than NULL between Lower and Upper.
	HasRange     bool
	Lower, Upper Bound
	// Searches select the entries of an inverted index, whose one prefix is empty.
	Searches []TokenSearch
	// IsPoint means that each prefix is a whole key.
	IsPoint bool
	// IsOrdered merges the entries of all homes into key order, or its reverse with IsReverse.
	// IsRegionFirst makes the region's name the first column of that order.
	IsOrdered, IsReverse, IsRegionFirst bool
}

// IsLocalFirst reports whether each key exists in at most one home, which is unknown.
func (a *IndexAccess) IsLocalFirst() bool {
	return a.IsPoint && a.Index.SpansHomes && len(a.Regions) == 0
}

func (a *IndexAccess) describe() (details []string) {
	if len(a.Regions) > 0 {
		details = append(details, "region: "+formatKeyValues(a.Regions, " or "))
	} else if a.HomeRule != nil {
		details = append(details, "region: "+a.HomeRule.describe())
	} else if a.IsLocalFirst() {
		details = append(details, "region: local first")
	} else if a.Index.Layout.RegionOrdinal >= 0 {
		details = append(details, "region: all")
	}
	for _, prefix := range a.Prefixes {
		if len(prefix) > 0 {
			details = append(details, "key: "+formatKeyValues(prefix, ", "))
		}
	}
	for _, search := range a.Searches {
		details = append(details, "search: "+search.Operator+" "+Format(search.Operand))
	}
	if a.HasRange {
		details = append(details, fmt.Sprintf("range: %s to %s", a.Lower.format(), a.Upper.format()))
	}
	return details
}

func (b Bound) format() string {
	switch {
	case b.Value == nil:
		return "unbounded"
	case b.IsInclusive:
		return formatList(append([]Expr{b.Value}, b.Suffix...), ", ")
	}
	return Format(b.Value) + " (exclusive)"
}

func formatKeyValues(values []KeyValue, separator string) string {
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = Format(value.Value)
		if value.IsList {
			texts[i] = "ANY " + texts[i]
		}
	}
	return strings.Join(texts, separator)
}

// spanBuilder evaluates an IndexAccess on the current row.
type spanBuilder struct {
	s          *State
	access     *IndexAccess
	regionSlot int
	// homes and spans are the result of build. The spans lack the index prefix, which depends on the home.
	homes []clusterid.RegionID
	spans []kvkey.Span
	// arena holds the bytes of all keys since the last reset.
	arena  []byte
	prefix []byte
	values []types.Value
	// bounds holds the values of Lower and Upper, each with its suffix up to the first NULL.
	bounds  [2][]types.Value
	account memoryAccount
}

func (b *spanBuilder) reset() {
	b.arena = b.arena[:0]
	b.account.reset(b.s)
}

// build computes disjoint spans in the order of the scan.
func (b *spanBuilder) build() (err error) {
	b.spans = b.spans[:0]
	if err := b.buildHomes(); err != nil || len(b.homes) == 0 {
		return err
	}
	for i, bound := range [...]*Bound{&b.access.Lower, &b.access.Upper} {
		if bound.Value != nil {
			b.bounds[i], err = b.evalBound(b.bounds[i], bound)
			if err != nil || len(b.bounds[i]) == 0 {
				return err
			}
		}
	}
	for _, prefix := range b.access.Prefixes {
		if err := b.evalValues(prefix); err != nil {
			return err
		}
		b.prefix = b.prefix[:0]
		if err := b.expandPrefix(prefix, 0); err != nil {
			return err
		}
	}
	if len(b.spans) > 1 {
		slices.SortFunc(b.spans, func(x, y kvkey.Span) int { return bytes.Compare(x.Start, y.Start) })
		b.spans = slices.CompactFunc(b.spans, func(x, y kvkey.Span) bool { return bytes.Equal(x.Start, y.Start) })
		if b.access.IsReverse {
			slices.Reverse(b.spans)
		}
	}
	return nil
}

func (b *spanBuilder) evalBound(buffer []types.Value, bound *Bound) (values []types.Value, err error) {
	values = resizeSlice(buffer, 1+len(bound.Suffix))
	values[0], err = bound.Value.Eval(b.s)
	if err == nil {
		err = b.s.evalInto(values[1:], bound.Suffix)
	}
	if index := slices.IndexFunc(values, types.Value.IsNull); index >= 0 {
		values = values[:index]
	}
	return values, err
}

func (b *spanBuilder) evalValues(keyValues []KeyValue) (err error) {
	b.values = resizeSlice(b.values, len(keyValues))
	for i := 0; i < len(keyValues) && err == nil; i++ {
		b.values[i], err = keyValues[i].Value.Eval(b.s)
	}
	return err
}

// listChoices returns the values that keyValues[i] allows, after evalValues.
func (b *spanBuilder) listChoices(keyValues []KeyValue, i int) []types.Value {
	if keyValues[i].IsList && !b.values[i].IsNull() {
		return b.values[i].Array().Elements
	}
	return b.values[i : i+1]
}

func (b *spanBuilder) buildHomes() error {
	layout, regions := b.access.Index.Layout, b.access.Regions
	if err := b.evalValues(regions); err != nil {
		return err
	}
	b.homes = b.homes[:0]
	if len(regions) == 0 {
		b.homes = append(b.homes, layout.Homes...)
	}
	for i := range regions {
		for _, region := range b.listChoices(regions, i) {
			if home, ok := layout.FindHome(region.Text()); ok && !slices.Contains(b.homes, home) {
				b.homes = append(b.homes, home)
			}
		}
	}
	if b.access.RegionFilter == nil {
		return nil
	}
	return b.filterHomes()
}

func (b *spanBuilder) filterHomes() error {
	candidates := b.homes
	b.homes = b.homes[:0]
	for _, home := range candidates {
		b.s.Slots[b.regionSlot] = types.NewString(b.s.Regions[home-1])
		if passes, err := b.s.evalCondition(b.access.RegionFilter); err != nil {
			return err
		} else if passes {
			b.homes = append(b.homes, home)
		}
	}
	return nil
}

// expandPrefix adds a span for each combination of the values of prefix[position:].
func (b *spanBuilder) expandPrefix(prefix []KeyValue, position int) error {
	if position == len(prefix) {
		return b.addSpan(position)
	}
	length := len(b.prefix)
	for _, value := range b.listChoices(prefix, position) {
		if err := b.s.CheckCancellation(); err != nil {
			return err
		}
		if !value.IsNull() || prefix[position].MatchesNull {
			b.prefix = types.AppendKey(b.prefix[:length], value, b.access.Index.KeyColumns[position].Order)
			if err := b.expandPrefix(prefix, position+1); err != nil {
				return err
			}
		}
	}
	return nil
}

// afterPrefix sorts after every encoded value, as kvkey.PrefixSpan explains.
const afterPrefix = 0xFF

func (b *spanBuilder) addSpan(prefixLength int) error {
	var span kvkey.Span
	if b.access.HasRange {
		span = b.encodeRange(b.access.Index.KeyColumns[prefixLength:])
	} else {
		span.End = b.keep(append(append(b.arena, b.prefix...), afterPrefix))
		span.Start = span.End[:len(b.prefix)]
	}
	if bytes.Compare(span.Start, span.End) < 0 {
		b.spans = append(b.spans, span)
	}
	const spanOverhead = 160
	return b.account.grow(b.s, len(b.homes)*(spanOverhead+len(span.Start)+len(span.End)))
}

func (b *spanBuilder) encodeRange(columns []table.KeyColumn) kvkey.Span {
	bounds, values, order := [...]*Bound{&b.access.Lower, &b.access.Upper}, b.bounds, columns[0].Order
	if order.Descending {
		slices.Reverse(bounds[:])
		slices.Reverse(values[:])
	}
	var keys [2][]byte
	for i, bound := range bounds {
		isEnd := i == 1
		key, isAfter := append(b.arena, b.prefix...), isEnd
		if bound.Value != nil {
			for j, value := range values[i] {
				key = types.AppendKey(key, value, columns[j].Order)
			}
			isAfter = bound.IsInclusive == isEnd
		} else if order.NullsFirst != isEnd {
			key, isAfter = types.AppendKey(key, types.Null, order), !isEnd
		}
		if isAfter {
			key = append(key, afterPrefix)
		}
		keys[i] = b.keep(key)
	}
	return kvkey.Span{Start: keys[0], End: keys[1]}
}

// keep takes the arena with a key appended, and returns that key.
func (b *spanBuilder) keep(extended []byte) []byte {
	start := len(b.arena)
	b.arena = extended
	return slices.Clip(extended[start:])
}

// locate returns the keys of span in home.
func (b *spanBuilder) locate(span kvkey.Span, home clusterid.RegionID) (located kvkey.Span) {
	located.Start = b.keep(append(b.access.Index.AppendPrefix(b.arena, home), span.Start...))
	if !b.access.IsPoint {
		located.End = b.keep(append(b.access.Index.AppendPrefix(b.arena, home), span.End...))
	}
	return located
}
