package protocol

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"regionsql/internal/base/codec"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

var messageTypes = []codec.Message{
	&ReadRequest{}, &EscrowRequest{}, &PrepareRequest{}, &QueryRequest{}, &CommitRequest{}, &AbortRecordRequest{},
	&ClearRequest{}, &MoveRequest{}, &StageRequest{}, &Finish{}, &Response{}, &ForwardRequest{}, &ReceiptRequest{},
}

func newMessage(typeIndex uint8) codec.Message {
	return reflect.New(reflect.TypeOf(messageTypes[int(typeIndex)%len(messageTypes)]).Elem()).Interface().(codec.Message)
}

// fillRandomly makes every field non-zero, so a round trip reveals one that a Code method omits.
func fillRandomly(value reflect.Value, random *rand.Rand) {
	if value.Type() == reflect.TypeFor[*ReadMemory]() {
		return // It is not sent.
	}
	switch kind := value.Kind(); {
	case value.CanInt():
		value.SetInt(1 + random.Int64N(100))
	case value.CanUint():
		value.SetUint(1 + random.Uint64N(100))
	case kind == reflect.String:
		value.SetString("text")
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillRandomly(value.Elem(), random)
	case kind == reflect.Slice:
		length := 2
		if value.Type().Elem().Kind() == reflect.Uint8 {
			length = kvkey.IndexPrefixLength
		}
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for i := range length {
			fillRandomly(value.Index(i), random)
		}
	default:
		for i := range value.NumField() {
			fillRandomly(value.Field(i), random)
		}
	}
	if mode, isMode := value.Addr().Interface().(*PrepareMode); isMode {
		*mode = 1 + *mode%Dependent
	}
	if write, isWrite := value.Addr().Interface().(*Write); isWrite && random.IntN(2) == 0 {
		write.Kind, write.Run, write.IsMoved = Add, nil, false // IsMoved is not sent.
	} else if isWrite {
		write.Kind, write.Hold, write.IsMoved = Bulk, nil, false
	}
}

// FuzzDecodeMessage checks that no input panics, and that whatever decodes survives a round trip.
func FuzzDecodeMessage(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	for typeIndex := range uint8(3 * len(messageTypes)) {
		seed, decoded := newMessage(typeIndex), newMessage(typeIndex)
		fillRandomly(reflect.ValueOf(seed).Elem(), random)
		encoded := codec.Append(nil, seed)
		if err := codec.Decode(encoded, decoded); err != nil || !reflect.DeepEqual(decoded, seed) {
			f.Errorf("%T %+v decoded as %+v with error %v", seed, seed, decoded, err)
		}
		f.Add(typeIndex, encoded)
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		decoded, again := newMessage(typeIndex), newMessage(typeIndex)
		if codec.Decode(data, decoded) != nil {
			return
		}
		if err := codec.Decode(codec.Append(nil, decoded), again); err != nil || !reflect.DeepEqual(again, decoded) {
			t.Errorf("%+v decoded again as %+v with error %v", decoded, again, err)
		}
	})
}

// FuzzChunkReader checks that no chunk panics, and that each change consumes input.
func FuzzChunkReader(f *testing.F) {
	row := kvrow.NewRow(nil).AppendInt(1, 5).AppendBytes(2, []byte("text"))
	first := AppendToChunk(nil, nil, &Write{Key: []byte("key1"), Changed: kvrow.AllColumns})
	f.Add(AppendToChunk(first, []byte("key1"), &Write{Key: []byte("key2"), Changed: kvrow.ColumnID(2).Set(), Value: row}))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		for reader := (ChunkReader{Rest: chunk}); reader.Next(); chunk = reader.Rest {
			if reader.Apply(nil, row); len(reader.Rest) >= len(chunk) {
				t.Fatalf("Next consumed none of %d bytes", len(chunk))
			}
		}
	})
}
