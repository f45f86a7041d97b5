package mvcc

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// MayRunChange reports whether run, which overlaps span, has a key in it (S31). A chunk that cannot be read has every key.
func (t *Table) MayRunChange(run *protocol.Run, span kvkey.Span) bool {
	o := overlay{version: version{timestamp: hlc.MaxTimestamp}, run: run}
	index := o.findChunk(span.Start)
	if index < 0 || index+1 < len(run.ChunkStarts) && span.Contains(run.ChunkStarts[index+1]) {
		return true
	}
	chunk, err := t.getOverlayView(new(Fetched)).readChunk(&o, index)
	reader := protocol.ChunkReader{Rest: chunk}
	for len(reader.Rest) > 0 {
		if !reader.Next() || span.Contains(reader.Key) {
			return true
		}
	}
	return err != nil || len(chunk) == 0
}
