package copyformat

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"regionsql/internal/base/pgerror"
)

// formatRows returns the rows of data, followed by the SQLSTATE of its error, if any.
func formatRows(data string, options *Options) (text string) {
	reader := NewReader(strings.NewReader(data), options)
	for {
		fields, err := reader.ReadRow()
		if err == io.EOF {
			return text
		} else if err != nil {
			return text + pgerror.GetCode(err)
		}
		text += fmt.Sprintf("%s", fields)
	}
}

func TestLeadingByteOrderMarkSurvivesRoundTrip(t *testing.T) {
	for _, text := range textualOptions {
		options := parseTestOptions(t, text)
		data := options.AppendHeader(nil)
		for column := range 3 {
			data = options.AppendField(data, column, []byte("\uFEFFa"), false)
		}
		if !bytes.HasSuffix(data, []byte(string(options.delimiter)+"\uFEFFa")) {
			t.Errorf("%s: the last field of %q is escaped", text, data)
		}
		for _, prefix := range []string{"", "\uFEFF"} {
			if actual := formatRows(prefix+string(data), options); actual != "[\uFEFFa \uFEFFa \uFEFFa]" {
				t.Errorf("%s: %q was read as %q", text, prefix+string(data), actual)
			}
		}
	}
}

func TestEndMarkerWithinTextRow(t *testing.T) {
	for data, expected := range map[string]string{
		"1\t2\tb\\.\n":          "[1 2 b]",
		"1\t2\tb\\.\r\n":        "[1 2 b]",
		"1\t2\tb\\\\.\n":        `[1 2 b\.]`,
		"1\t2\tb\\.c\n":         "22P04",
		"\\.\t2\t3\n":           "22P04",
		"1\t2\tb\\.\n4\t5\t6\n": "22P04",
		"1\t2\t3\n\\.\n":        "[1 2 3]",
	} {
		if actual := formatRows(data, parseTestOptions(t, "FORMAT text")); actual != expected {
			t.Errorf("%q was read as %s, expected %s", data, actual, expected)
		}
	}
}

// The expected rows are those of PostgreSQL 15, which however ignores data after an end marker.
func TestBackslashAtEndOfInput(t *testing.T) {
	for _, test := range []struct{ format, data, expected string }{
		{"csv", "a\n\\.", `[a][\.]`},
		{"csv", "\"a\nb\"\r\n\\.", "[a\nb][\\.]"},
		{"csv", "a\n\\.\n", "[a]"},
		{"csv", "a\r\\.\r", "[a]"},
		{"csv, HEADER", "\\.\na", "22P04"},
		{"csv, HEADER", "\\.\n", ""},
		{"csv, HEADER MATCH", "\\.\n", "22P04"},
		{"csv", "a\\", `[a\]`},
		{"text", "a\\", "[a]"},
		{"text", "a\n\\", "[a][]"},
		{"text", "a\\\\", `[a\]`},
		{"text", "a\\\\\\", `[a\]`},
		{"text, NULL 'a'", "a\\", "[]"},
	} {
		options := parseTestOptions(t, "FORMAT "+test.format)
		options.columns = options.columns[:1]
		if actual := formatRows(test.data, options); actual != test.expected {
			t.Errorf("%s: %q was read as %q, expected %q", test.format, test.data, actual, test.expected)
		}
	}
}

func TestByteOrderMarkOption(t *testing.T) {
	for text, expected := range map[string]string{
		"FORMAT csv":                        "a",
		"FORMAT csv, BYTE_ORDER_MARK keep":  "\uFEFFa",
		"FORMAT text":                       "\uFEFFa",
		"FORMAT text, BYTE_ORDER_MARK skip": "a",
	} {
		reader, isReported := NewReader(strings.NewReader("\uFEFFa,b,c\n"), parseTestOptions(t, text+", DELIMITER ','")), false
		reader.OnAmbiguousMark = func(bool) { isReported = true }
		fields, err := reader.ReadRow()
		if err != nil || string(fields[0]) != expected || isReported == strings.Contains(text, "MARK") {
			t.Errorf("%s: fields %q, isReported %t, error %v; expected the first field %q", text, fields, isReported, err, expected)
		}
	}
}
