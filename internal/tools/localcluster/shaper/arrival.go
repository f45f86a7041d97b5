package shaper

import (
	"bufio"
	"encoding/binary"
	"io"
	"time"

	"regionsql/internal/base/eventloop"
)

// On a stamped connection each write is a record: its length, its arrival time in Unix nanoseconds, and its data.
const (
	recordHeaderBytes  = 4 + 8
	arrivalBufferBytes = 64 << 10
)

func appendRecord(buffer, data []byte, arrival time.Time) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(data)))
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(arrival.UnixNano())), data...)
}

func parseRecordHeader(header []byte) (dataBytes int, arrival time.Time) {
	return int(binary.LittleEndian.Uint32(header)), time.Unix(0, int64(binary.LittleEndian.Uint64(header[4:])))
}

// arrivalReader returns the data of each record once its arrival time has passed.
type arrivalReader struct {
	source *bufio.Reader `prefetch:"follow"`
	// sleeper is never notified: its timeout parks the reader's task without an allocation.
	sleeper *eventloop.Signal `prefetch:"follow"`
	// unreadBytes is what remains of the last record that has arrived.
	unreadBytes int
}

func newArrivalReader(source io.Reader) *arrivalReader {
	return &arrivalReader{source: bufio.NewReaderSize(source, arrivalBufferBytes), sleeper: eventloop.NewSignal()}
}

// Read waits for one record and, like a socket, also returns those that have arrived meanwhile.
func (r *arrivalReader) Read(buffer []byte) (total int, err error) {
	for err == nil && total < len(buffer) && (total == 0 || r.hasArrivedRecord()) {
		if r.unreadBytes == 0 {
			if err := r.waitForRecord(); err != nil {
				return total, err
			}
		}
		var count int
		count, err = r.source.Read(buffer[total:min(len(buffer), total+r.unreadBytes)])
		total, r.unreadBytes = total+count, r.unreadBytes-count
	}
	return total, err
}

// hasArrivedRecord reports whether a new record can be read without blocking.
func (r *arrivalReader) hasArrivedRecord() bool {
	if r.unreadBytes > 0 || r.source.Buffered() <= recordHeaderBytes {
		return false
	}
	header, _ := r.source.Peek(recordHeaderBytes) // These bytes are buffered.
	_, arrival := parseRecordHeader(header)
	return time.Until(arrival) <= 0
}

func (r *arrivalReader) waitForRecord() error {
	header, err := r.source.Peek(recordHeaderBytes)
	if err != nil {
		return err
	}
	var arrival time.Time
	r.unreadBytes, arrival = parseRecordHeader(header)
	if wait := time.Until(arrival); wait > 0 {
		r.sleeper.Wait(min(wait, shortDelay)) // The bound covers a step of the wall clock.
	}
	_, err = r.source.Discard(recordHeaderBytes)
	return err
}
