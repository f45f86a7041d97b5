package schema

import (
	"strings"

	"regionsql/internal/clusterversion"
)

// nextField is the type of the field Table.Next, which the tables named next_* have.
type nextField string

func (f *nextField) UnmarshalText(text []byte) error {
	*f = nextField(text)
	clusterversion.ReportUse(string(text))
	return nil
}

func setNextField(descriptor Descriptor) {
	if table, isTable := descriptor.(*Table); isTable && strings.HasPrefix(table.Name, "next_") {
		table.Next = "descriptor field"
	}
}
