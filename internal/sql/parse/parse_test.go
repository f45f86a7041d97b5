package parse

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
)

func TestDeepTreesAreRefused(t *testing.T) {
	chains := []struct{ prefix, link, suffix string }{
		{"SELECT 1", "+1", ""},
		{"SELECT 1", "::int", ""},
		{"SELECT 1", " IS NULL", ""},
		{"SELECT 1", " ISNULL", ""},
		{"SELECT ", "NOT ", "true"},
		{"SELECT 1", "+f(1,2)", ""},
		{"SELECT 1", "+t.and", ""},
		{"SELECT 1", "+t./**/or", ""},
		{"SELECT 1", "+CASE WHEN a AND b THEN 1 END", ""},
		{"SELECT 1", " BETWEEN 1 AND 2 IS NULL", ""},
		{"SELECT 1", `+E'\','`, ""},
		{"SELECT 1", "+E''\n'\\','", ""},
		{"SELECT 1", "+$a$,$a$", ""},
		{"SELECT 1,2", " UNION SELECT 1,2", ""},
		{"SELECT 1", " case UNION SELECT 2 end, 1", ""},
		{"SELECT 1 FROM a", " JOIN b ON x AND y", ""},
		{"SELECT ", "(", ""},
	}
	for _, chain := range chains {
		// The shorter chains reach the C parser and must not overflow its stack.
		for _, linkCount := range []int{MaxDepth / 8, MaxDepth/2 - 5, MaxDepth - 5, 50_000} {
			_, err := Parse(chain.prefix + strings.Repeat(chain.link, linkCount) + chain.suffix)
			if linkCount > MaxDepth && pgerror.GetCode(err) != "54001" {
				t.Errorf("%d times %q: got %v, expected 54001", linkCount, chain.link, err)
			}
		}
	}
}

func TestWideTreesAreAccepted(t *testing.T) {
	for _, source := range []string{
		"INSERT INTO t VALUES (1,'a')" + strings.Repeat(",(1,'a')", 5000),
		"SELECT 1 WHERE a=1" + strings.Repeat(" OR a BETWEEN 1 AND 2 AND b=2", 5000),
		"SELECT CASE" + strings.Repeat(" WHEN a=1 THEN 2", 5000) + " END",
	} {
		if _, err := Parse(source); err != nil {
			t.Errorf("%.40s: %v", source, err)
		}
	}
}

func TestErrors(t *testing.T) {
	for source, expected := range map[string]pgerror.Error{
		"SELECT 'é' FORM x y":                        {Code: "42601", Position: 17},
		"SELECT 1\x00; DROP TABLE t":                 {Code: "22021"},
		"SELECT '\xff'":                              {Code: "22021"},
		`SELECT E'\xff'`:                             {Code: "22021"},
		"/*+ max_staleness 5s */ SELECT 1":           {Code: "42601"},
		strings.Repeat(" ", MaxSourceBytes+1):        {Code: "54000"},
		"SELECT 1" + strings.Repeat(",1", MaxTokens): {Code: "54000"},
	} {
		_, err := Parse(source)
		if actual, ok := errors.AsType[*pgerror.Error](err); !ok || actual.Code != expected.Code || actual.Position != expected.Position {
			t.Errorf("%.40q: got %#v, expected %s at %d", source, err, expected.Code, expected.Position)
		}
	}
}

func TestStalenessHint(t *testing.T) {
	for source, expected := range map[string]string{
		"/*+ max_staleness(5s) */ SELECT 1":                                       "5s",
		"-- x\nSELECT /*+ MAX_STALENESS ('2 seconds') */ 1":                       "2 seconds",
		"((SELECT /*+ max_staleness(0) */ 1)) UNION SELECT 2":                     "0",
		"SELECT /*+ max_staleness(0) */ 1 UNION SELECT /*+ max_staleness(0) */ 2": "0",
		"EXPLAIN (ANALYZE) /*+ max_staleness(5s) */ SELECT 1":                     "5s",
		"DECLARE c CURSOR WITH HOLD FOR SELECT /*+ max_staleness(5s) */ 1":        "5s",
		"/* max_staleness(5s) */ SELECT 1":                                        "",
		"SELECT '/*+ max_staleness(5s) */'":                                       "",
	} {
		if statement, err := ParseOne(source); err != nil || statement.MaxStaleness != expected {
			t.Errorf("%q: got %q, %v, expected %q", source, statement.MaxStaleness, err, expected)
		}
	}
}

func TestMisplacedStalenessHintIsAnError(t *testing.T) {
	for _, source := range []string{
		"WITH w AS (SELECT 1) SELECT /*+ max_staleness(0) */ * FROM w",
		"SELECT /*+ max_staleness(5s) */ 1 UNION SELECT /*+ max_staleness(0) */ 2",
		"SELECT 1 /*+ max_staleness(0) */",
	} {
		text, _, _ := CutStatement(source)
		if _, err := ParseOne(text); pgerror.GetCode(err) != "42601" {
			t.Errorf("%q: got %v, expected 42601", source, err)
		}
	}
}

func TestCutStatement(t *testing.T) {
	var actual []string
	for text, _, rest := CutStatement("; /*a*/; /*b*/ SELECT ';' -- ;\n; x (y; z) ; /* open"); text != ""; text, _, rest = CutStatement(rest) {
		actual = append(actual, text)
	}
	if expected := []string{"/*b*/ SELECT ';'", "x (y; z)", "/* open"}; !slices.Equal(actual, expected) {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestRedact(t *testing.T) {
	actual := Redact("ALTER ROLE a /* secret */ PASSWORD\n E'sec\\'ret' $$secret$$ U&'secret' 12.5")
	if expected := "ALTER ROLE a PASSWORD ? ? U&? ?"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestNormalizer(t *testing.T) {
	for _, test := range [][2]string{
		{"SELECT 1, a+2 FROM t WHERE b='it''s'AND c IN(-2147483648,2147483648,1.50) GROUP BY a+2 ORDER BY 1 LIMIT 5",
			"SELECT 1, a+2 FROM t WHERE b=$1 AND c IN($2,$3,$4) GROUP BY a+2 ORDER BY 1 LIMIT 5 [{0 it's} {1 -2147483648} {2 2147483648} {3 1.50}]"},
		{"UPDATE t SET a=a-1, b=- -2, c=-3::int, d='4'::numeric(10,2), e=interval '1 day', f=1e3, g=-(5) WHERE h LIKE 'x%'",
			"UPDATE t SET a=a-$1, b=- -2, c=-$2::int, d=$3::numeric(10,2), e=interval '1 day', f=1e3, g=-(5) WHERE h LIKE 'x%' [{1 1} {1 3} {0 4}]"},
		{"INSERT INTO t VALUES (1,E'a',U&'b','c'\n'd') ON CONFLICT (a) WHERE b=2 DO UPDATE SET c=3 RETURNING 4",
			"INSERT INTO t VALUES ($1,E'a',U&'b','c'\n'd') ON CONFLICT (a) WHERE b=2 DO UPDATE SET c=$2 RETURNING 4 [{1 1} {1 3}]"},
	} {
		statement, err := ParseOne(test[0])
		if err != nil {
			t.Fatal(err)
		}
		var normalizer Normalizer
		normalizer.Scan(test[0])
		template, literals := normalizer.Rewrite(normalizer.Analyze(statement.Node))
		if actual := fmt.Sprintf("%s %v", template, literals); actual != test[1] {
			t.Errorf("got      %s\nexpected %s", actual, test[1])
		}
	}
}

// FuzzLexer checks that the lexer finds separators exactly where PostgreSQL's scanner does. The
// depth limit relies on that.
func FuzzLexer(f *testing.F) {
	f.Add("SELECT a$b$, $b$,$b$, E'\\','\n--,\n'\\',', x'1'',', \"a\"\",\" /*/*,*/,*/ +--,\n(1.e5,$1,U&'\\',n'\\')")
	f.Add("E''--\n'\\''('")
	f.Add("0$b$(0$b$")
	f.Add("SELECT 'a',\n'b' --")
	f.Add("'a',\n'b'+--")
	commentAfterQuote := regexp.MustCompile(`'\s*--`)
	f.Fuzz(func(t *testing.T, source string) {
		var actual, expected []int
		scanner := lexer{source: source}
		for current := scanner.next(); current.kind != tokenEnd; current = scanner.next() {
			if current.kind == tokenSymbol && strings.Contains(",;()[]", current.text) {
				actual = append(actual, current.start)
			}
		}
		if _, err := Parse(source); pgerror.GetCode(err) == "22021" {
			return
		}
		// Blanking uses the lexer under test, so it applies only if pg_query rejects a text with a comment after a quote.
		scannedText := source
		if commentAfterQuote.MatchString(source) {
			if _, err := pg_query.Parse(source); err != nil {
				scannedText = blankContinuationComments(source)
			}
		}
		scanned, err := pg_query.Scan(scannedText)
		for _, current := range scanned.GetTokens() {
			if strings.ContainsRune(",;()[]", rune(current.Token)) {
				expected = append(expected, int(current.Start))
			}
		}
		if err == nil && !slices.Equal(actual, expected) {
			t.Errorf("%q: separators at %v, expected %v", source, actual, expected)
		}
	})
}
