package schema

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

// sequenceReference matches the output of FormatSequenceReference. It cannot match inside a string
// literal, where quotes are doubled.
var sequenceReference = regexp.MustCompile(`'([0-9]{1,10})'::regclass`)

// FormatSequenceReference returns the SQL text by which a stored expression names the sequence oid.
func FormatSequenceReference(oid OID) string { return fmt.Sprintf("'%d'::regclass", oid) }

// ListDefaultSequences returns the sequences that a stored expression names.
func ListDefaultSequences(text string) (sequences []OID) {
	for _, match := range sequenceReference.FindAllStringSubmatch(text, -1) {
		if oid, err := strconv.ParseUint(match[1], 10, 32); err == nil {
			sequences = append(sequences, OID(oid))
		}
	}
	return sequences
}

// nextValueDefault matches a default whose result is the next value of a sequence, possibly cast to another integer type.
var nextValueDefault = regexp.MustCompile(`^\(?(pg_catalog\.)?nextval\(` + sequenceReference.String() + `\)\)?(::[a-z0-9_.]+)?$`)

// ListColumnSequences returns the sequences whose values the column at ordinal of t stores: those that it owns, and that of
// its default. The rows of a partition also get the values of its ancestors' sequences.
func (c *Catalog) ListColumnSequences(t *Table, ordinal int) []*Table {
	column := &t.Columns[ordinal]
	sequences := slices.DeleteFunc(c.ListOwnedSequences(t.OID), func(owned *Table) bool { return owned.Sequence.OwnerColumn != column.ID })
	if text := c.GetEffectiveDefault(column); nextValueDefault.MatchString(text) {
		sequences = append(sequences, c.GetTable(ListDefaultSequences(text)[0]))
	}
	if parent := c.getParentTable(t); parent != nil && !column.Hidden && parent.FindColumn(column.Name) >= 0 {
		sequences = append(sequences, c.ListColumnSequences(parent, parent.FindColumn(column.Name))...)
	}
	sequences = slices.DeleteFunc(sequences, func(relation *Table) bool { return relation == nil || relation.Sequence == nil })
	slices.SortFunc(sequences, func(a, b *Table) int { return cmp.Compare(a.OID, b.OID) })
	return slices.Compact(sequences)
}
