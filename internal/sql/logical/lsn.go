// Package logical serves change feeds as PostgreSQL's logical replication. docs/change-feeds.md describes it for users.
//
// A replication slot is a feed.Feed. A session holds it (slot.go), and a Decoder turns its stream into the messages of an
// output plugin (decoder.go): all changes at one timestamp are one transaction. Send runs the protocol of
// START_REPLICATION (sender.go).
package logical

import (
	"fmt"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/sql/types"
)

// LSN is a position in the order of commits. Each timestamp has lsnsPerTimestamp of them: its commit has the first, and
// ends at the second. So a client that confirms one past the end of a transaction, as some do, skips no other.
type LSN uint64

const (
	lsnsPerTimestamp = 4
	// lsnEpoch, in 1988, keeps an LSN below 2^63 until 2061, for clients that store it as a signed integer.
	lsnEpoch hlc.Timestamp = 1 << 59
)

func getCommitLSN(timestamp hlc.Timestamp) LSN { return LSN(timestamp-lsnEpoch) * lsnsPerTimestamp }

// GetEndLSN returns the position after the commits through timestamp.
func GetEndLSN(timestamp hlc.Timestamp) LSN { return getCommitLSN(timestamp) + 1 }

// GetResolved returns the highest timestamp whose commit precedes l.
func (l LSN) GetResolved() hlc.Timestamp {
	return lsnEpoch + hlc.Timestamp((max(l, 1)-1)/lsnsPerTimestamp)
}

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

// ToValue returns l as a pg_lsn, or NULL if it is zero.
func (l LSN) ToValue() types.Value {
	if l == 0 {
		return types.Null
	}
	return types.NewLSN(uint64(l))
}

// GetTransactionID returns a number for the commit at timestamp. It repeats, and is none of PostgreSQL's special ones.
func GetTransactionID(timestamp hlc.Timestamp) uint32 { return max(uint32(timestamp), 3) }

var postgresEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// encodeTime returns the microseconds since postgresEpoch.
func encodeTime(instant time.Time) uint64 { return uint64(instant.Sub(postgresEpoch).Microseconds()) }
