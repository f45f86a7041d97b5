package forward

import (
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// request is a single-statement transaction with the session state that it may depend on.
type request struct {
	text []byte
	// declaredTypes select the plan. values holds the output of types.AppendValue for its parameters.
	declaredTypes []types.Type
	values        []byte
	schemaVersion int64
	database      schema.OID
	// settings is the result of settings.State.Encode.
	settings      []byte
	gatewayRegion clusterid.RegionID
	pid           int32
	// escrow is kv.ForwardError.EncodedEscrow.
	escrow []byte
	// draws are the sequence values that the gateway's attempt took.
	draws []sqltxn.SequenceValue
	// unavailableTime is the part of unavailable_timeout that the statement has used, here and in the response.
	unavailableTime time.Duration
	// sentAtMicros is the gateway's wall clock.
	sentAtMicros int64
	// timeout is the rest of statement_timeout at sentAtMicros, and at most maxWriteDuration.
	timeout time.Duration
	// interruptedWait is that of the previous response.
	interruptedWait kv.InterruptedWait
	// part is nil for a whole statement.
	part *reportPart
}

// getDeadline returns when the statement must end, unless its commit has been sent by then.
func (r *request) getDeadline() time.Time {
	now := time.Now()
	return now.Add(r.timeout - max(now.Sub(time.UnixMicro(r.sentAtMicros)), 0))
}

// getUnavailableTime includes the request's transit, which a new connection or a brief partition prolongs.
// Like a round trip, that counts for at most half of timeout, which also bounds the effect of a clock offset.
func (r *request) getUnavailableTime(timeout time.Duration) kv.UnavailableTime {
	now := time.Now()
	transit := min(max(now.Sub(time.UnixMicro(r.sentAtMicros)), 0), timeout/2)
	return kv.UnavailableTime{Total: r.unavailableTime + transit, RoundTrips: transit, UpdatedAt: now}
}

func (r *request) Code(c *codec.Codec) {
	codec.Bytes(c, &r.text)
	codec.Slice(c, &r.declaredTypes, func(c *codec.Codec, t *types.Type) {
		codec.Uint(c, &t.OID)
		codec.Int(c, &t.Modifier)
	})
	codec.Bytes(c, &r.values)
	codec.Int(c, &r.schemaVersion)
	codec.Uint(c, &r.database)
	codec.Bytes(c, &r.settings)
	codec.Uint(c, &r.gatewayRegion)
	codec.Int(c, &r.pid)
	codec.Bytes(c, &r.escrow)
	codec.Messages(c, &r.draws)
	codec.Int(c, &r.unavailableTime)
	codec.Int(c, &r.sentAtMicros)
	codec.Int(c, &r.timeout)
	codeInterruptedWait(c, &r.interruptedWait)
	hasPart := r.part != nil
	if codec.Bool(c, &hasPart); hasPart {
		codec.Pointer(c, &r.part)
	}
}

func codeInterruptedWait(c *codec.Codec, wait *kv.InterruptedWait) {
	codec.Int(c, &wait.RequestNumber)
	codec.Int(c, &wait.StartedAt)
	codec.Int(c, &wait.Duration)
}

type response struct {
	// isDeclined stands for ErrDeclined. Otherwise failure has a code unless the statement committed.
	isDeclined bool
	failure    pgerror.Error
	rowCount   int64
	// rows holds each row as a marker byte and the output of types.AppendValue for its columns.
	rows            []byte
	sequenceValues  []sqltxn.SequenceValue
	unavailableTime time.Duration
	// missingValue, unless zero, is the reason for isDeclined.
	missingValue sqltxn.MissingValueError
	// interruptedWait, unless zero, is the lock wait in which a declined statement reached its timeout.
	interruptedWait kv.InterruptedWait
}

func (r *response) Code(c *codec.Codec) {
	codec.Bool(c, &r.isDeclined)
	if r.isDeclined {
		codec.Uint(c, &r.missingValue.Sequence)
		codec.Int(c, &r.missingValue.Index)
		codeInterruptedWait(c, &r.interruptedWait)
	}
	e := &r.failure
	codec.String(c, &e.Code)
	if e.Code != "" {
		for _, field := range []*string{
			&e.Message, &e.Detail, &e.Hint, &e.Where, &e.Schema, &e.Table, &e.Column, &e.Constraint, &e.DataType,
		} {
			codec.String(c, field)
		}
	}
	codec.Int(c, &r.rowCount)
	codec.Bytes(c, &r.rows)
	codec.Messages(c, &r.sequenceValues)
	codec.Int(c, &r.unavailableTime)
}
