package parse

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"regionsql/internal/base/pgerror"
)

func TestKeywordsAsNamesDoNotHideDepth(t *testing.T) {
	for _, link := range []string{"join(1)+", "join '1'+", "1::join+", "between+", "t.union+"} {
		source := "SELECT " + strings.Repeat(strings.Repeat("1+", 1400)+link, 20) + "1"
		if _, err := checkLimits(source); pgerror.GetCode(err) != "54001" {
			t.Errorf("chains joined by %q: got %v, expected 54001", link, err)
		}
	}
}

func TestDeepestTreesAreParsedAndDeparsed(t *testing.T) {
	for _, shape := range []struct{ opening, closing string }{
		{"", "+1"}, {"", " ISNULL"}, {"", "::int"}, {"NOT ", ""}, {"", " UNION SELECT"},
		{"(SELECT ", ")"}, {`"f"(`, ")"}, {"(1,", ")"}, {"(", ")[1]"}, {"CASE WHEN a THEN ", " END"},
	} {
		var source string
		for depth := MaxDepth; ; depth = depth * 9 / 10 {
			source = "SELECT " + strings.Repeat(shape.opening, depth) + "1" + strings.Repeat(shape.closing, depth)
			if _, err := checkLimits(source); err == nil {
				break
			}
		}
		statement, err := ParseOne(source)
		if err == nil {
			_, err = deparseTree(statement.Node)
		}
		if err != nil {
			t.Errorf("%+v: %v", shape, err)
		}
	}
}

func TestDeepestTreesFitUnderAnyStackLimit(t *testing.T) {
	for _, kibibytes := range []string{"128", "1024", "$(ulimit -H -s)"} {
		script := "ulimit -S -s " + kibibytes + ` && exec "$0" -test.run TestDeepestTreesAreParsedAndDeparsed`
		if output, err := exec.Command("sh", "-c", script, os.Args[0]).CombinedOutput(); err != nil {
			t.Errorf("ulimit -s %s: %v\n%.500s", kibibytes, err, output)
		}
	}
}
