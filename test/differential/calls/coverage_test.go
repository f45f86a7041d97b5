package calls

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	_ "regionsql/internal/server" // Registers the functions of all packages.
	"regionsql/internal/sql/builtin"
)

// A target whose calls all fail or return NULL would be compared, but not tested.
func TestEveryTargetReturnsValues(t *testing.T) {
	const maxAttemptCount = 1000
	engine := startEngine(t)
	g := &generator{rand.New(rand.NewPCG(1, 0))}
	for _, target := range listTargets() {
		var query string
		hasValue := false
		for attempt := 0; attempt < maxAttemptCount && !hasValue; attempt++ {
			query = "SELECT " + target.generate(g)
			hasValue = strings.Contains(runQuery(t, engine, query).result, "'")
		}
		if !hasValue {
			t.Errorf("no call like %s returned a value: add %s to domains or to environmentTests", query, target.name)
		}
	}
}

func TestVolatileFunctionsHaveNamedTests(t *testing.T) {
	for _, f := range builtin.ListFunctions() {
		if f.Volatility == builtin.Volatile && !isEnvironmentFunction(f) {
			t.Errorf("%s is volatile: name its test in environmentTests", f.Name)
		}
	}
}

// readTestSources maps the name of each test of the repository to the content of its file.
func readTestSources(t *testing.T) map[string]string {
	declaration := regexp.MustCompile(`\nfunc (Test\w+)\(`)
	sources := map[string]string{}
	err := filepath.WalkDir("../../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		content := readFile(t, path)
		for _, match := range declaration.FindAllStringSubmatch(content, -1) {
			sources[match[1]] += content
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return sources
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestNamedTestsCallTheirFunctions(t *testing.T) {
	sources := readTestSources(t)
	sources["TestCallsReturnRecordedResults"] = readFile(t, "testdata/environment.txt")
	for _, script := range []string{"catalog.sql", "triggers.sql", "trigger_definitions.sql"} {
		sources["TestScripts/"+script] = readFile(t, "../../../internal/sql/routine/testdata/portable/"+script)
	}
	for _, script := range []string{"composite_types.sql", "extensions.sql", "operator_classes.sql", "row_security.sql", "search_configurations.sql", "text_search.sql"} {
		sources["TestScripts/"+script] = readFile(t, "../../../internal/sql/ddl/testdata/portable/"+script)
	}
	for _, test := range environmentTests {
		for name := range strings.FieldsSeq(test.functions) {
			if !regexp.MustCompile(`\b` + name + `\b`).MatchString(sources[test.testName]) {
				t.Errorf("%s does not exist or does not call %s", test.testName, name)
			}
		}
	}
}

func TestFunctionsThatPostgresLacks(t *testing.T) {
	engine := startEngine(t)
	for _, condition := range []string{
		`name_subscript('abc', 1) = 'b'`,
		`uuidv4()::text ~ '^.{14}4.{4}[89ab]' AND uuidv4() <> uuidv4()`,
		`uuid_generate_v4()::text ~ '^.{14}4.{4}[89ab]'`,
		`uuidv7()::text ~ '^.{14}7.{4}[89ab]' AND uuidv7() <> uuidv7()`,
	} {
		if actual := runQuery(t, engine, "SELECT "+condition); actual.result != "bool 't'" {
			t.Errorf("%s returned %v, expected true", condition, actual)
		}
	}
}
