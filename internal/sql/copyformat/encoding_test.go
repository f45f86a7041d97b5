package copyformat

import (
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

func TestUndefinedByteFailsItsRow(t *testing.T) {
	for _, undefined := range []string{"\x81", "\x8d", "\x8f", "\x90", "\x9d"} {
		input := strings.NewReader("1,2,\x80\n1,2," + undefined + "\n")
		reader := NewReader(input, parseTestOptions(t, "FORMAT csv, ENCODING 'WIN1252'"))
		if fields, err := reader.ReadRow(); err != nil || string(fields[2]) != "€" {
			t.Fatalf("the row before %q was read as %q, %v", undefined, fields, err)
		}
		if fields, err := reader.ReadRow(); pgerror.GetCode(err) != pgerrcode.UntranslatableCharacter {
			t.Errorf("%q was read as %q, %v", undefined, fields, err)
		}
		// The search for a byte order mark must not consume the error.
		reader = NewReader(strings.NewReader(undefined+",2,3\n"), reader.options)
		if fields, err := reader.ReadRow(); pgerror.GetCode(err) != pgerrcode.UntranslatableCharacter {
			t.Errorf("a leading %q was read as %q, %v", undefined, fields, err)
		}
	}
}
