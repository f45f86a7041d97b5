package copyformat

import "testing"

func TestLoneCarriageReturnSplitsNoValue(t *testing.T) {
	for _, test := range []struct {
		format      string
		columnCount int
		data        string
		expected    string
	}{
		{"text", 1, "a\nb\rc\n", "[a]22P04"},
		{"text", 1, "a\rb\nc\n", "[a]22P04"},
		{"csv", 1, "a\r\nb\rc\r\n", "[a]22P04"},
		{"csv", 1, "a\r\r\nb\r\r\n", "[a]22P04"},
		{"csv", 1, "a\r\nb\nc", "[a][b][c]"},
		{"csv", 1, "a\rb\r", "[a][b]"},
		{"csv", 1, "\"a\rb\"\nc\n", "[a\rb][c]"},
		{"text", 1, "a\\\rb\nc\n", "[a\rb][c]"},
		{"csv", 2, "a,b\rc,d\ne,f\r\n", "[a b][c d][e f]"},
	} {
		options := parseTestOptions(t, "FORMAT "+test.format)
		options.columns = options.columns[:test.columnCount]
		if actual := formatRows(test.data, options); actual != test.expected {
			t.Errorf("%q in the format %s was read as %q, expected %q", test.data, test.format, actual, test.expected)
		}
	}
}
