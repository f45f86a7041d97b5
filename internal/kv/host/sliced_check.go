package host

import (
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/kv/protocol"
)

// The validation of a predicate reads the stored version of each changed row (S30). A scan of a busy table has thousands,
// so they are checked in slices, between which other requests get the mutex.

// maxRowsPerCheck takes about 0.2 ms.
const maxRowsPerCheck = 128

func hasPredicate(read protocol.Read) bool { return read.Predicate != "" }

func (r *Replica) splitReads(reads []protocol.Read) (first, rest []protocol.Read) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.Versions.SplitReads(reads, maxRowsPerCheck)
}

func (r *Replica) needsSlices(reads []protocol.Read) bool {
	if !slices.ContainsFunc(reads, hasPredicate) {
		return false
	}
	_, rest := r.splitReads(reads)
	return len(rest) > 0
}

// runSlicedCheck returns the response to a request that has only checks. It blocks.
func (r *Replica) runSlicedCheck(request *protocol.ReadRequest) *protocol.Response {
	invariant.Assert(len(request.Keys)+len(request.Cursors) == 0, "a request with checks reads no rows")
	responses := make(protocol.ResponseChannel, 1)
	for rest := request.Checks; ; {
		slice := *request
		slice.Memory = nil
		slice.Checks, rest = r.splitReads(rest)
		r.serveRead(&slice, responses)
		if response := <-responses; response.Status != protocol.OK || len(rest) == 0 {
			return response
		}
	}
}

// servePrepareAfterCheck first checks the reads with predicates through the present, which leaves few changes to the prepare.
func (r *Replica) servePrepareAfterCheck(request *protocol.PrepareRequest, responder protocol.Responder) {
	check := &protocol.ReadRequest{Group: request.Group, Txn: request.Txn, Timestamp: r.host.Clock.Now()}
	advanced := *request
	advanced.Reads = slices.Clone(request.Reads)
	for i, read := range request.Reads {
		if hasPredicate(read) && !read.Locked && read.Timestamp < check.Timestamp {
			check.Checks = append(check.Checks, read)
			advanced.Reads[i].Timestamp = check.Timestamp
		}
	}
	if len(check.Checks) > 0 {
		switch response := r.runSlicedCheck(check); response.Status {
		case protocol.OK:
			request = &advanced
		case protocol.TooOld:
			r.refuse(responder, response.Status) // The prepare might take its many rows for a conflict.
			return
		}
	}
	r.runAndRelease(r.regional.NewPrepare(request, responder))
}
