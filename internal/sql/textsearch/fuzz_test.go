package textsearch

import (
	"strings"
	"testing"
	"unicode/utf8"

	"regionsql/internal/base/pgerror"
)

func addSeeds(f *testing.F) {
	for _, seed := range []string{
		"", `a:1A,3 'b''\\':2 c`, "!a:*B <2> (b | c) & 'd e'", `"red shoes" or -usb-c`, "\x00\x00\x00\x01\x01\x00\x00a\x00",
		"<a href='x'>me@a.com http://a.com:80/b ../c.txt -1.5e3 1.2.3 &amp;</a>", strings.Repeat("(!", 40_000),
	} {
		f.Add(seed)
	}
}

func FuzzFormats(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, input string) {
		var vector Vector
		var query *Query
		// Only invalid input raises an error. It leaves the empty value.
		_ = pgerror.Catch(func() { vector = DecodeVector([]byte(input)) })
		_ = pgerror.Catch(func() { query = DecodeQuery([]byte(input)) })
		if utf8.ValidString(input) && !strings.Contains(input, "\x00") {
			_ = pgerror.Catch(func() { vector = ParseVector(input) })
			_ = pgerror.Catch(func() { query = ParseQuery(input) })
		}
		if text := string(vector.AppendText(nil)); ParseVector(text) != vector || DecodeVector(vector.AppendBinary(nil)) != vector {
			t.Errorf("the vector %s changes in a round trip", text)
		}
		if text := query.String(); ParseQuery(text).String() != text || DecodeQuery(query.AppendBinary(nil)).String() != text {
			t.Errorf("the query %s changes in a round trip", text)
		}
	})
}

func FuzzDocument(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, input string) {
		input = strings.ToValidUTF8(strings.ReplaceAll(input, "\x00", ""), "")
		var joined strings.Builder
		Tokenize(input, func() {}, func(kind TokenKind, token string) {
			if kind != url && kind != compound && kind != asciiCompound && kind != numberedCompound {
				joined.WriteString(token)
			}
		})
		if joined.String() != input {
			t.Errorf("the tokens of %q are %q", input, joined.String())
		}
		// A longer document can exceed the positions of a lexeme.
		if converter := (Converter{EnglishMappings, func() {}}); len(input) < 2*maxPositionsCount-2 {
			converter.BuildWebQuery(input)
			if phrase := converter.BuildPhraseQuery(input); phrase != nil && !phrase.Matches(converter.BuildVector(input), converter.Poll) {
				t.Errorf("%q does not match its own phrase %s", input, phrase)
			}
		}
	})
}
