package upgrade

import (
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"regionsql/internal/testutil"
)

// nextFormats are the formats that the next release adds, as its nodes log them.
var nextFormats = []string{"message", "log command", "descriptor field"}

// nextEdits connect the files of testdata/next to the packages under internal.
var nextEdits = []struct{ file, original, replacement string }{
	{"kv/global/machine.go", "case replica.KindClose:", "case kindNext: return new(nextCommand); case replica.KindClose:"},
	{"kv/global/machine.go", "case *closeCommand:", "case *nextCommand: command.apply(); case *closeCommand:"},
	{"kv/global/machine.go", "m.AppendCommand(&closeCommand{", "m.maybeAppendNextCommand(); m.AppendCommand(&closeCommand{"},
	{"placement/controller.go", "c.serveReport)", "c.serveReport); c.Host.Transport.Handle(methodGetNextReport, c.serveNextReport)"},
	{"placement/report.go", "reports := Reports{}", "reports := Reports{}; method, payload := c.convertReportRequest(codec.MarshalProtobuf(request))"},
	{"placement/report.go", "protocol.MethodGetPlacementReport, codec.MarshalProtobuf(request))", "method, payload)"},
	{"placement/report.go", "\"regionsql/internal/kv/protocol\"", ""},
	{"sql/schema/table.go", "type Table struct {", "type Table struct { Next nextField `json:\",omitempty\" version:\"100\"`"},
	{"sql/schema/editor.go", "Put(descriptor Descriptor) {", "Put(descriptor Descriptor) { setNextField(descriptor)"},
}

// writeNextOverlay returns the path of a file for go build -overlay that turns this release into the next one.
func writeNextOverlay(t *testing.T) string {
	internal, err := filepath.Abs("../../internal")
	testutil.RequireNoError(t, err)
	sources := map[string]string{}
	added := os.DirFS("testdata/next")
	testutil.RequireNoError(t, fs.WalkDir(added, ".", func(file string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			sources[file] = readFile(t, filepath.Join("testdata/next", file))
		}
		return err
	}))
	for _, edit := range nextEdits {
		if sources[edit.file] == "" {
			sources[edit.file] = readFile(t, filepath.Join(internal, edit.file))
		}
		if count := strings.Count(sources[edit.file], edit.original); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once; adapt nextEdits", edit.file, edit.original, count)
		}
		sources[edit.file] = strings.Replace(sources[edit.file], edit.original, edit.replacement, 1)
	}
	directory, replacements := t.TempDir(), map[string]string{}
	for file, source := range sources {
		path := filepath.Join(directory, strings.ReplaceAll(file, "/", "_"))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(source), 0o600))
		replacements[filepath.Join(internal, file)] = path
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	testutil.RequireNoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	testutil.RequireNoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}

func TestNextReleaseOverlayApplies(t *testing.T) { writeNextOverlay(t) }

func buildBinary(t *testing.T, buildFlags ...string) string {
	testutil.SkipIfShort(t, "the test builds the server")
	path := filepath.Join(t.TempDir(), "regionsql")
	arguments := append(append([]string{"build", "-buildvcs=false", "-o", path}, buildFlags...), "regionsql/cmd/regionsql")
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}

func readFile(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(data)
}
