package logical

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/sql/schema"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// Config is what a Node needs.
type Config struct {
	Feeds       *feed.Service
	Catalogs    *schema.Cache
	ReadCatalog func(context.Context, kv.StatementOptions) (*schema.Catalog, error)
}

// Node has the holds of slots and the exported snapshots of one node's sessions, and tells other nodes of them. It is
// safe for concurrent use.
type Node struct {
	Config
	// silentHolders belongs to DropOrphanedSlots.
	silentHolders map[HoldID]bool

	mutex     sync.Mutex
	holds     map[HoldID]*Hold
	snapshots map[string]ExportedSnapshot
}

// NewNode registers the transport handlers.
func NewNode(config Config) *Node {
	n := &Node{Config: config, holds: map[HoldID]*Hold{}, snapshots: map[string]ExportedSnapshot{}}
	n.handle(protocol.MethodListSlotHolds, func([]byte) any { return n.listLocalHolds() })
	n.handle(protocol.MethodFindSnapshot, func(name []byte) any {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.snapshots[string(name)]
	})
	return n
}

func (n *Node) handle(method transport.Method, getReply func(payload []byte) any) {
	n.Feeds.Host.Transport.Handle(method, func(request transport.Request) {
		reply, _ := json.Marshal(getReply(request.Payload)) // The replies have only strings, numbers and times.
		request.Reply(reply)
	})
}

// callNode reports whether node has answered.
func (n *Node) callNode(ctx context.Context, node clusterid.NodeID, method transport.Method, payload []byte, reply any) bool {
	host := n.Feeds.Host
	callee := host.GetTopology().Nodes[node]
	return callee != nil && json.Unmarshal(host.PollNodes(ctx, []*topology.Node{callee}, method, payload)[node], reply) == nil
}

// HoldID identifies a Hold in the cluster.
type HoldID struct {
	Node   clusterid.NodeID
	Number int64
}

// ClientInfo describes the session of a Hold.
type ClientInfo struct {
	ProcessID                int32
	User                     schema.OID
	ApplicationName, Address string
	Port                     int
	StartTime                time.Time
}

// HoldStatus is what pg_stat_replication shows.
type HoldStatus struct {
	ID   HoldID
	Slot string
	ClientInfo
	IsStreaming bool
	// Sent is the position of the sender, and the other three are those of the client's last reply.
	Sent, Written, Flushed, Applied LSN
	ReplyTime                       time.Time
}

func (n *Node) newHold(slot string, client ClientInfo) *Hold {
	id := HoldID{n.Feeds.Host.Node, schema.NewRandomID()}
	hold := &Hold{node: n, status: HoldStatus{ID: id, Slot: slot, ClientInfo: client}}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.holds[id] = hold
	return hold
}

func (n *Node) removeHold(hold *Hold) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.holds, hold.status.ID)
}

// updateStatus returns the result of update.
func (h *Hold) updateStatus(update func(*HoldStatus)) HoldStatus {
	h.node.mutex.Lock()
	defer h.node.mutex.Unlock()
	update(&h.status)
	return h.status
}

func (n *Node) listLocalHolds() (statuses []HoldStatus) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, hold := range n.holds {
		statuses = append(statuses, hold.status)
	}
	return statuses
}

// findHold returns nil if the hold has ended, or if its node does not answer.
func (n *Node) findHold(ctx context.Context, id HoldID) (status *HoldStatus, hasAnswered bool) {
	var statuses []HoldStatus
	hasAnswered = n.callNode(ctx, id.Node, protocol.MethodListSlotHolds, nil, &statuses)
	if index := slices.IndexFunc(statuses, func(s HoldStatus) bool { return s.ID == id }); index >= 0 {
		return &statuses[index], true
	}
	return nil, hasAnswered
}

// CollectHolds returns the holds of slots that have not ended, as far as their nodes answer.
func (n *Node) CollectHolds(ctx context.Context, slots []*Slot) map[HoldID]HoldStatus {
	host, nodes, holds := n.Feeds.Host, map[*topology.Node]bool{}, map[HoldID]HoldStatus{}
	for _, slot := range slots {
		if node := host.GetTopology().Nodes[slot.Holder.Node]; node != nil {
			nodes[node] = true
		}
	}
	for _, reply := range host.PollNodes(ctx, slices.Collect(maps.Keys(nodes)), protocol.MethodListSlotHolds, nil) {
		var statuses []HoldStatus
		if json.Unmarshal(reply, &statuses) == nil {
			for _, status := range statuses {
				holds[status.ID] = status
			}
		}
	}
	return holds
}

// ExportedSnapshot is a pinned snapshot that other sessions of a database may read.
type ExportedSnapshot struct {
	Timestamp hlc.Timestamp
	Database  schema.OID
}

// snapshotNameFormat has a node and a random number.
const snapshotNameFormat = "%08X-%016X-1"

// ExportSnapshot returns the name under which FindSnapshot finds snapshot, until the call of withdraw.
func (n *Node) ExportSnapshot(snapshot ExportedSnapshot) (name string, withdraw func()) {
	name = fmt.Sprintf(snapshotNameFormat, n.Feeds.Host.Node, rand.Uint64())
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.snapshots[name] = snapshot
	return name, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.snapshots, name)
	}
}

// FindSnapshot returns the snapshot that any node has exported as name.
func (n *Node) FindSnapshot(ctx context.Context, name string) (snapshot ExportedSnapshot, err error) {
	var node clusterid.NodeID
	var number uint64
	if _, err := fmt.Sscanf(name, snapshotNameFormat, &node, &number); err == nil && n.Feeds.Host.GetTopology().Nodes[node] != nil &&
		!n.callNode(ctx, node, protocol.MethodFindSnapshot, []byte(name), &snapshot) {
		return snapshot, pgerror.New(pgerror.RegionUnavailable, `node %d, which has exported the snapshot "%s", does not answer`,
			node, name)
	}
	if snapshot.Timestamp == 0 {
		return snapshot, pgerror.New(pgerrcode.InvalidParameterValue, `invalid snapshot identifier: "%s"`, name)
	}
	return snapshot, nil
}

// pinTimeout bounds the wait for a global commit.
const pinTimeout = 10 * time.Second

// WaitForPin waits until the global log shows that a transaction of this node reads snapshot.
func (n *Node) WaitForPin(ctx context.Context, snapshot ExportedSnapshot) error {
	isLogged, err := n.Feeds.Host.WaitForPin(ctx, snapshot.Timestamp, pinTimeout)
	if err == nil && !isLogged {
		return pgerror.New(pgerror.RegionUnavailable, "the global group has not pinned the snapshot within %v", pinTimeout)
	}
	return err
}

// WaitUntilSettled waits until every clock has passed timestamp.
func (n *Node) WaitUntilSettled(ctx context.Context, timestamp hlc.Timestamp) error {
	clock := n.Feeds.Host.Clock
	return clock.WaitUntil(ctx, timestamp.Add(protocol.GetCommitWait(clock.MaxOffset())))
}
