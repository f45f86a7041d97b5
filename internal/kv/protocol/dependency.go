package protocol

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/transport"
)

// DependencyRequest reports the commit of a Parallel attempt whose deltas assign columns, and waits until
// the earlier assignments of those columns have released their locks (S17). The response Blocked asks for
// the request again once Response.Timestamp is settled.
type DependencyRequest struct {
	Group           clusterid.GroupID
	Txn             TxnID
	Attempt         AttemptNumber
	CommitTimestamp hlc.Timestamp
	// ReleasesLocks is set if the transaction waits in no other group. The response OK then stands for a Finish.
	ReleasesLocks bool
}

// Route implements Request.
func (r *DependencyRequest) Route() (clusterid.GroupID, transport.Method) {
	return r.Group, MethodDependency
}

// Code implements codec.Message.
func (r *DependencyRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	r.Txn.Code(c)
	codec.Uint(c, &r.Attempt)
	codec.Int(c, &r.CommitTimestamp)
	codec.Bool(c, &r.ReleasesLocks)
}

// HasAssignments reports whether one of the prepare's deltas assigns a column.
func (r *PrepareRequest) HasAssignments() bool {
	for i := range r.Writes {
		if r.Writes[i].Kind == Add && r.Writes[i].Value.HasAssignments() {
			return true
		}
	}
	return false
}
