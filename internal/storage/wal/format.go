package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A segment is a header followed by frames, each aligned to frameAlignment. Integers are little-endian.
//
//	header: magic(4) version(4) first sequence(8) salt(4) checksum(4)
//	frame:  sequence(8) payload length(4) payload checksum(4) header checksum(4) payload
//
// Frame checksums are seeded with the segment's random salt, so neither the previous contents of a
// recycled file nor bytes inside a payload can pass for a frame.
const (
	magic             = "RSWL"
	formatVersion     = 1
	segmentHeaderSize = 24
	frameHeaderSize   = 20
	frameAlignment    = 8
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	byteOrder     = binary.LittleEndian
)

type segmentHeader struct {
	firstSequence uint64
	salt          uint32
}

func (h segmentHeader) encode() []byte {
	data := byteOrder.AppendUint32([]byte(magic), formatVersion)
	data = byteOrder.AppendUint64(data, h.firstSequence)
	data = byteOrder.AppendUint32(data, h.salt)
	return byteOrder.AppendUint32(data, crc32.Checksum(data, checksumTable))
}

func decodeSegmentHeader(data []byte) (segmentHeader, error) {
	if len(data) < segmentHeaderSize || string(data[:4]) != magic ||
		crc32.Checksum(data[:20], checksumTable) != byteOrder.Uint32(data[20:]) {
		return segmentHeader{}, fmt.Errorf("%w: invalid segment header", ErrCorrupt)
	}
	if version := byteOrder.Uint32(data[4:]); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("wal: format version %d is not supported; this release reads version %d",
			version, formatVersion)
	}
	return segmentHeader{firstSequence: byteOrder.Uint64(data[8:]), salt: byteOrder.Uint32(data[16:])}, nil
}

func getFrameSize(payloadSize int) int {
	return (frameHeaderSize + payloadSize + frameAlignment - 1) &^ (frameAlignment - 1)
}

// encodeFrame overwrites buffer with a frame and its padding.
func encodeFrame(buffer []byte, salt uint32, sequence uint64, payload []byte) []byte {
	buffer = byteOrder.AppendUint64(buffer[:0], sequence)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(payload)))
	buffer = byteOrder.AppendUint32(buffer, crc32.Update(salt, checksumTable, payload))
	buffer = byteOrder.AppendUint32(buffer, crc32.Update(salt, checksumTable, buffer))
	buffer = append(buffer, payload...)
	return append(buffer, make([]byte, getFrameSize(len(payload))-len(buffer))...)
}

// decodeFrame decodes the frame at the start of data if its sequence is within the inclusive bounds.
func decodeFrame(data []byte, salt uint32, minSequence, maxSequence uint64) (payload []byte, ok bool) {
	if len(data) < frameHeaderSize {
		return nil, false
	}
	if sequence := byteOrder.Uint64(data); sequence < minSequence || sequence > maxSequence ||
		crc32.Update(salt, checksumTable, data[:16]) != byteOrder.Uint32(data[16:]) {
		return nil, false
	}
	length := int(byteOrder.Uint32(data[8:]))
	if getFrameSize(length) > len(data) {
		return nil, false
	}
	payload = data[frameHeaderSize : frameHeaderSize+length]
	return payload, crc32.Update(salt, checksumTable, payload) == byteOrder.Uint32(data[12:])
}

// decodeSegment visits the frames of a segment and returns the sequence that follows the last.
//
// A frame is written only after its predecessor is synced. So an invalid frame with no valid frame
// after it can be a torn write, while one that a valid frame follows is corruption.
func decodeSegment(data []byte, firstSequence uint64, visit func(payload []byte) error) (uint64, error) {
	header, err := decodeSegmentHeader(data)
	if err != nil {
		return 0, err
	}
	if header.firstSequence != firstSequence {
		return 0, fmt.Errorf("%w: segment starts at frame %d, expected %d",
			ErrCorrupt, header.firstSequence, firstSequence)
	}
	sequence, rest := firstSequence, data[segmentHeaderSize:]
	for {
		payload, ok := decodeFrame(rest, header.salt, sequence, sequence)
		if !ok {
			break
		}
		if err := visit(payload); err != nil {
			return 0, err
		}
		sequence, rest = sequence+1, rest[getFrameSize(len(payload)):]
	}
	for ; len(rest) >= frameHeaderSize; rest = rest[frameAlignment:] {
		if _, ok := decodeFrame(rest, header.salt, sequence+1, sequence+uint64(len(data))); ok {
			return 0, fmt.Errorf("%w: frame %d is invalid but a later frame is valid", ErrCorrupt, sequence)
		}
	}
	return sequence, nil
}
