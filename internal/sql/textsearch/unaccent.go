package textsearch

import (
	_ "embed"
	"strings"
	"sync"
	"unicode/utf8"
)

//go:embed unaccent.txt
var unaccentTable string

var getReplacements = sync.OnceValue(func() map[rune]string {
	replacements := map[rune]string{}
	for line := range strings.Lines(unaccentTable) {
		// The comments have no tab.
		replacement, characters, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		for _, character := range characters {
			replacements[character] = replacement
		}
	}
	return replacements
})

// RemoveAccents is the dictionary unaccent.
func RemoveAccents(text string) string {
	result, replacements := make([]byte, 0, len(text)), getReplacements()
	for _, character := range text {
		if character < utf8.RuneSelf {
			result = append(result, byte(character))
		} else if replacement, isReplaced := replacements[character]; isReplaced {
			result = append(result, replacement...)
		} else {
			result = utf8.AppendRune(result, character)
		}
	}
	return string(result)
}
