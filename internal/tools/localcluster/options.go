package localcluster

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"time"

	"regionsql/internal/base/memory"
	"regionsql/internal/placement"
)

const (
	maxNodeCount = 500
	zoneCount    = 3

	defaultMinPort, defaultMaxPort = 10000, 32000
	minUnprivilegedPort            = 1024
	// minPortCount is what the largest cluster needs.
	minPortCount    = 3 * maxNodeCount
	maxPortAttempts = 1000

	minProcessorsPerNode = 2
	// cacheMemoryDivisor is the part of the machine's memory that the caches of all nodes share.
	cacheMemoryDivisor           = 8
	minCacheBytes, maxCacheBytes = 16 << 20, 1 << 30
)

// Options configure Start. Those marked "creation" are ignored for an existing cluster.
type Options struct {
	Directory string
	// Binary is the regionsql executable. It defaults to the running one.
	Binary string

	Topology                 Topology      // creation
	NodesPerRegion           int           // creation
	MaxClockOffset           time.Duration // creation
	ClockSkew                time.Duration // creation; each node gets a fixed offset within plus or minus this
	PacketLossPercent        float64       // creation; between regions
	Seed                     uint64        // creation; of skews and packet loss
	NodeArguments            []string      // creation; extra flags of `regionsql start`
	UsesTLS                  bool          // creation; between nodes and for clients
	placement.ExportSettings               // creation

	// ProcessorsPerNode and CacheBytesPerNode default to a share of the machine.
	ProcessorsPerNode int
	CacheBytesPerNode int64
	// TieToParent makes Linux kill the nodes when the calling process ends, however it ends.
	TieToParent bool
	// ReportProgress, if set, receives a line for each step.
	ReportProgress func(message string)
}

// NewDefaultOptions returns the defaults of `regionsql sim start`.
func NewDefaultOptions(directory string) Options {
	return Options{Directory: directory, Topology: NewDefaultTopology(), NodesPerRegion: 3,
		MaxClockOffset: 50 * time.Millisecond, ClockSkew: 20 * time.Millisecond, PacketLossPercent: 0.1, Seed: 1}
}

func (o *Options) validate() error {
	switch {
	case o.Directory == "":
		return errors.New("--dir must not be empty")
	case o.NodesPerRegion < 1 || o.NodesPerRegion > maxNodeCount/max(len(o.Topology.Regions), 1):
		return fmt.Errorf("--nodes-per-region must be at least 1, with at most %d nodes in all", maxNodeCount)
	case o.MaxClockOffset <= 0:
		return errors.New("--max-clock-offset must be positive")
	case o.ClockSkew < 0 || o.ClockSkew > o.MaxClockOffset/2:
		return fmt.Errorf("--clock-skew %v must be from 0 to half of --max-clock-offset %v, since two nodes may be skewed in opposite directions",
			o.ClockSkew, o.MaxClockOffset)
	case o.ToleratedLosses != nil && 2**o.ToleratedLosses >= len(o.Topology.Regions):
		return fmt.Errorf("--tolerated-losses %d needs at least %d regions", *o.ToleratedLosses, 2**o.ToleratedLosses+1)
	case o.ProcessorsPerNode < 0:
		return errors.New("--processors-per-node must not be negative")
	}
	return errors.Join(checkLossPercent(o.PacketLossPercent), o.Topology.validate())
}

func checkLossPercent(percent float64) error {
	if !(percent >= 0 && percent <= 100) {
		return fmt.Errorf("packet loss %v must be from 0 to 100 percent", percent)
	}
	return nil
}

func (o *Options) report(format string, arguments ...any) {
	if o.ReportProgress != nil {
		o.ReportProgress(fmt.Sprintf(format, arguments...))
	}
}

func newState(options *Options) *state {
	s := &state{Version: stateVersion, Topology: options.Topology.normalize(), MaxClockOffset: options.MaxClockOffset,
		PacketLossPercent: options.PacketLossPercent, Seed: options.Seed, NodeArguments: options.NodeArguments,
		Password: cryptorand.Text(), ExportSettings: options.ExportSettings}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	for _, region := range s.Topology.Regions {
		for i := range options.NodesPerRegion {
			s.Nodes = append(s.Nodes, &nodeState{ID: len(s.Nodes) + 1, Region: region, Zone: GetZoneName(i),
				Skew: DrawSkew(random, options.ClockSkew), Blocked: make(map[int]bool)})
		}
	}
	return s
}

// GetZoneName returns the zone of a region's node at index.
func GetZoneName(index int) string { return string(rune('a' + index%zoneCount)) }

// DrawSkew returns a uniformly distributed offset from -limit to limit.
func DrawSkew(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(2*limit+1))) - limit
}

// assignResources divides the machine among the nodes. A Go process that believes it has every
// core wastes CPU on idle threads that look for work.
func (s *state) assignResources(options *Options) {
	nodeCount := len(s.Nodes)
	if s.ProcessorsPerNode = options.ProcessorsPerNode; s.ProcessorsPerNode == 0 {
		s.ProcessorsPerNode = max(minProcessorsPerNode, (runtime.GOMAXPROCS(0)+nodeCount-1)/nodeCount)
	}
	if s.CacheBytesPerNode = options.CacheBytesPerNode; s.CacheBytesPerNode == 0 {
		s.CacheBytesPerNode = min(max(memory.GetTotalBytes()/cacheMemoryDivisor/int64(nodeCount), minCacheBytes), maxCacheBytes)
	}
}

// readEphemeralPortRange assumes all ports from defaultMaxPort on a system that does not report them.
func readEphemeralPortRange() (first, last int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Sscan fails on empty text.
	if _, err := fmt.Sscan(string(text), &first, &last); err != nil {
		return defaultMaxPort, math.MaxUint16
	}
	return first, last
}

// choosePortRange returns ports from minPort up to but excluding maxPort. They avoid the kernel's
// ephemeral range if possible, so that no outgoing connection takes the port of a node that is down.
func choosePortRange(firstEphemeral, lastEphemeral int) (minPort, maxPort int) {
	switch {
	case firstEphemeral-defaultMinPort >= minPortCount:
		return defaultMinPort, min(firstEphemeral, defaultMaxPort)
	case math.MaxUint16-lastEphemeral >= minPortCount:
		return lastEphemeral + 1, math.MaxUint16 + 1
	case firstEphemeral-minUnprivilegedPort >= minPortCount:
		return minUnprivilegedPort, firstEphemeral
	}
	return defaultMinPort, defaultMaxPort
}

// assignPorts gives node free ports, keeping those that it had if they are still free. A cluster's
// ports are consecutive, which makes it unlikely that another cluster takes one whose node is down.
func (s *state) assignPorts(node *nodeState) error {
	minPort, maxPort := choosePortRange(readEphemeralPortRange())
	for _, address := range []*string{&node.Address, &node.SQLAddress, &node.HTTPAddress} {
		for attempt := 0; *address == "" || !isAddressFree(*address); attempt++ {
			if attempt == maxPortAttempts {
				return fmt.Errorf("no free loopback port between %d and %d", minPort, maxPort)
			}
			s.portOffset = (cmp.Or(s.portOffset, rand.IntN(maxPort-minPort)) + 1) % (maxPort - minPort)
			if candidate := fmt.Sprintf("127.0.0.1:%d", minPort+s.portOffset); !s.usesAddress(candidate) {
				*address = candidate
			}
		}
	}
	return nil
}

func (s *state) usesAddress(address string) bool {
	for _, node := range s.Nodes {
		if address == node.Address || address == node.SQLAddress || address == node.HTTPAddress {
			return true
		}
	}
	return false
}

func isAddressFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}

// GetSafeSkew returns a limit on skew that keeps any two clocks clearly within maxClockOffset.
func GetSafeSkew(maxClockOffset time.Duration) time.Duration { return maxClockOffset * 2 / 5 }
