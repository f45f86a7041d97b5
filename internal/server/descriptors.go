package server

import (
	"cmp"
	"math"
	"syscall"

	"regionsql/internal/pgwire"
)

const (
	// maxReservedDescriptors is the most that is kept for the store, the log and other nodes. A node
	// exits if it cannot open a file, so clients must not be able to take these.
	maxReservedDescriptors = 6144
	maxHTTPConnections     = 1024
)

// descriptorBudget divides among clients the file descriptors that are not reserved.
type descriptorBudget struct{ sessions, handshakes, httpConnections int }

// computeDescriptorBudget uses the limit on open files, which the Go runtime has raised to its hard limit.
func (c *Config) computeDescriptorBudget() descriptorBudget {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	total := int(min(limit.Cur, math.MaxInt32))
	available := total - min(total/2, maxReservedDescriptors)
	budget := descriptorBudget{
		handshakes:      min(available/8+1, pgwire.DefaultMaxHandshakes),
		httpConnections: min(available/16+1, maxHTTPConnections),
	}
	budget.sessions = min(max(available-budget.handshakes-budget.httpConnections, 1), c.getRequestedConnections())
	return budget
}

func (c *Config) getRequestedConnections() int {
	return cmp.Or(c.MaxConnections, pgwire.DefaultMaxConnections)
}
