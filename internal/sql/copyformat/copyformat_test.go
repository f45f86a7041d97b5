package copyformat

import (
	"bytes"
	"io"
	"reflect"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
)

var textualOptions = []string{
	"FORMAT text", "DELIMITER ',', NULL 'nil', HEADER match", "FORMAT csv", `FORMAT csv, HEADER, DELIMITER ';', QUOTE '''', ESCAPE '\', NULL 'nil'`,
}

func parseTestOptions(t *testing.T, text string) *Options {
	statement, err := parse.ParseOne("COPY t FROM STDIN (" + text + ")")
	if err != nil {
		t.Fatal(err)
	}
	options, err := ParseOptions(statement.Node.GetCopyStmt(), []string{"a", "b", "c"})
	if err != nil {
		t.Fatal(err)
	}
	return options
}

// FuzzRoundTrip checks that the reader returns what the writer wrote, however the input is chunked.
func FuzzRoundTrip(f *testing.F) {
	f.Add("", `\N`)
	f.Add("a,;\t\"'\\\r\n\b\v", `\.`)
	f.Fuzz(func(t *testing.T, second, third string) {
		for _, text := range textualOptions {
			options, row := parseTestOptions(t, text), [][]byte{nil, []byte(second), []byte(third)}
			data := options.AppendHeader(nil)
			for column, field := range row {
				data = options.AppendField(data, column, field, field == nil)
			}
			reader := NewReader(iotest.OneByteReader(bytes.NewReader(append(data, '\n'))), options)
			if fields, err := reader.ReadRow(); err != nil || !reflect.DeepEqual(fields, row) {
				t.Fatalf("%s: %q was read as %q, %v", text, data, fields, err)
			}
			if _, err := reader.ReadRow(); err != io.EOF {
				t.Fatalf("%s: %q ended with %v", text, data, err)
			}
		}
	})
}

// FuzzReader checks that any input ends in io.EOF or an error for the client.
func FuzzReader(f *testing.F) {
	f.Add("a,b,c\r\n1,\"2\",\\x3\\")
	f.Add(binarySignature + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x03\xff\xff\xff\xff\x00\x00\x00\x01a\xff\xff\xff\xfe")
	f.Fuzz(func(t *testing.T, data string) {
		for _, text := range append(textualOptions, "FORMAT binary") {
			reader := NewReader(bytes.NewReader([]byte(data)), parseTestOptions(t, text))
			fields, err := reader.ReadRow()
			for err == nil && len(fields) == 3 {
				fields, err = reader.ReadRow()
			}
			if err == nil || err != io.EOF && pgerror.GetCode(err) == pgerrcode.InternalError {
				t.Fatalf("%s: got %q, %v", text, fields, err)
			}
		}
	})
}
