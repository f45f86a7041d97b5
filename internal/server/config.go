package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/certs"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/placement"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// Defaults of Config.
const (
	DefaultRegion         = "local"
	DefaultZone           = "a"
	DefaultMaxClockOffset = 50 * time.Millisecond
)

// Config describes one node. DataDirectory and the three listen addresses are required.
type Config struct {
	DataDirectory string
	Region, Zone  string
	// ListenAddress accepts other nodes, which dial AdvertiseAddress (by default the same).
	ListenAddress, AdvertiseAddress string
	SQLAddress, HTTPAddress         string
	// JoinAddresses lists nodes of the cluster. It may include this one.
	JoinAddresses []string
	// SingleNode makes an uninitialized node a cluster of its own, whose root role has RootPassword.
	SingleNode   bool
	RootPassword string
	// Certificates is nil for an insecure node.
	Certificates *certs.Node

	CacheBytes      int64
	LogSegmentBytes int64
	MaxConnections  int
	Version         string
	Placement       placement.Policy
	// ClusterVersions defaults to clusterversion.Supported.
	ClusterVersions clusterversion.Range
	// StandbyMemoryBytes and MemoryLimitBytes are those of host.Config.
	StandbyMemoryBytes int
	MemoryLimitBytes   int64
	// TransactionMemoryBytes is txn.Config.MemoryBudgetBytes.
	TransactionMemoryBytes int
	// LogMarker comes from OpenLogMarker. Without one, every start counts as a reboot.
	LogMarker *replication.LogMarker
	// WitnessMarker comes from OpenWitnessMarker. Without one, every start counts as a reboot.
	WitnessMarker *replication.WitnessMarker
	// ClockMarker, unless nil, comes from OpenClockMarker. ReadUptime is its time base, by default the wall clock.
	ClockMarker *hlc.ClockMarker
	ReadUptime  func() time.Duration
	// ReadKernelClockError, unless nil, is the function of that name.
	ReadKernelClockError func() hlc.KernelError

	Clock *hlc.Clock
	// DetectsSuspensions is that of transport.Config.
	DetectsSuspensions bool
	// Scheduler runs the connections on event loops. Without one, each is a goroutine.
	Scheduler *eventloop.Scheduler
	// MeasureBusyTime, unless nil, is for admission control. A meter has one caller, so it is not that of Placement.
	MeasureBusyTime func() time.Duration
	// Network carries traffic between nodes, ClientNetwork SQL and HTTP. Both default to TCP.
	Network, ClientNetwork transport.Network
	FS                     vfs.FS
	Logger                 *slog.Logger
}

func (c *Config) applyDefaults() {
	c.Region, c.Zone = cmp.Or(c.Region, DefaultRegion), cmp.Or(c.Zone, DefaultZone)
	c.ClusterVersions = cmp.Or(c.ClusterVersions, clusterversion.Supported)
	c.Clock = cmp.Or(c.Clock, hlc.NewClock(DefaultMaxClockOffset))
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.LogMarker = cmp.Or(c.LogMarker, new(replication.LogMarker))
	c.WitnessMarker = cmp.Or(c.WitnessMarker, new(replication.WitnessMarker))
	if c.ReadUptime == nil {
		c.ReadUptime = func() time.Duration { return time.Since(time.Unix(1, 0)) } // A boot time of zero means none.
	}
	if c.Network == nil {
		c.Network = transport.TCP{Scheduler: c.Scheduler}
	}
	if c.ClientNetwork == nil {
		c.ClientNetwork = transport.TCP{}
	}
	if c.FS == nil {
		c.FS = vfs.Default
	}
}

func (c *Config) validate() error {
	if c.DataDirectory == "" {
		return errors.New("the data directory is required")
	}
	if c.SingleNode && len(c.JoinAddresses) > 0 {
		return errors.New("a single node cannot have join addresses")
	}
	for _, name := range []string{c.Region, c.Zone} {
		if err := topology.ValidateLocalityName(name); err != nil {
			return err
		}
	}
	for _, address := range append([]string{cmp.Or(c.AdvertiseAddress, c.ListenAddress)}, c.JoinAddresses...) {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return err
		}
		if host == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("other nodes cannot dial %q: advertise and join addresses must name a host", address)
		}
	}
	return nil
}

func (c *Config) getPath(name string) string { return c.FS.PathJoin(c.DataDirectory, name) }
