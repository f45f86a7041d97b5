package codec

import (
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"testing"
)

type leaf struct{ number uint8 }

func (l *leaf) Code(c *Codec) { Uint(c, &l.number) }

type sample struct {
	unsigned uint64
	signed   int64
	flag     bool
	data     []byte
	text     string
	numbers  []int32
	leaves   []leaf
	pointer  *leaf
	byName   map[string]leaf
}

func (s *sample) Code(c *Codec) {
	Uint(c, &s.unsigned)
	Int(c, &s.signed)
	Bool(c, &s.flag)
	Bytes(c, &s.data)
	String(c, &s.text)
	Slice(c, &s.numbers, Int)
	Messages(c, &s.leaves)
	Pointer(c, &s.pointer)
	Map(c, &s.byName, String, Nested)
}

func newFullSample() *sample {
	return &sample{math.MaxUint64, math.MinInt64, true, []byte{0, 255}, "é", []int32{math.MinInt32, 0, math.MaxInt32},
		[]leaf{{1}, {255}}, &leaf{2}, map[string]leaf{"": {3}, "name": {4}}}
}

type messageFunc func(*Codec)

func (f messageFunc) Code(c *Codec) { f(c) }

func TestDecodeOverwritesEveryField(t *testing.T) {
	newEmptySample := func() *sample { return &sample{pointer: new(leaf), byName: map[string]leaf{}} }
	for expected, decoded := range map[*sample]*sample{newFullSample(): newEmptySample(), newEmptySample(): newFullSample()} {
		if err := Decode(Append(nil, expected), decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("got %+v and error %v, expected %+v", decoded, err, expected)
		}
	}
}

func TestDecodeRejectsTruncatedAndExtendedInput(t *testing.T) {
	encoded := append(Append(nil, newFullSample()), 7)
	for length := range len(encoded) + 1 {
		if err := Decode(encoded[:length], new(sample)); errors.Is(err, ErrMalformed) == (length == len(encoded)-1) {
			t.Errorf("%d bytes of a message of %d returned error %v", length, len(encoded)-1, err)
		}
	}
	if rest, err := DecodePrefix(encoded, new(sample)); err != nil || string(rest) != "\x07" {
		t.Errorf("DecodePrefix returned %v and error %v, expected the extra byte", rest, err)
	}
}

func TestDecodeRejectsValuesOutOfRange(t *testing.T) {
	for name, code := range map[string]messageFunc{
		"uint32": func(c *Codec) { Uint(c, new(uint32)) },
		"int32":  func(c *Codec) { Int(c, new(int32)) },
		"bytes":  func(c *Codec) { Bytes(c, new([]byte)) },
		"string": func(c *Codec) { String(c, new(string)) },
		"slice":  func(c *Codec) { Messages(c, new([]sample)) },
		"map":    func(c *Codec) { Map(c, new(map[int]int), Int, Int) },
	} {
		if err := Decode(binary.AppendUvarint(nil, 1<<62), code); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got error %v, expected ErrMalformed", name, err)
		}
	}
}

func TestAppendToDecodedBytesLeavesTheInputUnchanged(t *testing.T) {
	var decoded sample
	if err := Decode(Append(nil, newFullSample()), &decoded); err != nil || cap(decoded.data) != len(decoded.data) {
		t.Errorf("got capacity %d for length %d, and error %v", cap(decoded.data), len(decoded.data), err)
	}
}

func TestDecodeReusingKeepsCapacityButNoElement(t *testing.T) {
	decoded, expected := newFullSample(), newFullSample()
	reused := &decoded.numbers[0]
	expected.numbers, expected.leaves = []int32{7}, []leaf{{5}, {6}, {7}}
	if err := DecodeReusing(Append(nil, expected), decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("got %+v and error %v, expected %+v", decoded, err, expected)
	}
	if &decoded.numbers[0] != reused {
		t.Error("a list with enough capacity was allocated again")
	}
}
