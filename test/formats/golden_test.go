// Package formats compares every message and stored type with its golden file. It finds the types in the source, so a new
// one fails until it has been recorded. docs/formats.md describes how to change a format.
package formats

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"regionsql/internal/clusterversion"
	"regionsql/internal/testutil"
)

// latestReleasedVersion is the highest cluster version whose golden files are final. A release raises it.
const latestReleasedVersion clusterversion.Version = 6

var updatesGoldenFiles = flag.Bool("update", false, "rewrite the golden files of the unreleased cluster version")

func TestFormatsMatchGoldenFiles(t *testing.T) {
	d := &describer{T: t, source: loadSourceIndex(t), linked: listLinkedTypes()}
	for version := clusterversion.First; version <= clusterversion.Supported.Latest; version++ {
		directory := fmt.Sprintf("testdata/version%d", version)
		if version <= latestReleasedVersion {
			golden := readEntries(t, directory)
			isLatest := version == clusterversion.Supported.Latest
			if differences := listDifferences(golden, d.describeFormats(version, golden), !isLatest); differences != "" {
				t.Errorf("the formats of the released cluster version %d have changed; see docs/formats.md:%s", version, differences)
			}
			continue
		}
		actual := d.describeFormats(version, nil)
		if *updatesGoldenFiles && !t.Failed() {
			writeEntries(t, directory, actual)
		}
		if differences := listDifferences(readEntries(t, directory), actual, false); differences != "" {
			t.Errorf("the formats of cluster version %d have changed:%s\nIf that is intended, and for a merge conflict in %s, "+
				"run and commit the result of:\n\tgo test ./test/formats -update", version, differences, directory)
		}
	}
}

// listDifferences returns a line for each. allowsAdditions accepts those additions that no value of golden's types contains.
func listDifferences(golden, actual entries, allowsAdditions bool) (lines string) {
	goldenDocuments := map[string]bool{}
	for _, key := range golden.sortKeys() {
		goldenDocuments[key.typeName] = goldenDocuments[key.typeName] || key.category == jsonCategory
		if description, exists := actual[key]; !exists {
			lines += fmt.Sprintf("\n  removed: %s", key)
		} else if description != golden[key] {
			lines += fmt.Sprintf("\n  changed: %s", key)
		}
	}
	for _, key := range actual.sortKeys() {
		if _, exists := golden[key]; !exists && (!allowsAdditions || key.category == jsonCategory && goldenDocuments[key.typeName]) {
			lines += fmt.Sprintf("\n  added:   %s", key)
		}
	}
	return lines
}

func TestReleasedVersionAllowsOnlyCompatibleAdditions(t *testing.T) {
	field, message := entryKey{jsonCategory, "a.Table", "Name"}, entryKey{codecCategory, "a.request", ""}
	golden := entries{field: "string", message: "bytes=01"}
	for expected, actual := range map[string]entries{
		"":                                {field: "string", message: "bytes=01", {codecCategory, "a.reply", ""}: "", {jsonCategory, "a.Trigger", "Name"}: "string"},
		"\n  added:   json a.Table Owner": {field: "string", message: "bytes=01", {jsonCategory, "a.Table", "Owner"}: "string"},
		"\n  changed: codec a.request":    {field: "string", message: "bytes=02"},
		"\n  removed: json a.Table Name":  {message: "bytes=01"},
	} {
		if differences := listDifferences(golden, actual, true); differences != expected {
			t.Errorf("the differences are %q, expected %q", differences, expected)
		}
	}
}

func (k entryKey) String() string {
	return strings.TrimSpace(k.category + " " + k.typeName + " " + k.member)
}

// readEntries parses the files of writeEntries. It keeps a malformed line, such as a conflict marker, as a key.
func readEntries(t *testing.T, directory string) entries {
	files, err := filepath.Glob(filepath.Join(directory, "*.txt"))
	testutil.RequireNoError(t, err)
	golden := entries{}
	for _, file := range files {
		text, err := os.ReadFile(file)
		testutil.RequireNoError(t, err)
		for line := range strings.Lines(string(text)) {
			key, description, _ := strings.Cut(strings.TrimSpace(line), ": ")
			if words := append(strings.Fields(key), "", ""); key != "" {
				golden[entryKey{words[0], words[1], words[2]}] = description
			}
		}
	}
	return golden
}

// writeEntries writes a file for each package. An empty line between types lets Git merge changes of neighbours.
func writeEntries(t *testing.T, directory string, described entries) {
	texts, previousType := map[string]string{}, ""
	for _, key := range described.sortKeys() {
		file := strings.ReplaceAll(getPackagePath(key.typeName), "/", "_") + ".txt"
		if key.typeName != previousType && texts[file] != "" {
			texts[file] += "\n"
		}
		texts[file] += fmt.Sprintf("%s: %s\n", key, described[key])
		previousType = key.typeName
	}
	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, os.MkdirAll(directory, 0o755))
	for file, text := range texts {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, file), []byte(text), 0o644))
	}
}
