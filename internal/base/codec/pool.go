package codec

import "sync"

// MaxPooledBufferBytes bounds the encoding buffers that are reused.
const MaxPooledBufferBytes = 64 << 10

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// EncodeTemporarily passes the encoding of message to use, which must not retain it.
func EncodeTemporarily(message Message, use func(payload []byte)) {
	buffer := bufferPool.Get().(*[]byte)
	*buffer = Append((*buffer)[:0], message)
	use(*buffer)
	if cap(*buffer) <= MaxPooledBufferBytes {
		bufferPool.Put(buffer)
	}
}
