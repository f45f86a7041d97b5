package move

import (
	"bytes"
	"slices"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// maxMovePageRows bounds how long one read of a move holds a replica's mutex.
const maxMovePageRows = 1024

// Reader reads a replica's rows, whether or not its group owns them.
type Reader interface {
	// ReadNewest returns the page of at most one cursor and the rows of keys, with every decided write.
	ReadNewest(keys [][]byte, cursors ...protocol.Cursor) (protocol.Page, []kvrow.Row, error)
}

// ReadPage returns the newest rows whose routing keys lie in span, index by index. resume is nil
// or the Boundary of the previous page. A page may be empty; the last one has no Boundary.
func ReadPage(reader Reader, span kvkey.Span, resume []byte) (protocol.Page, error) {
	remaining, err := findIndexSpan(reader, span, resume)
	if err != nil || remaining.IsEmpty() {
		return protocol.Page{}, err
	}
	page, _, err := reader.ReadNewest(nil, protocol.Cursor{Span: remaining, Limit: maxMovePageRows})
	if page.Boundary == nil {
		page.Boundary = getIndexEnd(remaining.Start)
	}
	return page, err
}

// ListIndexSpans returns the keys whose routing keys lie in span, for each index that may have rows.
func ListIndexSpans(reader Reader, span kvkey.Span) (spans []kvkey.Span, err error) {
	for resume := []byte(nil); ; {
		next, err := findIndexSpan(reader, span, resume)
		if err != nil || next.IsEmpty() {
			return spans, err
		}
		spans, resume = append(spans, next), getIndexEnd(next.Start)
	}
}

func getIndexEnd(key []byte) []byte { return kvkey.PrefixSpan(key[:kvkey.IndexPrefixLength]).End }

// findIndexSpan returns the first result of ListIndexSpans from the key resume on, or an empty span.
func findIndexSpan(reader Reader, span kvkey.Span, resume []byte) (kvkey.Span, error) {
	if resume == nil {
		resume = make([]byte, kvkey.IndexPrefixLength)
		copy(resume[:kvkey.KeyspacePrefixLength], span.Start)
	}
	for {
		// A page of one row has a boundary, in that row's index, even if the row is deleted.
		rest := kvkey.Span{Start: resume, End: storage.AllKeys.End}
		first, _, err := reader.ReadNewest(nil, protocol.Cursor{Span: rest, Limit: 1})
		if err != nil || first.Boundary == nil || bytes.Compare(first.Boundary[:kvkey.KeyspacePrefixLength], span.End) >= 0 {
			return kvkey.Span{}, err
		}
		remaining, _ := kvkey.GetIndexSpan(first.Boundary[:kvkey.IndexPrefixLength], span)
		remaining.Start = slices.MaxFunc([][]byte{remaining.Start, resume}, bytes.Compare)
		if !remaining.IsEmpty() {
			return remaining, nil
		}
		resume = getIndexEnd(first.Boundary)
	}
}
