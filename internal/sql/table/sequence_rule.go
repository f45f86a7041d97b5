package table

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// skipRule determines how far a recovery of the global group advances a sequence.
type skipRule struct {
	relation *schema.Table
	sequenceUse
}

// sequenceUse describes what stores the values of a sequence: its type, its owner, each column or domain with it in its default,
// and the integer columns that a routine fills from it.
type sequenceUse struct {
	// isNarrow is set if one of them has a narrow type.
	isNarrow bool
	// storable has the values that all of them can hold.
	storable valueRange
}

func isShortInteger(t types.Type) bool { return t.Is(types.Int2) || t.Is(types.Int4) }

// isNarrowType reports whether a column of type t may not hold wideSkipDistance. A string is often padded to a fixed
// width by lpad, which truncates a longer number.
func isNarrowType(t types.Type) bool {
	precision, scale, hasPrecision := t.NumericPrecision()
	return isShortInteger(t) || t.Category() == types.StringCategory || hasPrecision && precision-scale < wideSkipDigitCount
}

var (
	// textCall matches a nextval that finds its sequence by name at each call.
	textCall = regexp.MustCompile(`\bnextval\(\(?'((?:[^']|'')+)'::(?:text|(?:pg_catalog\.)?varchar)\b`)
	// plainCall matches a default that stores the result of nextval unchanged.
	plainCall = regexp.MustCompile(`^(?:pg_catalog\.)?nextval\('[^()]*\)(?:::[a-z0-9_.]+)?$`)
	// paddingCall has the width to which lpad truncates a value of a sequence.
	paddingCall = regexp.MustCompile(`\blpad\((?:pg_catalog\.)?nextval\('[^()]*\)::[a-z_.]+, ([0-9]+)[,)]`)
)

func getDecimalRange(digitCount int) valueRange {
	if digitCount >= wideSkipDigitCount {
		return allValues
	}
	high := int64(math.Pow10(digitCount)) - 1
	return valueRange{-high, high}
}

// getStorableRange returns the values of a sequence that a column of type t with the default text can hold.
func getStorableRange(t types.Type, text string) valueRange {
	precision, scale, hasPrecision := t.NumericPrecision()
	switch padding := paddingCall.FindStringSubmatch(text); {
	case padding != nil:
		width, _ := strconv.Atoi(padding[1]) // An overflow gives the maximum.
		return getDecimalRange(width)
	case text != "" && !plainCall.MatchString(text): // An expression such as nextval('s') % 10 can hold any.
	case t.Is(types.Int2):
		return valueRange{math.MinInt16, math.MaxInt16}
	case t.Is(types.Int4):
		return valueRange{math.MinInt32, math.MaxInt32}
	case hasPrecision:
		return getDecimalRange(int(precision - scale))
	}
	return allValues
}

// listTextSequences returns the sequences, of any schema, that have a name for which the default text has a textCall.
func listTextSequences(catalog *schema.Catalog, text string) (oids []schema.OID) {
	if !strings.Contains(text, "nextval") || !strings.Contains(text, "text") && !strings.Contains(text, "varchar") {
		return nil
	}
	for _, call := range textCall.FindAllStringSubmatch(text, -1) {
		parts, _ := types.SplitQualifiedName(strings.ReplaceAll(call[1], "''", "'")) // A malformed name matches no sequence.
		for _, relation := range catalog.FilterTables(func(t *schema.Table) bool { return t.Sequence != nil && t.Name == parts[2] }) {
			oids = append(oids, relation.OID)
		}
	}
	return oids
}

// listDependencies includes the sequences in the defaults of the relation or domain oid.
func listDependencies(catalog *schema.Catalog, oid schema.OID) (oids []schema.OID) {
	if relation := catalog.GetTable(oid); relation != nil {
		for i := range relation.Columns {
			oids = append(oids, listTextSequences(catalog, relation.Columns[i].Default)...)
		}
		return append(oids, relation.Dependencies...)
	}
	if u, isType := catalog.GetDescriptor(oid).(*schema.UserType); isType && u.Domain != nil {
		return append(schema.ListDefaultSequences(u.Domain.Default), listTextSequences(catalog, u.Domain.Default)...)
	}
	return nil
}

// listSkipRules returns the rules of the sequences that isSelected accepts.
func listSkipRules(txn kv.Txn, catalog *schema.Catalog, isSelected func(*schema.Table) bool) (rules []skipRule) {
	relations := catalog.FilterTables(func(t *schema.Table) bool { return t.Sequence != nil && isSelected(t) })
	if len(relations) == 0 {
		return nil
	}
	// A node of an earlier release reserves values beyond the ranges that these refinements give.
	isRefined := txn.GetClusterVersion() >= clusterversion.Version6
	uses := map[schema.OID]*sequenceUse{}
	addUse := func(sequence schema.OID, valueType types.Type, text string) {
		if use := uses[sequence]; use != nil {
			if use.isNarrow = use.isNarrow || isShortInteger(valueType); isRefined {
				use.isNarrow = use.isNarrow || isNarrowType(valueType)
				use.storable = use.storable.intersectRange(getStorableRange(valueType, text))
			}
		}
	}
	addDefault := func(text string, valueType types.Type) {
		sequences := schema.ListDefaultSequences(text)
		if isRefined {
			sequences = append(sequences, listTextSequences(catalog, text)...)
		}
		for _, sequence := range sequences {
			addUse(sequence, valueType, text)
		}
	}
	for _, relation := range relations {
		sequence := relation.Sequence
		uses[relation.OID] = &sequenceUse{storable: allValues}
		addUse(relation.OID, sequence.Type, "")
		if owner := catalog.GetTable(sequence.OwnerTable); owner != nil && owner.GetColumn(sequence.OwnerColumn) != nil {
			addUse(relation.OID, owner.GetColumn(sequence.OwnerColumn).Type, "")
		}
	}
	for _, dependent := range catalog.FilterTables(func(t *schema.Table) bool {
		return slices.ContainsFunc(listDependencies(catalog, t.OID), func(oid schema.OID) bool { return uses[oid] != nil })
	}) {
		for _, column := range dependent.Columns {
			addDefault(column.Default, column.Type)
		}
	}
	for domain := range catalog.ListDomains {
		if isRefined {
			addDefault(domain.Default, domain.BaseType)
		}
	}
	if isRefined {
		for _, sequence := range catalog.ListIndirectIntegerSequences() {
			if use := uses[sequence]; use != nil {
				use.isNarrow = true
			}
		}
	}
	for _, relation := range relations {
		rules = append(rules, skipRule{relation, *uses[relation.OID]})
	}
	return rules
}
