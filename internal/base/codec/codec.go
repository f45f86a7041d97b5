// Package codec is the binary encoding of messages and log records.
//
// A type lists its fields once, in a Code method that serves both directions, so its encoder and
// decoder cannot disagree. Decoded byte slices alias the input. Fields are positional: the
// enclosing connection or file carries the format version.
package codec

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
)

// ErrMalformed reports input that is truncated, out of range or followed by extra bytes.
var ErrMalformed = errors.New("codec: malformed input")

// Message is a value that passes each of its fields, in a fixed order, to a Codec.
type Message interface{ Code(c *Codec) }

// Codec appends fields to a buffer or consumes them from one.
type Codec struct {
	buffer       []byte
	decoding     bool
	failed       bool
	reusesSlices bool
}

var pool = sync.Pool{New: func() any { return new(Codec) }}

func codeMessage(initial Codec, message Message) Codec {
	c := pool.Get().(*Codec)
	*c = initial
	message.Code(c)
	final := *c
	c.buffer = nil
	pool.Put(c)
	return final
}

// Append appends the encoding of message to buffer. It does not write to message.
func Append(buffer []byte, message Message) []byte {
	return codeMessage(Codec{buffer: buffer}, message).buffer
}

// Decode overwrites every field of message from data.
func Decode(data []byte, message Message) error {
	rest, err := DecodePrefix(data, message)
	if len(rest) != 0 {
		return ErrMalformed
	}
	return err
}

// DecodeReusing is Decode for a message whose lists nothing else refers to. It reuses their capacity, so an
// empty list may not be nil.
func DecodeReusing(data []byte, message Message) error {
	rest, err := DecodePrefixReusing(data, message)
	if len(rest) != 0 {
		return ErrMalformed
	}
	return err
}

// DecodePrefixReusing is to DecodePrefix what DecodeReusing is to Decode.
func DecodePrefixReusing(data []byte, message Message) ([]byte, error) {
	return decodeMessage(Codec{buffer: data, decoding: true, reusesSlices: true}, message)
}

// DecodePrefix decodes message from the start of data and returns the remaining bytes.
func DecodePrefix(data []byte, message Message) ([]byte, error) {
	return decodeMessage(Codec{buffer: data, decoding: true}, message)
}

func decodeMessage(initial Codec, message Message) (rest []byte, err error) {
	final := codeMessage(initial, message)
	if final.failed {
		return nil, ErrMalformed
	}
	return final.buffer, nil
}

// Decoding reports whether c fills fields rather than reads them.
func (c *Codec) Decoding() bool { return c.decoding }

// HasTrailer reports whether the optional last fields of a message follow, which an encoder omits unless isSet. Such a
// message must end its input.
func (c *Codec) HasTrailer(isSet bool) bool {
	if c.decoding {
		return len(c.buffer) > 0
	}
	return isSet
}

// Grow makes room for the encoding of byteCount further bytes.
func (c *Codec) Grow(byteCount int) {
	if !c.decoding {
		c.buffer = slices.Grow(c.buffer, byteCount)
	}
}

// Fail marks the input as malformed. Later fields decode as zero values.
func (c *Codec) Fail() { c.failed, c.buffer = true, nil }

func (c *Codec) readUvarint() uint64 {
	value, size := binary.Uvarint(c.buffer)
	if size <= 0 {
		c.Fail()
		return 0
	}
	c.buffer = c.buffer[size:]
	return value
}

// readLength bounds a length by the remaining input, which bounds what malformed input allocates.
func (c *Codec) readLength() int {
	length := c.readUvarint()
	if length > uint64(len(c.buffer)) {
		c.Fail()
		return 0
	}
	return int(length)
}

// Uint codes an unsigned integer as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*field))
		return
	}
	value := c.readUvarint()
	*field = T(value)
	if uint64(*field) != value {
		c.Fail()
	}
}

// Int codes a signed integer as a zigzag varint.
func Int[T ~int | ~int32 | ~int64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendVarint(c.buffer, int64(*field))
		return
	}
	zigzag := c.readUvarint()
	value := int64(zigzag>>1) ^ -int64(zigzag&1)
	*field = T(value)
	if int64(*field) != value {
		c.Fail()
	}
}

// Bool codes a boolean as one byte.
func Bool(c *Codec, field *bool) {
	switch {
	case c.decoding:
		*field = c.readUvarint() != 0
	case *field:
		c.buffer = append(c.buffer, 1)
	default:
		c.buffer = append(c.buffer, 0)
	}
}

// Bytes codes a length-prefixed byte slice. An empty slice decodes as nil.
func Bytes[T ~[]byte](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*field))), *field...)
		return
	}
	*field = nil
	if length := c.readLength(); length > 0 {
		*field, c.buffer = T(c.buffer[:length:length]), c.buffer[length:]
	}
}

// String codes a length-prefixed string.
func String[T ~string](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*field))), *field...)
		return
	}
	length := c.readLength()
	*field, c.buffer = T(c.buffer[:length]), c.buffer[length:]
}

// Slice codes a length-prefixed list. Each element must encode to at least one byte.
func Slice[T any](c *Codec, field *[]T, codeElement func(*Codec, *T)) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(len(*field)))
	} else {
		*field = prepareSlice(c, *field)
	}
	for i := range *field {
		codeElement(c, &(*field)[i])
	}
}

// prepareSlice reads the length of a list, and returns that many zero values.
func prepareSlice[T any](c *Codec, previous []T) []T {
	switch length := c.readLength(); {
	case c.reusesSlices && length <= cap(previous):
		clear(previous[:max(length, len(previous))])
		return previous[:length]
	case length == 0:
		return nil
	default:
		return make([]T, length)
	}
}

type messagePointer[T any] interface {
	*T
	Message
}

// Nested codes a message that is a field of another.
func Nested[T any, P messagePointer[T]](c *Codec, field *T) { P(field).Code(c) }

// Pointer codes the message behind a pointer, which must not be nil when encoding.
func Pointer[T any, P messagePointer[T]](c *Codec, field **T) {
	if c.decoding {
		*field = new(T)
	}
	P(*field).Code(c)
}

// Messages codes a length-prefixed list of messages.
func Messages[T any, P messagePointer[T]](c *Codec, field *[]T) {
	Slice(c, field, func(c *Codec, element *T) { P(element).Code(c) })
}

// Map codes a length-prefixed list of entries in unspecified order. It never decodes as nil.
func Map[M ~map[K]V, K comparable, V any](c *Codec, field *M, codeKey func(*Codec, *K), codeValue func(*Codec, *V)) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(len(*field)))
		for key, value := range *field {
			codeKey(c, &key)
			codeValue(c, &value)
		}
		return
	}
	*field = M{}
	for range c.readLength() {
		var key K
		var value V
		codeKey(c, &key)
		codeValue(c, &value)
		(*field)[key] = value
	}
}
