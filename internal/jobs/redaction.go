package jobs

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// Every node stores a job's error, which can quote a row. With Definition.RedactsErrors the record therefore has
// only the parts that cannot. The waiting statement fetches the whole error from the memory of the coordinator.

// redactError removes the texts of err that can have the values of a row.
func redactError(err error) error {
	e := encodeError(err)
	e.Detail, e.Hint, e.Where = "", "", ""
	origin := pgerror.GetOrigin(err)
	namesOnlyObjects := pgerrcode.IsIntegrityConstraintViolation(e.Code) || e.Code == pgerrcode.ObjectInUse ||
		origin == pgerror.FromResources || origin == pgerror.FromInterruption || origin == pgerror.FromLock
	if e.IsRaised || !namesOnlyObjects {
		e.Message = "the message is not stored, because it can quote a row with read_replicas = 0"
	}
	return decodeError(e)
}

// keepUnredactedError keeps err for as long as a waiter may be cut off.
func (r *Registry) keepUnredactedError(id int64, err error) {
	encoded := encodeError(err)
	r.unredactedErrors.Store(id, encoded)
	time.AfterFunc(outageTimeout, func() { r.unredactedErrors.CompareAndDelete(id, encoded) })
}

// findUnredactedError returns nil if this node has none for the job id.
func (r *Registry) findUnredactedError(id int64) *jobspb.Error {
	value, _ := r.unredactedErrors.Load(id)
	found, _ := value.(*jobspb.Error)
	return found
}

func (r *Registry) serveUnredactedError(call transport.Request) {
	id, _ := binary.Varint(call.Payload)
	reply, _ := proto.Marshal(r.findUnredactedError(id)) // Without a valid reply, the caller uses the stored form.
	call.Reply(reply)
}

// fetchUnredactedError returns the cause of the rollback of record, or its stored form if that is all that is left.
func (r *Registry) fetchUnredactedError(ctx context.Context, record *jobspb.Record) error {
	unredacted := r.findUnredactedError(record.Id)
	if node := clusterid.NodeID(record.ErrorNode); node != 0 && node != r.node {
		ctx, cancel := context.WithTimeout(ctx, rollbackTimeout)
		defer cancel()
		request := binary.AppendVarint(nil, record.Id)
		reply, err := r.config.Router.Transport.Call(ctx, node, transport.Foreground, protocol.MethodGetJobError, request)
		if unredacted = new(jobspb.Error); err != nil || proto.Unmarshal(reply, unredacted) != nil {
			unredacted = nil
		}
	}
	if unredacted.GetCode() != record.Error.GetCode() {
		return decodeError(record.Error)
	}
	return decodeError(unredacted)
}
