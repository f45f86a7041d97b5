package backup

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// encodeFrames returns the frames of a backup of one table, which has a batch for each of payloads.
func encodeFrames(t testing.TB, payloads ...[]byte) (frames [][]byte) {
	editor := schema.NewInitialCatalog().Edit()
	editor.Put(&schema.Table{Object: schema.Object{OID: editor.AllocateOID()}, Kind: schema.TableKind, Indexes: make([]schema.Index, 1)})
	manifest, err := json.Marshal(Manifest{Catalog: editor.Catalog})
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	writer := newFrameWriter(&output)
	addFrame := func(kind frameKind, payload []byte) {
		if err := writer.writeFrame(kind, payload); err != nil {
			t.Fatal(err)
		}
		frames = append(frames, bytes.Clone(output.Next(output.Len())))
	}
	addFrame(manifestFrame, manifest)
	for _, payload := range payloads {
		addFrame(batchFrame, payload)
	}
	addFrame(endFrame, nil)
	return frames
}

func encodeBatch(key string) []byte {
	return codec.Append(nil, &batch{make([]byte, kvkey.IndexPrefixLength), []entry{{[]byte(key), kvrow.NewRow(nil)}}})
}

func verifyParts(parts ...[]byte) (Summary, error) {
	return Verify(bytes.NewReader(slices.Concat(parts...)), func(Summary) {})
}

func TestEveryDamageIsDetected(t *testing.T) {
	frames := encodeFrames(t, encodeBatch("a"), encodeBatch("b"))
	data := slices.Concat(frames...)
	if summary, err := verifyParts(data); err != nil || summary.RowCount != 2 || summary.ByteCount != int64(len(data)) {
		t.Fatalf("the intact backup gave %+v and %v", summary, err)
	}
	expectRefusal := func(expected string, parts ...[]byte) {
		t.Helper()
		if _, err := verifyParts(parts...); pgerror.GetCode(err) != pgerrcode.BadCopyFileFormat || !strings.Contains(err.Error(), expected) {
			t.Fatalf("got the error %v, expected %q for %x", err, expected, parts)
		}
	}
	for offset := range data {
		expectRefusal("truncated", data[:offset])
		expectRefusal("backup", data[:offset], []byte{data[offset] ^ 1}, data[offset+1:])
	}
	expectRefusal("checksum", frames[0], frames[1], frames[3])
	expectRefusal("checksum", frames[0], frames[2], frames[1], frames[3])
	expectRefusal("follows the end frame", data, data)
	expectRefusal("format version 2; this release reads version 1", data[:headerBytes-1], []byte{2}, data[headerBytes:])
	expectRefusal("not a regionsql backup", []byte("-- PostgreSQL database dump"))
}

// FuzzVerify uses its input both as a stream and as a batch with a correct checksum.
func FuzzVerify(f *testing.F) {
	f.Add(encodeBatch("a"))
	f.Add(slices.Concat(encodeFrames(f, encodeBatch("a"))...))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, parts := range [][][]byte{{data}, encodeFrames(t, data)} {
			if _, err := verifyParts(parts...); err != nil && pgerror.GetCode(err) != pgerrcode.BadCopyFileFormat {
				t.Fatal(err)
			}
		}
	})
}
