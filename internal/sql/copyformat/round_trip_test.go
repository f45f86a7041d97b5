package copyformat

import (
	"bytes"
	"fmt"
	"io"
	"reflect"
	"testing"

	"regionsql/internal/sql/parse"
)

// TestAmbiguousValuesSurviveRoundTrip writes all pairs of such values under each accepted combination of options.
func TestAmbiguousValuesSurviveRoundTrip(t *testing.T) {
	texts := []string{"", ".", `\`, `\.`, `\\`, `\N`, `\n`, "\n", "\r", "NULL", "nil", `"`, ",", "\uFEFF", "\\\uFEFF"}
	acceptedCount := 0
	for _, format := range []string{"text", "csv", `csv, ESCAPE '\'`, "csv, QUOTE '.'", "csv, HEADER"} {
		for _, delimiter := range []string{",", "\t", ".", `\`, "N"} {
			for _, null := range texts {
				source := fmt.Sprintf("COPY t TO STDOUT (FORMAT %s, DELIMITER '%s', NULL '%s')", format, delimiter, null)
				statement, err := parse.ParseOne(source)
				if err != nil {
					t.Fatal(err)
				}
				options, err := ParseOptions(statement.Node.GetCopyStmt(), []string{"a", "b"})
				if err != nil {
					continue
				}
				acceptedCount++
				values := [][]byte{nil}
				for _, text := range texts {
					if text != "" || null != "" || format != "text" { // That NULL string asks for the two to be merged.
						values = append(values, []byte(text))
					}
				}
				for i := range len(values) * len(values) {
					checkRoundTrip(t, source, *options, [][]byte{values[i/len(values)], values[i%len(values)]})
				}
			}
		}
	}
	if acceptedCount < 150 {
		t.Errorf("only %d combinations of options were accepted", acceptedCount)
	}
}

func checkRoundTrip(t *testing.T, source string, options Options, row [][]byte) {
	data := options.AppendHeader(nil)
	for column, field := range row {
		data = options.AppendField(data, column, field, field == nil)
	}
	reader := NewReader(bytes.NewReader(append(data, '\n')), &options)
	if fields, err := reader.ReadRow(); err != nil || !reflect.DeepEqual(fields, row) {
		t.Fatalf("%s: %q was written as %q, and read as %q, %v", source, row, data, fields, err)
	}
	if _, err := reader.ReadRow(); err != io.EOF {
		t.Fatalf("%s: %q ended with %v", source, data, err)
	}
}
