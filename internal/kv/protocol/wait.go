package protocol

import "time"

// WaitKind names what a request waits for at a replica.
type WaitKind uint8

// The kinds, each named for its field of Response.
const (
	LockWait WaitKind = iota
	LagWait
)

type waitReporter struct {
	Responder
	kind      WaitKind
	startedAt time.Time
}

// ReportWait returns the responder for a request that begins to wait. It reports the time from the
// request's first wait to its response, as the kind of that wait.
func ReportWait(responder Responder, kind WaitKind) Responder {
	if _, isReporting := responder.(*waitReporter); isReporting {
		return responder
	}
	return &waitReporter{responder, kind, time.Now()}
}

func (w *waitReporter) Respond(response *Response) {
	reported := *response // Several requests may share one response.
	if w.kind == LockWait {
		reported.LockWait = time.Since(w.startedAt)
	} else {
		reported.LagWait = time.Since(w.startedAt)
	}
	w.Responder.Respond(&reported)
}

// UnwrapResponder returns the responder that was passed to ReportWait, or else responder itself.
func UnwrapResponder(responder Responder) Responder {
	if reporter, isReporting := responder.(*waitReporter); isReporting {
		return reporter.Responder
	}
	return responder
}
