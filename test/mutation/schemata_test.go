package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"regionsql/internal/testutil"
)

const exampleProgram = `package main

const limit = 10

type counter struct{}

func (*counter) printSum(_ string, values ...int) { println(values[0] + values[1]) }

func selectFirst[T any, U ~int](first, second T) (selected T) { return first }

func main() {
	new(counter).printSum("", 5, 3)
	println(selectFirst[int, int](1, 2), limit)
}
`

func TestSchemataRunOnlyTheSelectedMutant(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(exampleProgram), 0o600))
	generated, separate, err := generateSchemata(directory, []mutation{
		{file: "main.go", original: "] + values", replacement: "] - values"},
		{file: "main.go", original: "limit = 10", replacement: "limit = 20"},
		{file: "main.go", original: "] + values", replacement: "] * values"},
		{file: "main.go", original: "return first", replacement: "return second"},
	})
	testutil.RequireNoError(t, err)
	if len(separate) != 1 || separate[0].original != "limit = 10" {
		t.Errorf("got the separate mutations %v, expected that of the constant", separate)
	}
	binary := filepath.Join(directory, "example")
	arguments := []string{"build", "-o", binary}
	for path, content := range generated.files {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		arguments = append(arguments, path)
	}
	testutil.RequireNoError(t, runGo(arguments))
	for selector, expected := range map[string]string{"": "8\n1 10\n", "0": "2\n1 10\n", "1": "15\n1 10\n", "2": "8\n2 10\n"} {
		command := exec.Command(binary)
		command.Env = append(command.Environ(), selectorVariable+"="+selector)
		if output, err := command.CombinedOutput(); err != nil || string(output) != expected {
			t.Errorf("with the selector %q, got %q and the error %v, expected %q", selector, output, err, expected)
		}
	}
}
