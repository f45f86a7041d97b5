// Package trigram implements the measures of the extension pg_trgm.
package trigram

import (
	"fmt"
	"hash/crc32"
	"slices"
	"unicode"
	"unicode/utf8"

	"regionsql/internal/sql/textsearch"
)

// Trigram holds three bytes: three ASCII characters, or PostgreSQL's hash of any other three.
type Trigram uint32

func newTrigram(characters [3]rune) Trigram {
	if characters[0]|characters[1]|characters[2] < utf8.RuneSelf {
		return Trigram(characters[0]<<16 | characters[1]<<8 | characters[2])
	}
	// This is not CRC-32, which shifts the other way.
	hash := ^uint32(0)
	for _, b := range []byte(string(characters[:])) {
		hash = crc32.IEEETable[byte(hash>>24)^b] ^ hash<<8
	}
	hash = ^hash
	return Trigram(hash&0xFF<<16 | hash&0xFF00 | hash>>16&0xFF)
}

// String returns the form that show_trgm prints.
func (t Trigram) String() string {
	text := []byte{byte(t >> 16), byte(t >> 8), byte(t)}
	if slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf || b != ' ' && !textsearch.IsAlphanumeric(rune(b)) }) {
		return fmt.Sprintf("0x%06x", uint32(t))
	}
	return string(text)
}

// unknownCharacter stands for the text that a wildcard matches.
const unknownCharacter = -1

// extractor collects the trigrams of words, which it pads with two spaces in front and one behind.
type extractor struct {
	trigrams []Trigram
	window   [3]rune
	// visitWordEnd, unless nil, is called after the last trigram of each word.
	visitWordEnd func(trigramCount int)
}

var wordStart = [3]rune{' ', ' ', ' '}

func (e *extractor) addCharacter(character rune) {
	if character = unicode.ToLower(character); character != unknownCharacter && !textsearch.IsAlphanumeric(character) {
		character = ' '
	}
	e.window = [3]rune{e.window[1], e.window[2], character}
	if e.window != wordStart && min(e.window[0], e.window[1], character) != unknownCharacter {
		e.trigrams = append(e.trigrams, newTrigram(e.window))
	}
	if character == ' ' {
		if e.window = wordStart; e.visitWordEnd != nil {
			e.visitWordEnd(len(e.trigrams))
		}
	}
}

// listInOrder returns the trigrams of text as they occur.
func listInOrder(text string, visitWordEnd func(trigramCount int)) []Trigram {
	e := extractor{make([]Trigram, 0, len(text)+1), wordStart, visitWordEnd}
	for _, character := range text {
		e.addCharacter(character)
	}
	e.addCharacter(' ')
	return e.trigrams
}

// Set is sorted and has no duplicates.
type Set []Trigram

func newSet(trigrams []Trigram) Set {
	slices.Sort(trigrams)
	return slices.Compact(trigrams)
}

// Extract returns the trigrams of text.
func Extract(text string) Set { return newSet(listInOrder(text, nil)) }

// ExtractFromPattern returns trigrams that each match of a pattern of LIKE or ILIKE has.
func ExtractFromPattern(pattern string) Set {
	e, isEscaped := extractor{window: wordStart}, false
	for _, character := range pattern {
		if !isEscaped && (character == '%' || character == '_') {
			character = unknownCharacter
		}
		if isEscaped = !isEscaped && character == '\\'; !isEscaped {
			e.addCharacter(character)
		}
	}
	e.addCharacter(' ')
	return newSet(e.trigrams)
}

func divideCounts(sharedCount, firstCount, secondCount int) float32 {
	return float32(sharedCount) / float32(max(1, firstCount+secondCount-sharedCount))
}

// GetMinSharedCount returns how many trigrams of s a text must have for any similarity to s to reach threshold.
// That exceeds len(s) if no text can.
func (s Set) GetMinSharedCount(threshold float64) (count int) {
	for count <= len(s) && float64(divideCounts(count, len(s), count)) < threshold {
		count++
	}
	return count
}

// ComputeSimilarity returns the share of the trigrams of either text that both have.
func ComputeSimilarity(first, second string) float32 {
	firstSet, secondSet, sharedCount := Extract(first), Extract(second), 0
	for _, trigram := range firstSet {
		if _, isShared := slices.BinarySearch(secondSet, trigram); isShared {
			sharedCount++
		}
	}
	return divideCounts(sharedCount, len(firstSet), len(secondSet))
}

// extent counts the distinct trigrams of a run of a text's trigrams.
type extent struct {
	start, distinctCount, sharedCount int
}

// ComputeWordSimilarity returns the highest similarity between term and a run of the trigrams of text, which with
// isStrict consists of whole words. As in PostgreSQL, the start of the run never moves back. poll may raise an error.
func ComputeWordSimilarity(term, text string, isStrict bool, poll func()) (best float32) {
	startsWord := make([]bool, len(text)+2)
	startsWord[0] = true
	termSet, trigrams := Extract(term), listInOrder(text, func(trigramCount int) { startsWord[trigramCount] = true })
	isShared := make([]bool, len(trigrams))
	// isRepeated marks each trigram that occurs again before the end of the run.
	isRepeated, lastIndexes := make([]bool, len(trigrams)), make(map[Trigram]int, min(len(trigrams), 64))
	adjust := func(e *extent, index, change int) {
		if e.distinctCount += change; isShared[index] {
			e.sharedCount += change
		}
	}
	var run extent
	for end, trigram := range trigrams {
		_, isShared[end] = slices.BinarySearch(termSet, trigram)
		if previous, exists := lastIndexes[trigram]; exists && previous >= run.start {
			isRepeated[previous] = true
		} else {
			adjust(&run, end, 1)
		}
		if lastIndexes[trigram] = end; isStrict && !startsWord[end+1] || !isStrict && !isShared[end] {
			continue
		}
		poll()
		runSimilarity := float32(-1)
		for candidate := run; candidate.start <= end; candidate.start++ {
			similarity := divideCounts(candidate.sharedCount, len(termSet), candidate.distinctCount)
			if similarity > runSimilarity && (!isStrict || startsWord[candidate.start]) {
				run, runSimilarity = candidate, similarity
			}
			if !isRepeated[candidate.start] {
				adjust(&candidate, candidate.start, -1)
			}
		}
		best = max(best, runSimilarity)
	}
	return best
}
