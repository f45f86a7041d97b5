package types

import "regionsql/internal/sql/jsonpath"

// ParseJSONPath returns the syntax tree of the text format of jsonpath.
func ParseJSONPath(text string) (*jsonpath.Path, error) {
	byteCount := 0
	return jsonpath.Parse(text, func(literal string) (string, error) {
		number, err := ParseNumeric(literal)
		if err != nil {
			return "", err
		}
		normalized := FormatText(nil, Numeric, number)
		byteCount += len(normalized) // An exponent can make it far longer than literal.
		return normalized, CheckValueSize(byteCount)
	})
}

// normalizeJSONPath returns a value of type jsonpath, which holds its output text.
func normalizeJSONPath(text string) (Value, error) {
	path, err := ParseJSONPath(text)
	if err != nil {
		return Null, err
	}
	return NewString(path.Format(func(text string) string { return aliasString(AppendJSONString(nil, text)) })), nil
}
