package codec

import (
	"bytes"
	"encoding/json"
)

// DecodeJSON is json.Unmarshal for a stored document. It refuses a field that target lacks: a newer release wrote that
// field, and ignoring it would drop it from the next version of the document.
func DecodeJSON(text []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if len(bytes.TrimSpace(text[decoder.InputOffset():])) != 0 {
		return ErrMalformed
	}
	return nil
}
