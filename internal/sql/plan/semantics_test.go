package plan_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/testutil"
)

// TestSemantics compares results, column types and SQLSTATEs with those recorded from PostgreSQL by
// TestSemanticsOnPostgres. Pages of one row exercise every continuation of a scan.
func TestSemantics(t *testing.T) {
	for _, pageRows := range []int{1, 1000} {
		t.Run(fmt.Sprintf("pageRows=%d", pageRows), func(t *testing.T) {
			datadriven.Walk(t, "testdata/semantics", func(t *testing.T, path string) {
				database := newTestDatabase(t, "company.sql")
				database.store.PageRows = pageRows
				datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
					output, err := database.runStatement(data.Input)
					if err != nil {
						return "error " + pgerror.GetCode(err)
					}
					return output.format(data.HasArg("ordered"))
				})
			})
		})
	}
}

// mutateQueries returns SELECT statements that parse, made by splicing the queries of TestSemantics.
func mutateQueries(t *testing.T, count int) (texts []string) {
	var corpus [][]string
	tokenPattern := regexp.MustCompile(`'[^']*'|\d+\.\d+|[\w"]+|[:<>=|]+|\S`)
	datadriven.Walk(t, "testdata/semantics", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
			corpus = append(corpus, tokenPattern.FindAllString(data.Input, -1))
			return data.Expected
		})
	})
	random := rand.New(rand.NewPCG(1, 1))
	pickSpan := func() (tokens []string, start, end int) {
		tokens = corpus[random.IntN(len(corpus))]
		start = random.IntN(len(tokens))
		return tokens, start, min(len(tokens), start+random.IntN(1+random.IntN(20)))
	}
	for len(texts) < count {
		target, start, end := pickSpan()
		source, sourceStart, sourceEnd := pickSpan()
		text := strings.Join(slices.Concat(target[:start], source[sourceStart:sourceEnd], target[end:]), " ")
		if parsed, err := parse.ParseOne(text); err == nil && sourceEnd > sourceStart && parsed.Node.GetSelectStmt() != nil {
			texts = append(texts, text)
		}
	}
	return texts
}

func TestMutatedQueriesFailCleanly(t *testing.T) {
	testutil.SkipIfShort(t, "the test takes several seconds")
	database := newTestDatabase(t, "company.sql")
	database.configure = func(c *exec.Context) { c.MemoryLimit = 1 << 20 }
	for _, text := range mutateQueries(t, 3000) {
		if _, err := database.runStatement(text); pgerror.GetCode(err) == pgerrcode.InternalError {
			t.Errorf("%s: %v", text, err)
		}
	}
}
