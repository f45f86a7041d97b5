// Package shipping copies a group's committed entries and closed timestamps between nodes, outside Raft.
//
// A Publisher sends the EntryCache of a replica to each Subscriber that asks for it. A subscription is soft state: the
// publisher keeps a cursor while the subscriber renews it, and either side may restart without telling the other.
//
//   - Only committed entries are shipped, so a subscriber may take them from any source, and from several at once.
//   - A closed timestamp travels with its index, and takes effect only once the receiver has that entry.
//   - An entry batch names the index that it follows. After a lost one the subscriber rewinds the cursor.
//
// For example, a subscriber at index 7 sends ActionRewind, and the publisher ships (7, 9] and (9, 12]. If the first is
// lost, the second reveals the gap and the subscriber rewinds to 7 again. If the entry cache has meanwhile dropped entry 8,
// the answer has IsTrimmed, and the subscriber's owner must find the entries, or a snapshot, elsewhere.
//
// The package starts no goroutine, takes no lock and reads no clock. Its caller serializes all calls.
package shipping

import (
	"time"

	"regionsql/internal/clusterid"
)

const (
	// RenewalInterval is how often the caller must have Subscriber.Maintain renew the subscriptions.
	RenewalInterval     = 500 * time.Millisecond
	subscriptionTimeout = 3 * time.Second
	// StallTimeout, plus a round trip, is how long a source may report no progress: three idle close intervals.
	StallTimeout = 300 * time.Millisecond
	// WitnessInterval is the shortest time between two paced entry batches that a witness must sync.
	WitnessInterval = 20 * time.Millisecond

	// maxUnshippedSize is the bytes of entries that do not wait for the end of a subscriber's interval. A longer interval
	// therefore adds no large messages, which the transport compresses and sends on other connections.
	maxUnshippedSize = 32 << 10
	// MaxBatchSize bounds the bytes of the entries of one message, unless there is only one.
	MaxBatchSize = 1 << 20
	// maxUnacknowledgedSize bounds the bytes in flight to one subscriber.
	maxUnacknowledgedSize = 8 << 20
)

// Host is the node that runs publishers and subscribers.
type Host interface {
	// GetTime returns the monotonic time of the current event.
	GetTime() time.Duration
	// GetNextTick returns the node's first tick of interval that is later than after.
	GetNextTick(after, interval time.Duration) time.Duration
	IsInLocalRegion(clusterid.NodeID) bool
	SendEntryBatch(to clusterid.NodeID, group clusterid.GroupID, outgoing EntryBatch)
	SendSubscription(to clusterid.NodeID, group clusterid.GroupID, request Subscription)

	// These are methods of transport.Transport.
	IsReachable(clusterid.NodeID) bool
	RoundTrip(clusterid.NodeID) time.Duration
	ProbeQueueDelay(node clusterid.NodeID, report func(delay time.Duration))
}
