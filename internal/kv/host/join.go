package host

import (
	"regionsql/internal/base/invariant"
	"regionsql/internal/kv/protocol"
)

// A scan of a secondary index is usually followed by a read of the rows that its entries name. The node that
// answers the scan makes that read at once, which saves the gateway a round trip (journal/design/index-join.md).
// If it fails, the scan is answered alone, and the gateway sends the read itself.

const (
	// maxJoinedKeys bounds the time for which a join delays its connection.
	maxJoinedKeys = 64
	// maxJoinedBytes keeps a join from making a response too large.
	maxJoinedBytes = 32 << 10
)

// joinCall is the protocol.Responder of the read that follows a scan.
type joinCall struct {
	scan         *remoteCall
	scanResponse *protocol.Response
	request      protocol.ReadRequest
	// key is a buffer.
	key []byte
}

// maybeStartJoin reports whether it has taken over the sending of response.
func (c *remoteCall) maybeStartJoin(response *protocol.Response) bool {
	scan, isRead := c.request.(*protocol.ReadRequest)
	if !isRead || len(scan.Join.KeyRecipe) == 0 || scan.TakesLocks() {
		return false
	}
	// A scan that has waited is answered from the apply loop, which must not read storage.
	if response.Status != protocol.OK || response.LagWait > 0 {
		return false
	}
	join := &c.join
	keys := join.deriveKeys(c.host, scan, response.Pages)
	if len(keys) == 0 {
		return false
	}
	join.scan, join.scanResponse = c, response
	join.request = *scan
	join.request.Keys, join.request.Cursors, join.request.Columns = keys, nil, scan.Join.Columns
	join.request.Timestamp, join.request.ObservedTimestamp = response.Timestamp, response.LeaderTime
	c.host.serve(&join.request, join)
	return true
}

// deriveKeys returns a key for each pair of pages, or nil.
func (j *joinCall) deriveKeys(h *Host, scan *protocol.ReadRequest, pages []protocol.Page) [][]byte {
	var err error
	defer invariant.RecoverPanic(h.Logger, "a join", &err)
	keys := j.request.Keys[:0]
	for _, page := range pages {
		for _, pair := range page.Pairs {
			j.key, err = h.DeriveKey(j.key[:0], scan.Join.KeyRecipe, pair)
			if err != nil || len(keys) == maxJoinedKeys {
				return nil
			}
			keys = append(keys, scan.Memory.Bytes.Clone(j.key))
		}
	}
	return keys
}

// Respond implements protocol.Responder.
func (j *joinCall) Respond(joined *protocol.Response) {
	response := j.scanResponse
	response.LagWait = joined.LagWait
	isServed := joined.Status == protocol.OK && joined.Timestamp == response.Timestamp
	if isServed && joined.CountBytes() <= maxJoinedBytes {
		response.Joined = protocol.JoinedRows{
			Keys: j.request.Keys, Rows: joined.Rows,
			LastChange: joined.LastChange, SkippedPrepare: joined.SkippedPrepare,
		}
	}
	j.scan.sendAndRelease(response)
}
