package upgrade

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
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

func TestRollingUpgrade(t *testing.T) {
	skipWithoutRegions(t)
	t.Parallel()
	u := startUpgrade(t, buildBinary(t), buildBinary(t, "-overlay", writeNextOverlay(t)), 100)
	nodeCount := len(u.target.Nodes)
	u.runUnderLoad(t, []upgradeStep{
		{"upgrade", func() error { return u.installBinary(u.newer, 1, nodeCount) }},
		{"use a new descriptor field", func() error { return expectError(u.createNextTable(), "needs cluster version 100") }},
		{"go back during a schema change", func() error {
			return u.runDuringSchemaChange("before", func() error { return u.installBinary(u.older, 1, nodeCount) })
		}},
		{"upgrade all but one node", func() error { return u.installBinary(u.newer, 1, nodeCount-1) }},
		{"finalize beside an older node", func() error { return u.expectRefusedFinalization(nodeCount, "run an older release") }},
		{"kill that node", func() error { return u.cluster.Kill(nodeCount) }},
		{"finalize without it", func() error { return u.expectRefusedFinalization(nodeCount, "are unreachable") }},
		{"upgrade it", func() error { return u.installBinary(u.newer, nodeCount, nodeCount) }},
		{"expect no new format", func() error { return u.checkNextFormats(false) }},
		{"finalize during a schema change", func() error { return u.runDuringSchemaChange("during", u.finalizeUpgrade) }},
		{"use the new descriptor field", func() error { return u.waitUntil(u.createNextTable) }},
		{"expect all new formats", func() error { return u.waitUntil(func() error { return u.checkNextFormats(true) }) }},
		{"try to go back", func() error { return u.expectRefusedDowngrade(2) }},
		{"restart from the new formats", func() error { return u.installBinary(u.newer, 2, 2) }},
	})
}

func (u *rollingUpgrade) createNextTable() error {
	return u.target.ExecuteAll(u.ctx, "CREATE TABLE IF NOT EXISTS next_table (id int PRIMARY KEY)")
}

// checkNextFormats returns an error unless every node has received each of nextFormats, or none has received any.
func (u *rollingUpgrade) checkNextFormats(areExpected bool) error {
	for id := 1; id <= len(u.target.Nodes); id++ {
		log, err := os.ReadFile(u.cluster.GetLogPath(id))
		if err != nil {
			return err
		}
		for _, format := range nextFormats {
			if isReceived := strings.Contains(string(log), "received the next release's "+format); isReceived != areExpected {
				return fmt.Errorf("node %d has received the new %s: %t, expected %t", id, format, isReceived, areExpected)
			}
		}
	}
	return nil
}

func readFile(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(data)
}
