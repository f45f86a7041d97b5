package copyformat

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// AppendHeader appends what precedes the first row, if anything.
func (o *Options) AppendHeader(buffer []byte) []byte {
	if o.Format == Binary {
		return append(append(buffer, binarySignature...), make([]byte, 8)...)
	} else if !o.hasHeader {
		return buffer
	}
	for i, name := range o.columns {
		buffer = o.appendText(o.appendDelimiter(buffer, i), []byte(name), false)
	}
	return append(buffer, '\n')
}

// AppendTrailer appends what follows the last row, if anything.
func (o *Options) AppendTrailer(buffer []byte) []byte {
	if o.Format == Binary {
		return append(buffer, binaryTrailer...)
	}
	return buffer
}

// AppendField appends the value of a column in the text or CSV format, after a delimiter unless it
// is the first. A newline must follow a row's last field.
func (o *Options) AppendField(buffer []byte, column int, text []byte, isNull bool) []byte {
	buffer = o.appendDelimiter(buffer, column)
	if isNull {
		o.isOutputStarted = true
		return append(buffer, o.null...)
	}
	return o.appendText(buffer, text, o.forceQuote[column])
}

func (o *Options) appendDelimiter(buffer []byte, column int) []byte {
	if column == 0 {
		return buffer
	}
	return append(buffer, o.delimiter)
}

func (o *Options) appendText(buffer, text []byte, forceQuote bool) []byte {
	// An unescaped U+FEFF at the start of the output would be ambiguous.
	resemblesByteOrderMark := !o.isOutputStarted && bytes.HasPrefix(text, []byte(ByteOrderMark))
	o.isOutputStarted = true
	start := len(buffer)
	if o.Format == CSV {
		return o.appendCSV(buffer, text, forceQuote || resemblesByteOrderMark)
	} else if resemblesByteOrderMark {
		buffer = append(buffer, '\\')
	}
	buffer = o.appendEscaped(buffer, text)
	if len(text) > 0 && string(buffer[start:]) == o.null {
		// The reader compares a field with the NULL string before it decodes escape sequences.
		buffer = o.appendEscaped(fmt.Appendf(buffer[:start], `\%03o`, text[0]), text[1:])
	}
	return buffer
}

func (o *Options) appendEscaped(buffer, text []byte) []byte {
	for _, b := range text {
		if '\b' <= b && b <= '\r' {
			buffer = append(buffer, '\\', escapeLetters[strings.IndexByte(escapedControls, b)])
		} else if b == '\\' || b == o.delimiter {
			buffer = append(buffer, '\\', b)
		} else {
			buffer = append(buffer, b)
		}
	}
	return buffer
}

func (o *Options) appendCSV(buffer, text []byte, forceQuote bool) []byte {
	isSpecial := func(b byte) bool { return b == o.delimiter || b == o.quote || b == '\n' || b == '\r' }
	if !forceQuote && string(text) != o.null && !o.mayFormEndMarker(text) && !slices.ContainsFunc(text, isSpecial) {
		return append(buffer, text...)
	}
	buffer = append(buffer, o.quote)
	for _, b := range text {
		if b == o.quote || b == o.escape {
			buffer = append(buffer, o.escape)
		}
		buffer = append(buffer, b)
	}
	return append(buffer, o.quote)
}

// mayFormEndMarker reports whether the unquoted text, alone or with one delimiter, spells the end marker.
func (o *Options) mayFormEndMarker(text []byte) bool {
	return string(text) == endMarker || o.delimiter == '\\' && string(text) == "." || o.delimiter == '.' && string(text) == `\`
}
