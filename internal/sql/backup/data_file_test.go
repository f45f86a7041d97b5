package backup

import (
	"bytes"
	"testing"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

func FuzzEntryDecoder(f *testing.F) {
	var seed entryEncoder
	seed.addEntry([]byte("0123456789a"), kvrow.NewRow(nil).AppendInt(1, 5))
	seed.addEntry([]byte("0123456789bc"), nil)
	f.Add(seed.payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		var encoder entryEncoder
		var pairs []kv.Pair
		for decoder := (entryDecoder{rest: payload}); decoder.decodeNext(); {
			encoder.addEntry(decoder.key, decoder.row)
			pairs = append(pairs, kv.Pair{Key: bytes.Clone(decoder.key), Row: decoder.row})
		}
		decoder := entryDecoder{rest: encoder.payload}
		for i, pair := range pairs {
			if !decoder.decodeNext() || !bytes.Equal(decoder.key, pair.Key) || !bytes.Equal(decoder.row, pair.Row) {
				t.Fatalf("entry %d is %q, expected %q", i, decoder.key, pair.Key)
			}
		}
	})
}

func TestEveryAlteredByteAndTruncationOfAFileIsRefused(t *testing.T) {
	for _, key := range [][]byte{nil, make([]byte, EncryptionKeyBytes)} {
		l, err := openLocation(&jobspb.Location{Url: "file://" + t.TempDir(), EncryptionKey: key})
		if err == nil {
			err = l.writeFile(t.Context(), mainLocation, "name", []byte("payload"))
		}
		if err != nil {
			t.Fatal(err)
		}
		object, _ := l.getStore(mainLocation).Get(t.Context(), "name")
		isRefused := func(name string, object []byte) bool {
			_, reason := l.verifyObject(name, bytes.Clone(object))
			return reason != ""
		}
		if isRefused("name", object) || !isRefused("other", object) {
			t.Errorf("with the key %x, a file must be accepted under its own name only", key)
		}
		for i := range object {
			altered := bytes.Clone(object)
			if altered[i] ^= 1; !isRefused("name", altered) || !isRefused("name", object[:i]) {
				t.Errorf("with the key %x, a change or a truncation at byte %d was accepted", key, i)
			}
		}
	}
}
