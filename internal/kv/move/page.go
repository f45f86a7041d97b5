package move

import (
	"bytes"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
)

// maxMovePageRows bounds how long one step of a move holds a replica's mutex. Each step waits
// for a commit, which takes tens of milliseconds on the busy nodes that need moves most.
const maxMovePageRows = 1024

// Reader reads a replica's rows, whether or not its group owns them.
type Reader interface {
	// ReadNewest returns the page of at most one cursor and the rows of keys, with every decided write.
	ReadNewest(keys [][]byte, cursors ...protocol.Cursor) (protocol.Page, []kv.Row, error)
}

// ReadPage returns the newest rows whose routing keys lie in span, index by index. resume is nil
// or the Boundary of the previous page. A page may be empty; the last one has no Boundary.
func ReadPage(reader Reader, span kv.Span, resume []byte) (protocol.Page, error) {
	if resume == nil {
		resume = make([]byte, kv.IndexPrefixLength)
		copy(resume[:kv.KeyspacePrefixLength], span.Start)
	}
	for {
		// A page of one row has a boundary, in that row's index, even if the row is deleted.
		rest := kv.Span{Start: resume, End: storage.AllKeys.End}
		first, _, err := reader.ReadNewest(nil, protocol.Cursor{Span: rest, Limit: 1})
		if err != nil || first.Boundary == nil {
			return protocol.Page{}, err
		}
		if bytes.Compare(first.Boundary[:kv.KeyspacePrefixLength], span.End) >= 0 {
			return protocol.Page{}, nil
		}
		prefix := first.Boundary[:kv.IndexPrefixLength]
		remaining, _ := kv.GetIndexSpan(prefix, span)
		remaining.Start = slices.MaxFunc([][]byte{remaining.Start, resume}, bytes.Compare)
		resume = kv.PrefixSpan(prefix).End
		if remaining.IsEmpty() {
			continue
		}
		page, _, err := reader.ReadNewest(nil, protocol.Cursor{Span: remaining, Limit: maxMovePageRows})
		if page.Boundary == nil {
			page.Boundary = resume
		}
		return page, err
	}
}
