package builtin_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Each line of testdata/*.txt is "expression ==> type value" or "expression ==> error SQLSTATE".
// TestRecordedResultsEqualPostgreSQL records and verifies the right-hand sides.
const resultSeparator = " ==> "

// checkExpressions compares the results of evaluate with the recorded ones, or rewrites those.
func checkExpressions(t *testing.T, rewrite bool, evaluate func(expression string) string) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no expression files: %v", err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var rewritten []byte
		for line := range strings.Lines(string(content)) {
			expression, expected, _ := strings.Cut(strings.TrimSuffix(line, "\n"), resultSeparator)
			actual := strings.ReplaceAll(evaluate(expression), "\n", `\n`)
			if rewritten = append(rewritten, expression+resultSeparator+actual+"\n"...); actual != expected && !rewrite {
				t.Errorf("%s returned %s, expected %s", expression, actual, expected)
			}
		}
		if rewrite {
			if err := os.WriteFile(path, rewritten, 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func formatResult(oid types.OID, text []byte) string {
	t, _ := types.FromOID(oid)
	if text == nil {
		return t.Name() + " NULL"
	}
	return t.Name() + " '" + string(text) + "'"
}

func evaluateExpression(ctx context.Context, expression string) (string, error) {
	parsed, err := parse.ParseOne("SELECT " + expression)
	if err != nil {
		return "", err
	}
	statement, err := plan.Compile(&plan.Environment{Catalog: schema.NewInitialCatalog()}, parsed.Node, nil)
	if err != nil {
		return "", err
	}
	cursor, err := statement.Start(&exec.Context{Context: builtin.Context{Ctx: ctx, Env: types.Env{TransactionTime: time.Now()}}}, nil)
	if err != nil {
		return "", err
	}
	defer cursor.Close()
	row, _, err := cursor.Next()
	if err != nil {
		return "", err
	}
	var text []byte
	if !row[0].IsNull() {
		text = types.AppendText([]byte{}, nil, statement.Columns[0].Type, row[0])
	}
	return formatResult(statement.Columns[0].Type.OID, text), nil
}

func TestExpressionsReturnRecordedResults(t *testing.T) {
	checkExpressions(t, false, func(expression string) string {
		result, err := evaluateExpression(t.Context(), expression)
		if err != nil {
			return "error " + pgerror.GetCode(err)
		}
		return result
	})
}

// PostgreSQL accepts these, so they cannot stand among the recorded results.
func TestArraysOfVectorsAreRefused(t *testing.T) {
	for _, expression := range []string{"ARRAY['4 5'::int2vector, '6 7']", "ARRAY['4 5'::oidvector]"} {
		result, err := evaluateExpression(t.Context(), expression)
		if pgerror.GetCode(err) != "0A000" {
			t.Errorf("%s returned %q and error %v, expected 0A000", expression, result, err)
		}
	}
}
