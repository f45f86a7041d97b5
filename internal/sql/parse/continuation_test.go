package parse

import (
	"errors"
	"testing"

	"regionsql/internal/base/pgerror"
)

func TestStringContinuesAfterComment(t *testing.T) {
	for source, expected := range map[string]string{
		"'a' -- first\n'b'":                  "ab",
		"'a'--it's;\r\n -- é\n\n'b' --\n'c'": "abc",
		"'--a' --\n'--b' -- 'c'":             "--a--b",
		"E'a' --\n'\\';'":                    "a';",
		"U&'a' --\n'\\0062'":                 "ab",
	} {
		text, _, rest := CutStatement("SELECT " + source)
		statement, err := ParseOne(text)
		if err != nil || rest != "" {
			t.Errorf("%q: error %v, remaining text %q", source, err, rest)
			continue
		}
		actual := statement.Node.GetSelectStmt().TargetList[0].GetResTarget().Val.GetAConst().GetSval().GetSval()
		if actual != expected {
			t.Errorf("%q is %q, expected %q", source, actual, expected)
		}
	}
	for source, expected := range map[string]int{"SELECT 'a' /**/\n'b'": 17, "SELECT 'é' --é\n'b' )": 20} {
		_, err := Parse(source)
		if syntaxError, ok := errors.AsType[*pgerror.Error](err); !ok || syntaxError.Position != expected {
			t.Errorf("%q: error %#v, expected position %d", source, err, expected)
		}
	}
}
