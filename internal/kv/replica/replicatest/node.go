package replicatest

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/latch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// MaxOffset is the clock bound of NewNode.
const MaxOffset = 50 * time.Millisecond

// Horizon is a replica.Horizon that a test sets.
type Horizon struct{ Timestamp hlc.Timestamp }

// Get implements replica.Horizon.
func (h *Horizon) Get() hlc.Timestamp { return h.Timestamp }

// Node stands in for the host of one machine, which a single goroutine runs.
type Node struct {
	Config                replica.Config
	Store                 *storage.GroupStore
	Closed, GlobalDecided Horizon
}

// NewNode returns a node with an empty store in memory for group.
func NewNode(t testing.TB, group *topology.Group) *Node {
	engine, err := storage.Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { engine.Close() })
	// The test is always inside a step.
	mutex := new(latch.Latch)
	mutex.Lock()
	node := &Node{Store: engine.Group(group.ID)}
	node.Config = replica.Config{
		Group:         group,
		Logger:        slog.Default(),
		Versions:      mvcc.NewTable(node.Store, mutex),
		RunUnlocked:   func(work func()) { work() },
		MaxOffset:     MaxOffset,
		Closed:        &node.Closed,
		GlobalDecided: &node.GlobalDecided,
		ReportWait:    func(responder protocol.Responder, _ protocol.WaitKind) protocol.Responder { return responder },
	}
	return node
}

// Replicate takes the next entry of leader at now, and applies it there and on followers.
func Replicate(t testing.TB, now hlc.Timestamp, leader *replica.State, followers ...*replica.State) {
	t.Helper()
	data, _ := leader.TakeEntry(WithLease(now))
	for _, state := range append(followers, leader) {
		entry, err := state.DecodeEntry(data)
		if err != nil {
			t.Fatal(err)
		}
		state.ApplyEntry(entry, state.AppliedIndex+1, now)
	}
}

// WithLease returns the time of a step on a leader whose lease is valid.
func WithLease(now hlc.Timestamp) replica.Instant {
	return replica.Instant{Timestamp: now, HasLease: true}
}

// ExpectReplies takes the effects of state, and checks the statuses of its replies.
func ExpectReplies(t testing.TB, state *replica.State, expected ...protocol.Status) {
	t.Helper()
	replies, _ := state.TakeEffects(nil)
	var statuses []protocol.Status
	for _, reply := range replies {
		statuses = append(statuses, reply.Response.Status)
	}
	if !slices.Equal(statuses, expected) {
		t.Errorf("got replies with statuses %v, expected %v", statuses, expected)
	}
}

// ExpectViolation checks that step fails an assertion whose description contains expected.
func ExpectViolation(t testing.TB, expected string, step func()) {
	t.Helper()
	if description := invariant.CaptureViolation(step); !strings.Contains(description, expected) {
		t.Errorf("got the violation %q, expected one with %q", description, expected)
	}
}

// Responder names the caller of a request. A machine never calls it: its replies are effects.
var Responder protocol.Responder = protocol.ResponseChannel(nil)
