package schema_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// addTriggeredTable returns the trigger's function, whose body has statementCount assignments from the returned sequence.
func addTriggeredTable(e *schema.Editor, name string, statementCount int) (function, sequence schema.OID) {
	function, sequence = e.AllocateOID(), e.AllocateOID()
	e.Put(&schema.Table{Object: schema.Object{OID: sequence, Name: name + "_ids"}, Namespace: schema.PublicNamespaceOID,
		Kind: schema.SequenceKind, Sequence: new(schema.Sequence)})
	e.Put(&schema.Routine{Object: schema.Object{OID: function, Name: name}, Namespace: schema.PublicNamespaceOID, Language: schema.ProceduralLanguage,
		Body: "begin " + strings.Repeat(fmt.Sprintf("new.id := nextval('%s_ids'); ", name), statementCount) + "return new; end"})
	e.Put(&schema.Table{Object: schema.Object{OID: e.AllocateOID(), Name: name}, Namespace: schema.PublicNamespaceOID, Kind: schema.TableKind,
		Columns: []schema.Column{{ID: 1, Name: "id", Type: types.Int4}}, Triggers: []*schema.Trigger{{IsBefore: true, IsRowLevel: true, Function: function}}})
	return function, sequence
}

func TestSearchForIndirectSequencesScansEachBodyOnce(t *testing.T) {
	countAllocations := func(statementCount int) float64 {
		e := schema.NewInitialCatalog().Edit()
		_, sequence := addTriggeredTable(e, "orders", statementCount)
		return testing.AllocsPerRun(10, func() {
			if found := e.ListIndirectIntegerSequences(); !slices.Equal(found, []schema.OID{sequence}) {
				t.Errorf("the search found %v, expected the sequence %d", found, sequence)
			}
		})
	}
	if short, long := countAllocations(1), countAllocations(1000); long > 2*short {
		t.Errorf("a repeated search has %v allocations for 1,000 statements, and %v for one", long, short)
	}
}

func TestSearchForIndirectSequencesFollowsAChangedBody(t *testing.T) {
	e := schema.NewInitialCatalog().Edit()
	function, ordersSequence := addTriggeredTable(e, "orders", 1)
	_, refundsSequence := addTriggeredTable(e, "refunds", 1)
	if found := e.ListIndirectIntegerSequences(); !slices.Equal(found, []schema.OID{ordersSequence, refundsSequence}) {
		t.Errorf("the search found %v, expected both sequences", found)
	}
	changed := *e.GetRoutine(function)
	changed.Body = strings.ReplaceAll(changed.Body, "orders", "refunds")
	e.Put(&changed)
	if found := e.ListIndirectIntegerSequences(); !slices.Equal(found, []schema.OID{refundsSequence}) {
		t.Errorf("the search found %v, expected only the sequence %d", found, refundsSequence)
	}
}

func TestSearchForIndirectSequencesAcceptsAnUnterminatedIdentifier(t *testing.T) {
	e := schema.NewInitialCatalog().Edit()
	function, sequence := addTriggeredTable(e, "orders", 1)
	e.GetRoutine(function).Body += ` "`
	if found := e.ListIndirectIntegerSequences(); !slices.Equal(found, []schema.OID{sequence}) {
		t.Errorf("the search found %v, expected the sequence %d", found, sequence)
	}
}
