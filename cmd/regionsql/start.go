package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/memory"
	"regionsql/internal/hlc"
	"regionsql/internal/placement"
	"regionsql/internal/server"
	"regionsql/internal/storage"
	"regionsql/internal/tools/localcluster"
)

const (
	maxDefaultCacheBytes   = 1 << 30
	largestMaxClockOffset  = time.Second
	smallestMaxClockOffset = time.Millisecond
)

type startOptions struct {
	config         server.Config
	security       securityFlags
	maxClockOffset time.Duration
	logLevel       slog.Level
	logsJSON       bool
	simDirectory   string
	simNode        int
	diskCheck      string
	// disablesEventLoop gives each connection a goroutine, so that a statement which blocks unexpectedly never
	// delays another. It is off because that costs CPU and tail latency under load. Turn it on in a sandbox that
	// emulates epoll or timerfd poorly. journal/design/event-loop.md has the comparison.
	disablesEventLoop bool
}

func newStartCommand() *cobra.Command {
	cacheBytes := min(max(memory.GetTotalBytes()/4, storage.MinCacheBytes), maxDefaultCacheBytes)
	options := startOptions{config: server.Config{CacheBytes: cacheBytes}}
	command := &cobra.Command{
		Use:   "start",
		Short: "Run one node",
		Long: "Run one node until SIGTERM or Ctrl-C, which drains it first.\n\n" +
			"A node with an empty data directory joins the cluster of its --join addresses, or waits for\n" +
			"`regionsql init`. With --single-node it forms a cluster by itself, and takes the password of\n" +
			"the role root from " + rootPasswordVariable + ".",
		Example: "  regionsql start --single-node --insecure",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.config.SingleNode && !command.Flags().Changed("listen") {
				options.config.ListenAddress = "127.0.0.1:0"
			}
			return options.runNode(command.Context())
		},
	}
	options.addFlags(command)
	return command
}

func (o *startOptions) addFlags(command *cobra.Command) {
	flags, config := command.Flags(), &o.config
	flags.StringVar(&config.DataDirectory, "data-dir", "regionsql-data", "directory of the node's data")
	flags.StringVar(&config.Region, "region", server.DefaultRegion, "region of the node")
	flags.StringVar(&config.Zone, "zone", server.DefaultZone, "failure domain of the node within its region")
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:7400", "address at which to accept other nodes")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "address that other nodes dial (default: --listen)")
	flags.StringVar(&config.SQLAddress, "sql-listen", "127.0.0.1:5432", "address at which to accept PostgreSQL clients")
	flags.StringVar(&config.HTTPAddress,
		"http-listen", "127.0.0.1:7480", "address of the status page, and of the health and metrics endpoints")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "advertised addresses of some nodes of the cluster")
	flags.BoolVar(&config.SingleNode, "single-node", false, "form a cluster of one node, without init")
	flags.DurationVar(&o.maxClockOffset, "max-clock-offset", server.DefaultMaxClockOffset,
		"bound on the difference between any two nodes' clocks; the same on every node")
	flags.BoolVar(&config.DetectsSuspensions, "detect-suspensions", false,
		"let a neighbour confirm the clock of each fresh read; for machines that can be paused with all their clocks")
	flags.Var((*byteSize)(&config.CacheBytes),
		"cache-size", "memory for cached data; a quarter of a dedicated machine's is suitable")
	flags.IntVar(&config.MaxConnections, "max-connections", 0, "limit on client connections (0: the built-in limit)")
	flags.DurationVar(&config.Placement.DeadNodeTimeout, "dead-node-timeout", placement.DefaultDeadNodeTimeout,
		"silence after which a node's replicas are rebuilt on other nodes")
	flags.BoolVar(&config.Placement.DisableBalancing, "no-balancing", false,
		"do not move leaders, replicas or ranges by load or size")
	flags.StringVar(&o.diskCheck, "disk-check", "all", "")
	flags.Lookup("disk-check").Hidden = true // Command lines of 0.3.0 may have it.
	flags.BoolVar(&o.disablesEventLoop, "no-event-loop", false,
		"run each connection on a goroutine, which takes more CPU")
	flags.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.BoolVar(&o.logsJSON, "log-json", false, "write the log as JSON lines")
	flags.StringVar(&o.simDirectory, localcluster.DirectoryFlag, "", "")
	flags.IntVar(&o.simNode, localcluster.NodeFlag, 0, "")
	flags.Lookup(localcluster.DirectoryFlag).Hidden, flags.Lookup(localcluster.NodeFlag).Hidden = true, true
	o.security.addFlags(command)
	command.MarkFlagsMutuallyExclusive("single-node", "join")
}

func (o *startOptions) buildConfig() (config server.Config, err error) {
	config = o.config
	switch {
	case o.maxClockOffset < smallestMaxClockOffset || o.maxClockOffset > largestMaxClockOffset:
		return config, fmt.Errorf("--max-clock-offset must be from %v to %v",
			smallestMaxClockOffset, largestMaxClockOffset)
	case config.CacheBytes < storage.MinCacheBytes:
		return config, fmt.Errorf("--cache-size must be at least %v", new(byteSize(storage.MinCacheBytes)))
	case config.Placement.DeadNodeTimeout <= 0 || config.MaxConnections < 0:
		return config, errors.New("--dead-node-timeout must be positive, and --max-connections must not be negative")
	case config.Region == "" || config.Zone == "":
		// An unset variable would otherwise put all nodes in the default zone.
		return config, errors.New("--region and --zone must not be empty")
	case o.diskCheck != "all":
		return config, fmt.Errorf("--disk-check %s is not supported: remove the flag, and run "+
			"`regionsql region recover` if a group waits for a voter that is lost", o.diskCheck)
	}
	if config.Certificates, err = o.security.loadCertificates(); err != nil {
		return config, err
	}
	config.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: o.logLevel}))
	if o.logsJSON {
		config.Logger = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: o.logLevel}))
	}
	config.Clock, config.Version = hlc.NewClock(o.maxClockOffset), getVersion()
	config.RootPassword = os.Getenv(rootPasswordVariable)
	meter := placement.NewBusyMeter(processorCount, readProcessorTimes)
	config.Placement.MeasureBusyTime, config.Placement.MeasureContendedTime = meter.MeasureBusyTime, meter.MeasureContendedTime
	config.MeasureBusyTime = placement.NewBusyMeter(processorCount, readProcessorTimes).MeasureBusyTime
	if !o.disablesEventLoop {
		config.Scheduler, err = eventloop.NewScheduler(processorCount)
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return config, err
		}
	}
	if o.simDirectory != "" {
		agent, err := localcluster.StartAgent(o.simDirectory, o.simNode, config.Clock, config.Scheduler, config.Logger)
		if err != nil {
			return config, err
		}
		config.Network, config.FS = agent.Network, agent.FS
	}
	return config, nil
}

func (o *startOptions) runNode(ctx context.Context) error {
	config, err := o.buildConfig()
	if err != nil {
		return err
	}
	if err := restrictDataDirectory(config.DataDirectory); err != nil {
		return err
	}
	ignoreDisconnectionSignals()
	disableWakeUpPreemption()
	addLogProcessor()
	memory.SetDefaultLimit()
	memory.ConfigureMalloc()
	memory.ManageHeap(ctx, config.CacheBytes)
	config.ReadKernelClockError = server.ReadKernelClockError
	if config.LogMarker, err = server.OpenLogMarker(config.DataDirectory); err == nil {
		config.WitnessMarker, err = server.OpenWitnessMarker(config.DataDirectory)
	}
	if err == nil {
		config.ClockMarker, err = server.OpenClockMarker(config.DataDirectory)
		config.ReadUptime = server.ReadUptime
	}
	if err != nil {
		config.Logger.Warn("without shared memory, all other voters must confirm the disk after each crash", "error", err)
	}
	node, err := server.Start(config)
	if err != nil {
		return err
	}
	config.Logger.Info("listening", "version", config.Version, "address", node.Address(),
		"sql", node.SQLAddress(), "http", node.HTTPAddress(), "tls", config.Certificates != nil)
	err = waitForStop(ctx, node)
	// A decommissioned node exits with status 0, so that its service manager does not restart it.
	if errors.Is(err, server.ErrDecommissioned) {
		config.Logger.Info(err.Error())
		return nil
	}
	return err
}

// stoppableNode is the part of server.Server that waitForStop uses.
type stoppableNode interface {
	Done() <-chan struct{}
	Drain(context.Context)
	RecordStop()
	Close() error
	GetCloseTimeouts() <-chan error
}

// stopTimeout bounds a drain, the stop record and the close together.
const stopTimeout = server.DefaultDrainTimeout + 15*time.Second

var errStopTimeout = fmt.Errorf("the node did not stop within %v of the signal; its store may be stalled", stopTimeout)

// waitForStop returns the reason for which node has stopped, and stops it once ctx ends. On a failed or stalled store
// each step of that may block, so the close timeout and stopTimeout apply throughout.
func waitForStop(ctx context.Context, node stoppableNode) error {
	closeResult := make(chan error, 2)
	go func() {
		select {
		case <-node.Done():
		case <-ctx.Done():
			defer time.AfterFunc(stopTimeout, func() { closeResult <- errStopTimeout }).Stop()
			drainCtx, cancel := context.WithTimeout(context.Background(), server.DefaultDrainTimeout)
			defer cancel()
			node.Drain(drainCtx)
			node.RecordStop()
		}
		closeResult <- node.Close()
	}()
	select {
	case err := <-node.GetCloseTimeouts():
		return err
	case err := <-closeResult:
		return err
	}
}
