package clusterversion

import "testing"

func TestFindInactiveField(t *testing.T) {
	type column struct {
		Name    string
		Mask    string `version:"6"`
		Derived string `version:"7" json:"-"`
	}
	type table struct{ Columns map[int][]*column }
	for _, test := range []struct {
		column   column
		active   Version
		expected string
	}{
		{column{Name: "a", Derived: "b"}, 5, ""},
		{column{Mask: "b"}, 5, "column.Mask"},
		{column{Mask: "b"}, 6, ""},
	} {
		document := table{map[int][]*column{1: {nil, &test.column}}}
		if name, _ := FindInactiveField(document, test.active); name != test.expected {
			t.Errorf("%+v has the inactive field %q at version %d, expected %q", test.column, name, test.active, test.expected)
		}
	}
}
