package transport

import (
	"encoding/binary"

	"regionsql/internal/hlc"
)

type frameKind uint8

const (
	kindMessage   frameKind = iota + 1
	kindRequest             // answered by kindReply or kindRejection with the same callID
	kindReply               // from the handler
	kindRejection           // the request did not reach a handler; the payload is the reason
)

const headerBytes = 22

// header precedes each payload. Its fields are little-endian, in this order.
type header struct {
	payloadBytes uint32
	kind         frameKind
	method       Method
	callID       uint64 // for kindMessage, a receipt
	timestamp    hlc.Timestamp
}

func appendHeader(buffer []byte, h header) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, h.payloadBytes)
	buffer = append(buffer, byte(h.kind), byte(h.method))
	buffer = binary.LittleEndian.AppendUint64(buffer, h.callID)
	return binary.LittleEndian.AppendUint64(buffer, uint64(h.timestamp))
}

func parseHeader(data []byte) header {
	return header{
		payloadBytes: binary.LittleEndian.Uint32(data),
		kind:         frameKind(data[4]),
		method:       Method(data[5]),
		callID:       binary.LittleEndian.Uint64(data[6:]),
		timestamp:    hlc.Timestamp(binary.LittleEndian.Uint64(data[14:])),
	}
}

// GetFrameLength returns the length in bytes of the frame with which data starts.
func GetFrameLength(data []byte) int { return headerBytes + int(parseHeader(data).payloadBytes) }
