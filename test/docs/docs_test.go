// Package docs checks that the Markdown files agree with the repository.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"regionsql/internal/testutil"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern       = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCodePattern      = regexp.MustCompile("`[^`]*`")
	linkPattern            = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern         = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern     = regexp.MustCompile(`[^\pL\pN _-]`)
	testNamePattern        = regexp.MustCompile(`\b((?:Test|Benchmark|Fuzz)[A-Z]\w*[a-z]\w*)`)
	testDeclarationPattern = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz)\w+)\(`)
)

func TestJournalIndexListsEveryEntryOnce(t *testing.T) {
	linkCounts := map[string]int{}
	files := listFiles(t, "journal", ".md")
	for _, file := range files {
		if path.Base(file) == "README.md" {
			for _, link := range listLinks(t, file) {
				linkCounts[file+" "+link]++
			}
		}
	}
	for _, file := range files {
		index, name := path.Join(path.Dir(file), "README.md"), path.Base(file)
		if count := linkCounts[index+" "+name]; file != index && count != 1 {
			t.Errorf("%s has %d links to %s, expected 1", index, count, name)
		}
	}
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, file := range listFiles(t, ".", ".md") {
		for _, link := range listLinks(t, file) {
			if !strings.Contains(link, "://") {
				checkLink(t, file, link)
			}
		}
	}
}

func TestDocumentedTestsExist(t *testing.T) {
	var declaredNames []string
	for _, file := range listFiles(t, ".", "_test.go") {
		declaredNames = append(declaredNames, listCaptures(testDeclarationPattern, readFile(t, file))...)
	}
	for _, file := range listFiles(t, "docs", ".md") {
		for _, name := range listCaptures(testNamePattern, readFile(t, file)) {
			if !slices.Contains(declaredNames, name) {
				t.Errorf("%s names %s, which no test file declares", file, name)
			}
		}
	}
}

func checkLink(t *testing.T, file, link string) {
	t.Helper()
	relativePath, anchor, hasAnchor := strings.Cut(link, "#")
	target := file
	if relativePath != "" {
		target = path.Join(path.Dir(file), relativePath)
	}
	if _, err := fs.Stat(repository, target); err != nil {
		t.Errorf("%s links to %s: %v", file, link, err)
		return
	}
	if hasAnchor && !slices.Contains(listAnchors(t, target), anchor) {
		t.Errorf("%s links to %s, but %s has no such heading", file, link, target)
	}
}

func listLinks(t *testing.T, file string) []string {
	return listCaptures(linkPattern, inlineCodePattern.ReplaceAllString(readWithoutCodeBlocks(t, file), ""))
}

// listAnchors returns the anchors that GitHub derives from the headings of file.
func listAnchors(t *testing.T, file string) (anchors []string) {
	for _, heading := range listCaptures(headingPattern, readWithoutCodeBlocks(t, file)) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func listCaptures(pattern *regexp.Regexp, text string) (captures []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	return captures
}

// listFiles returns the files below directory whose names end in suffix, without installed and built ones.
func listFiles(t *testing.T, directory, suffix string) (files []string) {
	t.Helper()
	err := fs.WalkDir(repository, directory, func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "dist", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(file, suffix):
			files = append(files, file)
		}
		return nil
	})
	testutil.RequireNoError(t, err)
	if len(files) == 0 {
		t.Fatalf("no file below %s ends in %s", directory, suffix)
	}
	return files
}

func readWithoutCodeBlocks(t *testing.T, file string) string {
	return codeBlockPattern.ReplaceAllString(readFile(t, file), "")
}

func readFile(t *testing.T, file string) string {
	t.Helper()
	content, err := fs.ReadFile(repository, file)
	testutil.RequireNoError(t, err)
	return string(content)
}
