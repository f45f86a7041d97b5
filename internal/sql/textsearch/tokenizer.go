package textsearch

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// TokenKind is the number that ts_token_type gives a kind of token of the default parser.
type TokenKind uint8

const (
	noToken TokenKind = iota
	asciiWord
	word
	numberedWord
	email
	url
	host
	scientificNumber
	version
	numberedPart
	wordPart
	asciiPart
	blank
	tag
	protocol
	numberedCompound
	asciiCompound
	compound
	urlPath
	filePath
	decimalNumber
	signedInteger
	unsignedInteger
	entity
)

var (
	compoundKinds = [...]TokenKind{asciiWord: asciiCompound, word: compound, numberedWord: numberedCompound}
	partKinds     = [...]TokenKind{asciiWord: asciiPart, word: wordPart, numberedWord: numberedPart}
)

func (k TokenKind) isIndexed() bool { return k != blank && k != tag && k != protocol && k != entity }

func (k TokenKind) hasOnlyLetters() bool {
	return k == asciiWord || k == word || k == asciiPart || k == wordPart || k == asciiCompound || k == compound
}

var (
	tagPattern = regexp.MustCompile(`^<(?:(?:/[A-Za-z]|[A-Za-z:_])[\pL\pN:_.-]*(?:/|\s` + attributesPattern +
		`)?>|(?:\?x|![Dd])` + attributesPattern + `>)`)
	// rawTextPattern matches the tags whose content is not text.
	rawTextPattern = regexp.MustCompile(`^(?i)</?(?:script|style)[\s>]`)
	entityPattern  = regexp.MustCompile(`^&(?:[A-Za-z:_][\pL\pN:_.-]*|#[0-9]+|#[xX][[:xdigit:]]+);`)
)

const attributesPattern = `(?:[\w\s=#/:.&?%~-]|'(?s:\\.|[^'\\])*'|"(?s:\\.|[^"\\])*")*`

func isDigit(c byte) bool             { return c-'0' <= 9 }
func isASCIILetter(c byte) bool       { return c|0x20-'a' <= 'z'-'a' }
func isASCIIAlphanumeric(c byte) bool { return isDigit(c) || isASCIILetter(c) }
func isFileCharacter(c byte) bool     { return isASCIIAlphanumeric(c) || c == '_' }

func isURLCharacter(c byte) bool {
	return c > ' ' && c < 0x7F && strings.IndexByte("\"<>\\^`{|}", c) < 0
}

// IsAlphanumeric reports whether character can start a word. The C library counts more as letters than Unicode does.
func IsAlphanumeric(character rune) bool {
	if character < utf8.RuneSelf {
		return isASCIIAlphanumeric(byte(character))
	}
	return unicode.In(character, unicode.L, unicode.Nl, unicode.Nd, unicode.Other_Alphabetic)
}

// tokenizer's scan methods take the offset at which to start, and return the offset of the end.
type tokenizer struct {
	text string
	emit func(TokenKind, string)
	poll func()
	// No host or email address starts below hostSearchEnd. That keeps the work for a_b_c_d linear.
	hostSearchEnd int
	isInRawText   bool
	// lacksCommentEnd is set once the rest of text is known to have no "-->".
	lacksCommentEnd bool
}

// Tokenize divides text as PostgreSQL's default parser does. A URL or a hyphenated word precedes its parts.
// poll is called regularly, and may raise an error.
func Tokenize(text string, poll func(), emit func(kind TokenKind, token string)) {
	t := tokenizer{text: text, emit: emit, poll: poll}
	for start := 0; start < len(text); {
		poll()
		kind, end := t.scanToken(start)
		emit(kind, text[start:end])
		switch kind {
		case url:
			hostEnd := start + strings.IndexByte(text[start:], '/')
			emit(host, text[start:hostEnd])
			emit(urlPath, text[hostEnd:end])
		case asciiCompound, compound, numberedCompound:
			end = t.emitParts(start, end)
		}
		start = end
	}
}

// getByte returns 0 at the end of the text.
func (t *tokenizer) getByte(offset int) byte {
	if offset < len(t.text) {
		return t.text[offset]
	}
	return 0
}

func (t *tokenizer) scanWhile(start int, isAccepted func(byte) bool) int {
	for start < len(t.text) && isAccepted(t.text[start]) {
		start++
	}
	return start
}

func (t *tokenizer) startsWord(offset int) bool {
	character, _ := utf8.DecodeRuneInString(t.text[offset:])
	return IsAlphanumeric(character)
}

func (t *tokenizer) scanToken(start int) (kind TokenKind, end int) {
	switch first := t.text[start]; {
	case first == '<':
		kind, end = t.scanTag(start)
	case t.isInRawText:
	case t.startsWord(start):
		return t.scanAlphanumeric(start)
	case (first == '-' || first == '+') && isDigit(t.getByte(start+1)):
		if kind, end = t.scanNumber(start + 1); kind == version {
			return blank, start + 1
		} else if kind == unsignedInteger {
			kind = signedInteger
		}
	case first == '&':
		kind, end = entity, start+len(entityPattern.FindString(t.text[start:]))
	case first == '/' || first == '~' || first == '.' && !isFileCharacter(t.getByte(start+1)):
		kind, end = filePath, t.scanPath(start)
	}
	if end > start {
		return kind, end
	}
	return blank, t.scanBlank(start)
}

func (t *tokenizer) scanBlank(start int) int {
	for offset, character := range t.text[start:] {
		if offset > 0 && (character == '<' || !t.isInRawText && (IsAlphanumeric(character) || strings.ContainsRune("-+&/", character))) {
			return start + offset
		}
	}
	return len(t.text)
}

func (t *tokenizer) scanTag(start int) (TokenKind, int) {
	if rawTextPattern.MatchString(t.text[start:]) {
		t.isInRawText = t.text[start+1] != '/'
	}
	if body, isComment := strings.CutPrefix(t.text[start:], "<!--"); isComment && !t.lacksCommentEnd {
		_, rest, hasEnd := strings.Cut(body, "-->")
		if t.lacksCommentEnd = !hasEnd; hasEnd {
			return tag, len(t.text) - len(rest)
		}
	}
	// Only a reader can be interrupted, and each "<" can start a search to the end of the text.
	const maxUninterruptedBytes = 512
	prefix := t.text[start:min(start+maxUninterruptedBytes, len(t.text))]
	if length := len(tagPattern.FindString(prefix)); length > 0 || start+len(prefix) == len(t.text) {
		return tag, start + length
	} else if bounds := tagPattern.FindReaderIndex(pollingReader{strings.NewReader(t.text[start:]), t.poll}); bounds != nil {
		return tag, start + bounds[1]
	}
	return tag, start
}

type pollingReader struct {
	source *strings.Reader
	poll   func()
}

func (r pollingReader) ReadRune() (character rune, size int, err error) {
	r.poll()
	return r.source.ReadRune()
}

// scanAlphanumeric tries the kinds of token that start with a letter or a digit, in their order of priority.
func (t *tokenizer) scanAlphanumeric(start int) (TokenKind, int) {
	kind, end := t.scanWord(start)
	next := t.getByte(end)
	numberKind, numberEnd := t.scanNumber(start)
	if digitsEnd := t.scanWhile(start, isDigit); numberKind == scientificNumber && t.text[digitsEnd] != '.' {
		return numberKind, numberEnd
	}
	if addressKind, addressEnd := t.scanAddress(start); addressKind != noToken {
		return addressKind, addressEnd
	}
	switch {
	case kind == word && next != '-':
	case next == '/' || next == '.' && kind != unsignedInteger && isFileCharacter(t.getByte(end+1)):
		if pathEnd := t.scanPath(end); pathEnd > end {
			return filePath, pathEnd
		}
	case kind == unsignedInteger:
		return numberKind, numberEnd
	case next == '-':
		return t.scanCompound(kind, end)
	case next == '@':
		if domainEnd := t.scanDomain(end + 1); domainEnd > 0 {
			return email, domainEnd
		}
	case kind == asciiWord && strings.HasPrefix(t.text[end:], "://"):
		return protocol, end + len("://")
	}
	return kind, end
}

// scanWord reads letters, digits and combining marks. The kind is that of a word, or unsignedInteger.
func (t *tokenizer) scanWord(start int) (kind TokenKind, end int) {
	hasDigit := false
	for end = start; end < len(t.text); {
		character, size := utf8.DecodeRuneInString(t.text[end:])
		if isDigit(t.text[end]) {
			hasDigit = true
		} else if isASCIILetter(t.text[end]) {
			kind = max(kind, asciiWord)
		} else if size > 1 && (IsAlphanumeric(character) || unicode.IsMark(character)) {
			kind = word
		} else {
			break
		}
		end += size
	}
	if kind == noToken {
		return unsignedInteger, end
	} else if hasDigit {
		return numberedWord, end
	}
	return kind, end
}

// scanCompound extends the word of kind that ends at start by further words after hyphens.
func (t *tokenizer) scanCompound(kind TokenKind, start int) (TokenKind, int) {
	end := start
	for t.getByte(end) == '-' && t.startsWord(end+1) {
		partKind, partEnd := t.scanWord(end + 1)
		if partKind == unsignedInteger {
			break
		}
		kind, end = max(kind, partKind), partEnd
	}
	if end > start {
		return compoundKinds[kind], end
	}
	return kind, end
}

// emitParts also consumes the hyphen before a number, which is no sign there.
func (t *tokenizer) emitParts(start, end int) int {
	for start < end {
		kind, partEnd := t.scanWord(start)
		t.emit(partKinds[kind], t.text[start:partEnd])
		if start = partEnd; t.getByte(start) == '-' && t.startsWord(start+1) {
			t.emit(blank, "-")
			start++
		}
	}
	return start
}

func (t *tokenizer) scanNumber(start int) (kind TokenKind, end int) {
	if end = t.scanWhile(start, isDigit); end == start {
		return noToken, start
	}
	for kind = unsignedInteger; t.getByte(end) == '.' && isDigit(t.getByte(end+1)); end = t.scanWhile(end+1, isDigit) {
		if kind == unsignedInteger {
			kind = decimalNumber
		} else {
			kind = version
		}
	}
	exponent := end + 1
	if sign := t.getByte(exponent); sign == '+' || sign == '-' {
		exponent++
	}
	if kind != version && t.getByte(end)|0x20 == 'e' && isDigit(t.getByte(exponent)) {
		return scientificNumber, t.scanWhile(exponent, isDigit)
	}
	return kind, end
}

// scanLabels reads labels that single dots, hyphens or underscores separate. hostEnd, unless 0, is the end of the last
// one that can be a top-level domain, with its port.
func (t *tokenizer) scanLabels(start int) (hostEnd, end int) {
	end = t.scanWhile(start, isASCIIAlphanumeric)
	for end > start && strings.IndexByte(".-_", t.getByte(end)) >= 0 && isASCIIAlphanumeric(t.getByte(end+1)) {
		label := end + 1
		if end = t.scanWhile(label, isASCIIAlphanumeric); t.text[label-1] == '.' && end-label > 1 && t.scanWhile(label, isASCIILetter) == end {
			hostEnd = end
		}
	}
	if hostEnd == end && t.getByte(end) == ':' && isDigit(t.getByte(end+1)) {
		hostEnd = t.scanWhile(end+1, isDigit)
	}
	return hostEnd, end
}

// scanDomain reads the part of an email address after the @. It returns 0 if there is none.
func (t *tokenizer) scanDomain(start int) int {
	hostEnd, end := t.scanLabels(start)
	if t.getByte(end) == '@' {
		if nextHostEnd, _ := t.scanLabels(end + 1); nextHostEnd > 0 {
			return 0
		}
	}
	return hostEnd
}

func (t *tokenizer) scanAddress(start int) (TokenKind, int) {
	if start < t.hostSearchEnd {
		return noToken, start
	}
	hostEnd, end := t.scanLabels(start)
	if end > start && t.getByte(end) == '@' {
		if domainEnd := t.scanDomain(end + 1); domainEnd > 0 {
			return email, domainEnd
		}
	}
	if hostEnd == 0 {
		t.hostSearchEnd = end
		return noToken, start
	} else if t.getByte(hostEnd) == '/' && isURLCharacter(t.getByte(hostEnd+1)) {
		return url, t.scanWhile(hostEnd, isURLCharacter)
	}
	return host, hostEnd
}

// scanPath reads a file name that continues at start with a slash, a dot or a tilde. It returns start if there is none.
func (t *tokenizer) scanPath(start int) (end int) {
	end = start
	for offset := start; ; t.poll() {
		isComponentStart := offset == start || t.text[offset-1] == '/'
		switch first, second := t.getByte(offset), t.getByte(offset+1); {
		case offset > start && isFileCharacter(first):
			offset = t.scanWhile(offset, func(c byte) bool { return isFileCharacter(c) || c == '-' })
			end = offset
		case first == '.' && second == '.' && isComponentStart:
			offset += len("..")
			if next := t.getByte(offset); next != 0 && next != '/' && !isSpace(rune(next)) {
				return end
			}
			end = offset
		case first == '/' && (offset == start || !isComponentStart), first == '.' && isFileCharacter(second),
			isComponentStart && (first == '.' || first == '~') && (second == '/' || isFileCharacter(second)):
			offset++
		default:
			return end
		}
	}
}
