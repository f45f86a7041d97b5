package notify

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
)

const (
	// maxLogBytes bounds the sum of the sizes of a log's entries.
	maxLogBytes = 4 * MaxTransactionBytes
	// entryOverheadBytes is the size of an entry without its text.
	entryOverheadBytes = 64
)

// GetSize returns the bytes that n counts toward MaxTransactionBytes.
func (n Notification) GetSize() int { return entryOverheadBytes + len(n.Channel) + len(n.Payload) }

type entry struct {
	Notification
	// time is when the entry was published. It increases strictly within an outbox.
	time        hlc.Timestamp
	isUncertain bool
}

func (e *entry) Code(c *codec.Codec) {
	codec.Uint(c, &e.Database)
	codec.Int(c, &e.ProcessID)
	codec.String(c, &e.Channel)
	codec.String(c, &e.Payload)
	codec.Int(c, &e.time)
	codec.Bool(c, &e.isUncertain)
}

// log is a queue that drops its oldest entries.
type log struct {
	// entries[0] has the index firstIndex.
	entries    []entry
	firstIndex int
	byteCount  int
	// droppedThrough is the time of the latest dropped entry.
	droppedThrough hlc.Timestamp
}

// getEnd returns the index of the next entry.
func (l *log) getEnd() int { return l.firstIndex + len(l.entries) }

func (l *log) getLatestTime() hlc.Timestamp {
	if len(l.entries) == 0 {
		return l.droppedThrough
	}
	return l.entries[len(l.entries)-1].time
}

func (l *log) addEntry(added entry) {
	l.entries, l.byteCount = append(l.entries, added), l.byteCount+added.GetSize()
}

// trimEntries drops the oldest entries while the log exceeds maxLogBytes, or isObsolete holds for the oldest.
func (l *log) trimEntries(isObsolete func(index int, oldest entry) bool) {
	for len(l.entries) > 0 && (l.byteCount > maxLogBytes || isObsolete(l.firstIndex, l.entries[0])) {
		l.droppedThrough, l.byteCount = l.entries[0].time, l.byteCount-l.entries[0].GetSize()
		l.entries[0] = entry{}
		l.entries, l.firstIndex = l.entries[1:], l.firstIndex+1
	}
}
