package host

import (
	"sync"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// runningScans counts, by snapshot, the large scans that use or wait for a processor or the disk. One that waits for
// a log or a transaction has no goroutine, and is not counted. The zero value is empty.
type runningScans struct {
	mutex  sync.Mutex
	counts map[hlc.Timestamp]int
}

// startScan runs one try of request on a new goroutine.
func (s *runningScans) startScan(request *protocol.ReadRequest, runTry func()) {
	timestamp := request.Timestamp // The request is reused after its response.
	s.addCount(timestamp, 1)
	go func() {
		defer s.addCount(timestamp, -1)
		runTry()
	}()
}

func (s *runningScans) addCount(timestamp hlc.Timestamp, delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counts == nil {
		s.counts = map[hlc.Timestamp]int{}
	}
	if s.counts[timestamp] += delta; s.counts[timestamp] == 0 {
		delete(s.counts, timestamp)
	}
}

func (s *runningScans) serveProbe(request transport.Request, probe *protocol.ScanProbe) {
	var reply []byte
	s.mutex.Lock()
	if s.counts[probe.Timestamp] > 0 {
		reply = []byte{1}
	}
	s.mutex.Unlock()
	request.Reply(reply)
}
