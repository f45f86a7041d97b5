package protocol

import (
	"encoding/binary"
	"testing"

	"regionsql/internal/kvrow"
)

// The first keys of all chunks are in one log entry, and limit the size of a transaction.
func TestRunListsAFractionOfItsKeys(t *testing.T) {
	for _, test := range []struct{ keyBytes, rowCount, exemptBytes int }{
		{4 << 10, 4800, 0},
		{shortKeyBytes, 1 << 20, maxShortStartBytes},
	} {
		var builder RunBuilder
		write, changeCount := Write{Key: make([]byte, test.keyBytes), Changed: kvrow.AllColumns}, 0
		countChanges := func() {
			for _, chunk := range builder.Chunks {
				for reader := (ChunkReader{Rest: chunk}); reader.Next(); {
					changeCount++
				}
			}
			builder.Chunks = builder.Chunks[:0]
		}
		for number := range uint32(test.rowCount) {
			binary.BigEndian.PutUint32(write.Key, number)
			builder.Add(&write)
			countChanges()
		}
		startBytes := len(builder.Finish(Run{}).Run.ChunkStarts) * test.keyBytes
		if countChanges(); startBytes > test.exemptBytes+test.rowCount*test.keyBytes/changesPerStart || changeCount != test.rowCount {
			t.Errorf("%+v: the chunks have %d changes, and first keys of %d bytes", test, changeCount, startBytes)
		}
	}
}
