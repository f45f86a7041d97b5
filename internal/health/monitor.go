package health

import (
	"context"
	"fmt"
	"sync"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/jobs"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement"
	"regionsql/internal/topology"
)

const sampleInterval = 500 * time.Millisecond

// Config is what a Monitor needs from its node.
type Config struct {
	Placement  *placement.Controller
	Jobs       *jobs.Registry
	Feeds      *feed.Service
	IsDraining func() bool
	// CheckSchemaReadable makes the read that every statement starts with.
	CheckSchemaReadable func(context.Context) error
	// GetCertificateExpiry returns the end of the node certificate's validity. It is nil on an insecure node.
	GetCertificateExpiry func() time.Time
	// StartTask runs a function in the background, and keeps the node open meanwhile.
	StartTask func(func(context.Context))
}

// Monitor diagnoses one node, and answers the monitors of the others.
type Monitor struct {
	Config
	mutex sync.Mutex
	// faults is nil before the first sample.
	faults map[faultKey]faultStart
}

// NewMonitor returns the monitor of a node whose replicas have been opened.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{Config: config}
	m.diagnoseGroups()
	config.Placement.Host.Transport.Handle(protocol.MethodDiagnose, m.serveDiagnosis)
	return m
}

// Run tracks how long the faults of groups last, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for ctxtime.WaitForTick(ctx, sampleInterval) == nil {
		m.diagnoseGroups()
	}
}

// DiagnoseNode returns the problems that this node knows of without asking another.
func (m *Monitor) DiagnoseNode(ctx context.Context) Problems {
	view := m.Placement.Registry.Get()
	problems := m.diagnoseMachine(ctx, view)
	problems = append(problems, m.diagnoseLinks(view)...)
	problems = append(problems, m.diagnoseFrontiers(view)...)
	problems = append(problems, m.diagnoseFeeds(view)...)
	return append(problems, m.diagnoseGroups()...)
}

func (m *Monitor) diagnoseMachine(ctx context.Context, view *topology.Topology) (problems Problems) {
	host := m.Placement.Host
	addProblem := func(kind Kind, predicate string) {
		problems = append(problems, Problem{
			Kind: kind, Nodes: []clusterid.NodeID{host.Node}, Message: formatNodes(view, host.Node) + " " + predicate,
			BlocksReadiness: kind != NetworkSlow && kind != DiskFull && kind != ClockUnsynchronized,
		})
	}
	if m.IsDraining() || view.Nodes[host.Node].IsLeaving() {
		addProblem(Draining, "is draining")
	}
	if m.GetCertificateExpiry != nil {
		if expiry := m.GetCertificateExpiry(); time.Now().After(expiry) {
			addProblem(CertificateExpired, "has a certificate that expired at "+expiry.UTC().Format(time.RFC3339))
		}
	}
	if err := host.Clock.Check(); err != nil {
		addProblem(ClockUntrusted, "refuses SQL: "+err.Error())
	} else if err := m.CheckSchemaReadable(ctx); err != nil {
		addProblem(SchemaUnreadable, "cannot read the current schema: "+err.Error())
	}
	if host.Clock.LacksErrorBound() {
		addProblem(ClockUnsynchronized, "has no time daemon that bounds the error of its clock")
	}
	replicationHealth := m.Placement.Replication.GetHealth()
	if replicationHealth.IsDiskStalled {
		addProblem(DiskStalled, "has a stalled disk")
	}
	if replicationHealth.IsNetworkSlow {
		addProblem(NetworkSlow, "has a much slower network than its neighbours")
	}
	freeBytes, totalBytes := m.Placement.MeasureDisk()
	reservedBytes := placement.GetReservedBytes(totalBytes)
	if freeBytes < reservedBytes {
		addProblem(DiskFull, fmt.Sprintf("has %d MiB of disk free, less than its reserve of %d MiB",
			freeBytes>>20, reservedBytes>>20))
	}
	return problems
}

// diagnoseLinks returns no problem that blocks readiness: a link matters only through the groups that need it.
func (m *Monitor) diagnoseLinks(view *topology.Topology) (problems Problems) {
	host := m.Placement.Host
	for _, peer := range host.Transport.GetStats() {
		node := view.Nodes[peer.Node]
		switch {
		case node == nil || node.State == topology.Decommissioned:
		case !peer.Reachable:
			problems = append(problems, newUnreachableProblem(view, peer.Node))
		case peer.Relay != 0:
			problems = append(problems, newLinkProblem(view, host.Node, peer.Node))
		}
	}
	return problems
}

func newUnreachableProblem(view *topology.Topology, nodes ...clusterid.NodeID) Problem {
	return Problem{Kind: NodeUnreachable, Nodes: nodes, Message: "no answer from " + formatNodes(view, nodes...)}
}

func newLinkProblem(view *topology.Topology, ends ...clusterid.NodeID) Problem {
	return Problem{Kind: LinkDown, Nodes: ends, Message: "the link between " + formatNodes(view, ends...) + " is down"}
}
