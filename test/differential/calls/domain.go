package calls

import (
	"fmt"
	"slices"
	"strings"

	"regionsql/internal/sql/types"
)

// A domain generates the arguments that have a syntax of their own, which a random value of their
// type would rarely satisfy, or that set the size of the result.
type domain struct {
	// functions lists the names of functions and operators.
	functions string
	index     int
	typeName  string
	generate  func(*generator) string
}

const (
	flaggedRegexpFunctions = "regexp_like regexp_match regexp_matches regexp_split_to_array regexp_split_to_table"
	regexpFunctions        = flaggedRegexpFunctions + " regexp_replace regexp_count regexp_substr substring ~ ~* !~ !~*"
	hashNames              = "md5 sha1 SHA1 sha224 sha256 sha-256 sha384 sha512 sha512-224 sha512-256 sha3-224 sha3-256 sha3-384 sha3-512 other"
	cipherFunctions        = "encrypt decrypt encrypt_iv decrypt_iv"
	cipherNames            = "aes AES-CBC rijndael aes-ecb aes/pad:none aes/pad:none aes-ecb/pad:none aes-cbc/pad:pkcs aes-ctr aes/pad:other other"
	likeFunctions          = "~~ ~~* !~~ !~~*"
	pathFunctions          = "json_extract_path json_extract_path_text jsonb_extract_path jsonb_extract_path_text"
	nestedPathFunctions    = pathFunctions + " #> #>> #- jsonb_set jsonb_insert"
)

var domains = []domain{
	{regexpFunctions + " " + likeFunctions, 0, "text", (*generator).generateSubject},
	{regexpFunctions, 1, "text", (*generator).generateRegexp},
	{flaggedRegexpFunctions, 2, "text", (*generator).generateRegexpFlags},
	{"regexp_replace regexp_count", 3, "text", (*generator).generateRegexpFlags},
	{"regexp_substr", 4, "text", (*generator).generateRegexpFlags},
	{"regexp_replace", 2, "text", joinWords(3, `- X é \1 \2 \& \\ \ \0 \a`)},
	{likeFunctions, 1, "text", joinWords(4, `% % % _ _ a a b A é É \ \% \\`)},
	{"like_escape", 0, "text", joinWords(4, `% _ a # # \ é`)},
	{"similar_to_escape", 0, "text", (*generator).generateSimilarPattern},
	{"like_escape similar_to_escape", 1, "text", joinWords(2, `# # \ é`)},
	{"substring", 2, "text", joinWords(1, `# \`)},
	{"format", 0, "text", joinWords(3, "%s %s %I %L %% %1$s %2$L %5s %-5s %*s %*2$s %1$*2$I %0$s %05s % %d é -")},
	{"encode decode", 1, "text", pickFromWords("hex base64 escape HEX other")},
	{"decode", 0, "text", joinWords(4, `61 6 fF YQ YWI YWJj = == \\ \141 \ é`)},
	{"digest", 1, "text", pickFromWords(hashNames)},
	{"hmac", 2, "text", pickFromWords(hashNames)},
	{"encrypt decrypt", 2, "text", pickFromWords(cipherNames)},
	{"encrypt_iv decrypt_iv", 3, "text", pickFromWords(cipherNames)},
	{cipherFunctions, 0, "bytea", joinWords(3, "0123456789abcdef fedcba9876543210 fedcba9876543210 a")},
	{cipherFunctions, 1, "bytea", joinWords(5, "0123456789abcdef 01234567 a")},
	{"crypt", 1, "text", pickFromWords(`$1$ $1$a$b $1$abcdefghij $2a$04$abcdefghijklmnopqrstuv $2a$04$abcdefghijklmnopqrstuvwx
		$2a$03$abcdefghijklmnopqrstuv $2a$04$abc $2a$04$abcdefghijklmnopqrstu!`)},
	{"convert_to convert_from", 1, "name", pickFromWords("UTF8 utf-8")},
	{"repeat lpad rpad", 1, "int4", pickFromWords("-2147483648 -1 0 1 2 3 5 20")},
	{"array_fill", 1, "_int4", func(g *generator) string {
		return g.generateArray(func() string { return g.pickWord("-1 0 1 1 2 2 3") })
	}},
	{"percentile_cont percentile_disc", 0, "float8", (*generator).generateFraction},
	{"percentile_cont percentile_disc", 0, "_float8", func(g *generator) string {
		return g.generateArray(g.generateFraction)
	}},
	{"-> ->> - ? jsonb_exists " + pathFunctions, 1, "text", (*generator).generatePathStep},
	{pathFunctions, 2, "text", (*generator).generatePathStep},
	{"#> #>> #- - ?| ?& jsonb_set jsonb_insert", 1, "_text", func(g *generator) string {
		return pick(g, g.generateArray(g.generatePathStep), g.pickWord("{a,a} {a,b} {b,c} {a,0} {b,-1,a} {0,a} {1,b,b}"))
	}},
	{nestedPathFunctions, 0, "jsonb", func(g *generator) string { return g.generateDenseJSON(types.JSONB, g.IntN(4)) }},
	{nestedPathFunctions, 0, "json", func(g *generator) string { return g.generateDenseJSON(types.JSON, g.IntN(4)) }},
	{"extract date_part date_trunc", 0, "text", pickFromWords(`microseconds milliseconds second minute hour day week
		month quarter year decade century millennium epoch dow isodow doy isoyear julian timezone timezone_hour
		timezone_minute DAYS mon other`)},
	{"timezone", 0, "text", pickFromWords(zoneNames)},
	{"date_trunc", 2, "text", pickFromWords(zoneNames)},
	{"make_timestamptz", 6, "text", pickFromWords(zoneNames)},
	{"to_date to_timestamp", 0, "text", func(g *generator) string {
		text := g.generateText(pick(g, types.Date, types.Timestamp, types.TimestampTZ))
		return pick(g, text, text, strings.ReplaceAll(text, "-", ""), g.mutateText(text))
	}},
	{"to_date to_timestamp", 1, "text", func(g *generator) string {
		date := g.pickWord(`YYYY-MM-DD YYYY-MM-DD YYYY-MM-DD YYYYMMDD YYYY/DD/MM YY-MM-DD YYYY-DDD
			FXYYYY-MM-DD YYYY-Mon`)
		clock := g.pickWord("HH24:MI:SS HH24:MI:SS.US HH24:MI:SS.MS HH24:MI:SS.FF3 HH12:MI HH24:MI:SSTZH:TZM")
		return pick(g, date, date+" "+clock)
	}},
}

const zoneNames = "UTC America/New_York Europe/London asia/kolkata Australia/Lord_Howe EST CEST MSK UTC+3 -02:30 other"

var (
	generateNumberTemplate = joinWords(6, "FM 9 9 99 999 0 00 . . , D G S MI")
	generateDateTemplate   = joinWords(4, `YYYY YY Y,YYY IYYY MM Mon MONTH month DD DDD D ID Day DY HH HH24 MI SS MS US
		FF2 SSSS AM p.m. BC Q WW IW W CC J TZ OF TZH TZM FM FM TH th - / : . "at" \"`)
)

// findDomain returns the generator for the argument at index, or nil if any value of its type will do.
func findDomain(name string, parameters []types.Type, index int) func(*generator) string {
	if name == "to_char" && index == 1 {
		if parameters[0].Category() == types.NumericCategory {
			return generateNumberTemplate
		}
		return generateDateTemplate
	}
	if strings.HasPrefix(name, "jsonb_path_") && index == 2 {
		return pickFromWords(`{"a":1,"b":"a"} {"a":"a","b":[1,2]} {"a":[1,"a"],"b":{"a":null}} {"a":2.5,"b":true} {"a":0} []`)
	}
	if name == "format" && parameters[index].Category() == types.NumericCategory {
		return pickFromWords("0 3 -4 12") // It may be a width.
	}
	for _, d := range slices.Concat(domains, textSearchDomains) {
		hasParameter := d.index == index && d.typeName == parameters[index].Name()
		if hasParameter && slices.Contains(strings.Fields(d.functions), name) {
			return d.generate
		}
	}
	return nil
}

func pickFromWords(words string) func(*generator) string {
	return func(g *generator) string { return g.pickWord(words) }
}

// joinWords returns a generator that concatenates up to maxCount of the words.
func joinWords(maxCount int, words string) func(*generator) string {
	return func(g *generator) string {
		if g.drawOneIn(20) {
			return ""
		}
		return generateList(1+g.IntN(maxCount), "", func() string { return g.pickWord(words) })
	}
}

func (g *generator) generateFraction() string {
	return g.pickWord("0 0.1 0.25 0.5 0.5 0.75 0.99 1 1 -0.1 1.1 NaN")
}

func (g *generator) generatePathStep() string {
	if g.drawOneIn(6) {
		return pick(g, "", "aa", "é", "2", "-2", "5", "-5", "+1", " 1", "1 ", "01", "2147483648", "-2147483648")
	}
	return g.pickWord("a a a b b 0 0 1 -1")
}

// generateDenseJSON returns a document in which most short paths exist.
func (g *generator) generateDenseJSON(t types.Type, depth int) string {
	if depth == 0 {
		return g.generateJSON(t, g.IntN(3))
	}
	format := pick(g, `{"a": %s, "b": %s}`, `{"b": %s, "a": %s}`, "[%s, %s]")
	return fmt.Sprintf(format, g.generateDenseJSON(t, depth-1), g.generateDenseJSON(t, depth-1))
}

// generateSubject returns a text that random patterns often match.
func (g *generator) generateSubject() string {
	if g.drawOneIn(4) {
		return g.generateString()
	}
	return generateList(g.IntN(9), "", func() string { return string(pick(g, []rune("aaaaabbbbcA1é \n")...)) })
}

func (g *generator) generateSimilarPattern() string {
	return joinWords(6, `% % % _ a a b #" #" #"a%#" (a|b) | * + ? {2} [ab] [^a] [[:alpha:]_] []%] [#"] . ^ $ #% # \`)(g)
}

func (g *generator) generateRegexpFlags() string {
	return joinWords(2, "g g g g i i c n m s w p x q t z")(g)
}

func (g *generator) generateRegexp() string {
	pattern := g.generateAlternatives(2)
	switch g.IntN(20) {
	case 0:
		return g.pickWord("(?i) (?n) (?x) (?iw) (?q) (?z) ***= ***: (?#note)") + pattern
	case 1, 2:
		return g.mutateText(pattern)
	}
	return pattern
}

func (g *generator) generateAlternatives(depth int) string {
	return generateList(pick(g, 1, 1, 1, 2, 3), "|", func() string {
		return generateList(pick(g, 0, 1, 1, 1, 2, 2, 2, 3, 4), "", func() string { return g.generatePiece(depth) })
	})
}

func (g *generator) generatePiece(depth int) string {
	atom := g.pickWord(`a a a b b . . [ab] [^a] \w`)
	switch choice := g.IntN(12); {
	case choice == 0:
		return g.pickWord(`^ $ \y \Y \m \M \A \Z [[:<:]] [[:>:]]`)
	case choice == 1:
		atom = g.pickWord(`c A é É σ ß \d \D \s \S \W \n \. \x61 \u00e9 \141 [a-c] [A-Z] [^\W] [\d_] []a] [a-]
			[[.a.]] [[=a=]] [[:alpha:]] [[:alnum:]] [[:upper:]] [[:lower:]] [[:punct:]] [[:space:]] [[:blank:]]
			[[:graph:]] [[:print:]] [[:cntrl:]] [[:xdigit:]] [^[:ascii:]] [[:word:]]`)
	case choice < 6 && depth > 0:
		atom = pick(g, "(", "(", "(?:") + g.generateAlternatives(depth-1) + ")"
	}
	if g.drawOneIn(2) {
		return atom
	}
	return atom + g.pickWord("* * * + + ? ? *? *? +? ?? {2} {0} {1} {1,2} {0,2} {2,} {1,1}? {2}? {1,3}? {0,2}?")
}
