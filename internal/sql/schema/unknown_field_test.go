package schema

import (
	"os"
	"testing"

	"regionsql/internal/base/codec"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

func TestDescriptorWithAnUnknownFieldIsRefused(t *testing.T) {
	for _, text := range []string{
		`{"Newer": {}}`,
		`{"Table": {"Newer": 1}}`,
		`{"Table": {"Columns": [{"Type": {"Newer": 1}}]}}`,
		`{"Enum": {"Newer": 1}}`,
	} {
		_, err := decodeDocument(kvrow.NewRow(nil).AppendInt(formatColumn, descriptorFormat).AppendBytes(documentColumn, []byte(text)))
		testutil.ExpectError(t, err, `unknown field "Newer"`)
		testutil.ExpectError(t, new(Catalog).UnmarshalJSON([]byte("["+text+"]")), `unknown field "Newer"`)
	}
}

// Each file is a document of one release in which every field is set.
func TestFieldsOfEarlierReleasesAreKnown(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0"} {
		text, err := os.ReadFile("testdata/document-" + release + ".json")
		testutil.RequireNoError(t, err)
		if err := codec.DecodeJSON(text, new(document)); err != nil {
			t.Errorf("release %s: %v", release, err)
		}
	}
}
