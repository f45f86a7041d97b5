package copyformat

import (
	"bufio"
	"bytes"
	"io"
	"strconv"
	"strings"
	"unicode"

	"github.com/jackc/pgerrcode"
	"golang.org/x/text/encoding/charmap"

	"regionsql/internal/base/pgerror"
)

const (
	// MaxRecordBytes bounds the decoded fields of one input row.
	MaxRecordBytes  = 64 << 20
	readBufferBytes = 64 << 10
	// ByteOrderMark is U+FEFF in UTF-8.
	ByteOrderMark = "\uFEFF"
	endMarker     = `\.`
)

func newFormatError(format string, arguments ...any) *pgerror.Error {
	return pgerror.New(pgerrcode.BadCopyFileFormat, format, arguments...)
}

var errRecordTooLong = pgerror.New(pgerrcode.ProgramLimitExceeded, "COPY row exceeds the limit of %d bytes",
	MaxRecordBytes)

// Reader splits COPY input into rows of fields.
type Reader struct {
	// OnAmbiguousMark must be set if a value of the first column can start with U+FEFF. It is called if the input
	// starts with one that may be either data or a byte order mark. That one is skipped in CSV, which spreadsheets
	// write, and kept in the text format, which pg_dump writes.
	OnAmbiguousMark func(isKept bool)

	options *Options
	input   *bufio.Reader
	// isSpecial marks the bytes that end a run of plain data.
	isSpecial [256]bool
	isStarted bool
	// hasCarriageReturn and hasNewline are set once a row has ended with that byte.
	hasCarriageReturn, hasNewline bool
	// line is where the latest row starts, and lineCount the number of finished lines.
	line, lineCount int64
	record          []byte
	decoded         []byte
	fields          [][]byte
}

// definedByteReader fails at a byte that characterMap leaves undefined, which its decoder would replace with U+FFFD.
type definedByteReader struct {
	input        io.Reader
	characterMap *charmap.Charmap
	// failure is repeated by all later reads, because bufio.Reader.Peek consumes an error.
	failure error
}

func (r *definedByteReader) Read(buffer []byte) (int, error) {
	if r.failure != nil {
		return 0, r.failure
	}
	byteCount, err := r.input.Read(buffer)
	for i, b := range buffer[:byteCount] {
		if r.characterMap.DecodeByte(b) == unicode.ReplacementChar {
			r.failure = pgerror.New(pgerrcode.UntranslatableCharacter,
				`character with byte sequence 0x%02x in encoding "%s" has no equivalent in encoding "UTF8"`,
				b, r.characterMap)
			return i, r.failure
		}
	}
	return byteCount, err
}

// NewReader returns a reader of input. Errors of input, other than io.EOF, are passed on.
func NewReader(input io.Reader, options *Options) *Reader {
	if options.characterMap != nil {
		input = options.characterMap.NewDecoder().Reader(&definedByteReader{input, options.characterMap, nil})
	}
	r := &Reader{
		options: options, input: bufio.NewReaderSize(input, readBufferBytes), record: []byte{}, decoded: []byte{},
	}
	r.isSpecial['\n'], r.isSpecial['\r'] = true, true
	if options.Format == CSV {
		r.isSpecial[options.quote], r.isSpecial[options.escape] = true, true
	} else {
		r.isSpecial['\\'] = true
	}
	return r
}

// GetLine returns the line on which the latest row starts, or its number in the binary format.
func (r *Reader) GetLine() int64 { return r.line }

// ReadRow returns one field per column, nil for NULL, or io.EOF after the last row. The fields are
// valid until the next call.
func (r *Reader) ReadRow() ([][]byte, error) {
	if !r.isStarted {
		r.isStarted, r.line = true, 1
		if err := r.readHeader(); err != nil {
			return nil, err
		}
	}
	if r.options.Format == Binary {
		return r.readBinaryRow()
	}
	for {
		if err := r.readRecord(); err != nil {
			return nil, err
		} else if r.isAtEndMarker() {
			return nil, r.checkEnd()
		} else if len(r.record) > 0 || len(r.options.columns) <= 1 {
			return r.splitRecord()
		}
	}
}

// isAtEndMarker reports whether r.record is the end marker of CSV, which without a line ending is data.
func (r *Reader) isAtEndMarker() bool { return string(r.record) == endMarker && r.lineCount == r.line }

// checkEnd returns io.EOF if nothing but line endings follows an end marker. PostgreSQL ignores the
// rest of a text file, which silently loses rows.
func (r *Reader) checkEnd() error {
	for {
		if b, err := r.input.ReadByte(); err != nil {
			return err
		} else if b != '\n' && b != '\r' {
			return newFormatError("received COPY data after the end-of-data marker")
		}
	}
}

// endAtMarker follows an end marker of the text format. Data before it on its line is the last row.
func (r *Reader) endAtMarker() error {
	if err := r.checkEnd(); err != io.EOF || len(r.record) == 0 {
		return err
	}
	return nil
}

func (r *Reader) readHeader() error {
	if r.options.Format == Binary {
		return r.readBinaryHeader()
	}
	start, _ := r.input.Peek(len(ByteOrderMark)) // The next read reports an error again.
	if bytes.HasPrefix(start, []byte{0xFF, 0xFE}) || bytes.HasPrefix(start, []byte{0xFE, 0xFF}) {
		return pgerror.New(pgerrcode.CharacterNotInRepertoire, "COPY data is UTF-16: convert it to UTF-8")
	} else if string(start) == ByteOrderMark && r.options.byteOrderMark != keepMark {
		r.skipByteOrderMark()
	}
	if !r.options.hasHeader {
		return nil
	}
	if err := r.readRecord(); err != nil {
		return err
	} else if !r.options.matchesHeader && r.isAtEndMarker() {
		return r.checkEnd()
	} else if !r.options.matchesHeader {
		return nil
	}
	fields, err := r.splitRecord()
	for i, field := range fields {
		if string(field) != r.options.columns[i] {
			return newFormatError(`column name mismatch in header line field %d: got "%s", expected "%s"`,
				i+1, field, r.options.columns[i])
		}
	}
	return err
}

// skipByteOrderMark consumes the U+FEFF at the start of the input, unless it may be data of the text format.
func (r *Reader) skipByteOrderMark() {
	start, _ := r.input.Peek(len(ByteOrderMark) + 1)
	o, next := r.options, start[len(ByteOrderMark):]
	isAmbiguous := r.OnAmbiguousMark != nil && o.byteOrderMark == "" && !o.hasHeader && len(next) > 0 &&
		(o.Format == Text || next[0] != o.quote)
	isKept := isAmbiguous && o.Format == Text
	if isAmbiguous {
		r.OnAmbiguousMark(isKept)
	}
	if !isKept {
		_, _ = r.input.Discard(len(ByteOrderMark))
	}
}

// readPlainData appends input to the record up to the next special byte, which it consumes and returns.
func (r *Reader) readPlainData() (byte, error) {
	for len(r.record) <= MaxRecordBytes {
		if _, err := r.input.Peek(1); err != nil {
			return 0, err
		}
		data, _ := r.input.Peek(r.input.Buffered())
		length := 0
		for length < len(data) && !r.isSpecial[data[length]] {
			length++
		}
		r.record = append(r.record, data[:length]...)
		_, _ = r.input.Discard(length)
		if length < len(data) {
			return r.input.ReadByte()
		}
	}
	return 0, errRecordTooLong
}

// skipByte consumes the next byte if it is expected.
func (r *Reader) skipByte(expected byte) bool {
	next, _ := r.input.Peek(1)
	if len(next) == 0 || next[0] != expected {
		return false
	}
	_, _ = r.input.Discard(1)
	return true
}

// readRecord sets r.record to the next row, still encoded and without its line ending.
func (r *Reader) readRecord() error {
	r.record, r.line = r.record[:0], r.lineCount+1
	for o, isQuoted := r.options, false; ; {
		special, err := r.readPlainData()
		switch {
		case err == io.EOF && isQuoted:
			return newFormatError("unterminated CSV quoted field")
		case err == io.EOF && len(r.record) > 0:
			return nil
		case err != nil:
			return err
		}
		length := len(r.record)
		switch r.record = append(r.record, special); {
		case special == '\n' || special == '\r':
			r.lineCount++
			if special == '\r' && r.skipByte('\n') {
				r.record = append(r.record, '\n')
			}
			if !isQuoted {
				isCarriageReturn := r.record[len(r.record)-1] == '\r'
				r.record = r.record[:length]
				return r.checkLineEnding(isCarriageReturn)
			}
		case o.Format == Text && r.skipByte('.'):
			r.record = r.record[:length]
			return r.endAtMarker()
		case o.Format == Text:
			if escaped, err := r.input.ReadByte(); err == nil {
				r.record = append(r.record, escaped)
			}
		case isQuoted && special == o.escape && r.skipByte(o.quote):
			r.record = append(r.record, o.quote)
		case isQuoted && special == o.escape && r.skipByte(o.escape):
			r.record = append(r.record, o.escape)
		case special == o.quote:
			isQuoted = !isQuoted
		}
	}
}

// checkLineEnding refuses rows of one column that end with both a lone carriage return and a newline. One of the two may be data,
// and no missing field would show that it has split a value.
func (r *Reader) checkLineEnding(isCarriageReturn bool) error {
	r.hasCarriageReturn, r.hasNewline = r.hasCarriageReturn || isCarriageReturn, r.hasNewline || !isCarriageReturn
	if !r.hasCarriageReturn || !r.hasNewline || len(r.options.columns) > 1 {
		return nil
	}
	err := newFormatError("COPY data of one column has both newlines and lone carriage returns")
	err.Hint = `Quote a CSV value that contains one. In the text format, write it as "\r" or "\n".`
	return err
}

func (r *Reader) splitRecord() ([][]byte, error) {
	r.fields, r.decoded = r.fields[:0], r.decoded[:0]
	columns, rest := r.options.columns, r.record
	for hasMore := len(columns) > 0 || len(rest) > 0; hasMore; {
		if len(r.fields) == len(columns) {
			return nil, newFormatError("extra data after last expected column")
		}
		var field []byte
		if r.options.Format == CSV {
			field, rest = r.cutCSVField(rest)
		} else {
			field, rest = r.cutTextField(rest)
		}
		r.fields, hasMore = append(r.fields, field), len(rest) > 0
		if hasMore {
			rest = rest[1:]
		}
	}
	if len(r.fields) < len(columns) {
		err := newFormatError(`missing data for column "%s"`, columns[len(r.fields)])
		if len(r.fields) == 1 {
			err.Hint = "The line has no delimiter " + strconv.QuoteRune(rune(r.options.delimiter)) +
				". Declare the file's own with the DELIMITER option."
		}
		return nil, err
	}
	return r.fields, nil
}

// cutCSVField decodes the first field of data. rest is empty or starts with the delimiter.
func (r *Reader) cutCSVField(data []byte) (field, rest []byte) {
	o, start, end := r.options, len(r.decoded), 0
	for isQuoted := false; end < len(data) && (isQuoted || data[end] != o.delimiter); end++ {
		mayEscape := isQuoted && data[end] == o.escape && end+1 < len(data)
		if mayEscape && (data[end+1] == o.quote || data[end+1] == o.escape) {
			end++
		} else if data[end] == o.quote {
			isQuoted = !isQuoted
			continue
		}
		r.decoded = append(r.decoded, data[end])
	}
	field, column := r.decoded[start:], len(r.fields)
	if string(field) != o.null {
		return field, data[end:]
	}
	hasQuotes := len(field) != end
	if (hasQuotes && o.forceNull[column]) || (!hasQuotes && !o.forceNotNull[column]) {
		field = nil
	}
	return field, data[end:]
}

// cutTextField is cutCSVField for the text format.
func (r *Reader) cutTextField(data []byte) (field, rest []byte) {
	start, end, delimiter := len(r.decoded), 0, r.options.delimiter
	for end < len(data) && data[end] != delimiter && data[end] != '\\' {
		end++
	}
	r.decoded = append(r.decoded, data[:end]...)
	for end < len(data) && data[end] != delimiter {
		value, length := data[end], 1
		if value == '\\' && end+1 == len(data) {
			data = data[:end] // As in PostgreSQL, a backslash at the end of the input is ignored.
			break
		} else if value == '\\' {
			value, length = decodeEscape(data[end:])
		}
		r.decoded, end = append(r.decoded, value), end+length
	}
	if string(data[:end]) == r.options.null {
		return nil, data[end:]
	}
	return r.decoded[start:], data[end:]
}

// The control characters that the text format writes as a backslash and a letter.
const (
	escapedControls = "\b\f\n\r\t\v"
	escapeLetters   = "bfnrtv"
)

// decodeEscape decodes the sequence at the start of data: a backslash and at least one more byte.
func decodeEscape(data []byte) (value byte, length int) {
	if index := strings.IndexByte(escapeLetters, data[1]); index >= 0 {
		return escapedControls[index], 2
	}
	digits, start := "01234567", 1
	if data[1] == 'x' {
		digits, start = "0123456789abcdef", 2
	}
	for length = start; length < min(len(data), 4); length++ {
		digit := strings.IndexRune(digits, unicode.ToLower(rune(data[length])))
		if digit < 0 {
			break
		}
		value = value*byte(len(digits)) + byte(digit)
	}
	if length == start {
		return data[1], 2
	}
	return value, length
}
