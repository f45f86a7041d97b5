//go:build !race

package shop

import (
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/workloadtest"
)

// gatewayPackages and otherPackages attribute an allocation by the innermost frame that is in either list.
var (
	gatewayPackages = []string{"pgwire", "sql", "kv/txn", "kv/router"}
	otherPackages   = []string{"kv/", "storage", "transport", "replication", "placement", "tools"}
)

func isInPackages(function string, packages []string) bool {
	for _, name := range packages {
		if strings.HasPrefix(function, "regionsql/internal/"+name) {
			return true
		}
	}
	return false
}

func isGatewayStack(stack []uintptr) bool {
	frames := runtime.CallersFrames(stack)
	for {
		frame, hasMore := frames.Next()
		switch {
		case isInPackages(frame.Function, gatewayPackages):
			return true
		case isInPackages(frame.Function, otherPackages) || !hasMore:
			return false
		}
	}
}

// countGatewayBytes returns what the gateways have allocated while the memory profile recorded everything.
func countGatewayBytes() (byteCount int64) {
	runtime.GC()
	recordCount, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	recordCount, _ = runtime.MemProfile(records, true)
	for _, record := range records[:recordCount] {
		if isGatewayStack(record.Stack()) {
			byteCount += record.AllocBytes
		}
	}
	return byteCount
}

// The test is not parallel, because the memory profile covers the process. The race detector empties pools.
func TestGatewayAllocatesLittlePerCheckout(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Each processor would first have to fill its own pools.
	for name, maxByteCount := range map[string]int64{"standard": 4500, "warehouse": 8000} {
		synctest.Test(t, func(t *testing.T) {
			const rate, measuredSeconds = 100, 2
			cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}})
			s := &testShop{T: t, cluster: cluster, target: workloadtest.DescribeCluster(cluster), logDirectory: t.TempDir()}
			s.loadDesign(name)
			var byteCount int64
			measure := func(func(string)) error {
				defer func(previous int) { runtime.MemProfileRate = previous }(runtime.MemProfileRate)
				// A collection just before that of countGatewayBytes would empty the pools.
				defer debug.SetGCPercent(debug.SetGCPercent(-1))
				time.Sleep(2 * time.Second)
				before := countGatewayBytes()
				runtime.MemProfileRate = 1
				time.Sleep(measuredSeconds * time.Second)
				byteCount = (countGatewayBytes() - before) / (rate * measuredSeconds)
				return nil
			}
			s.requireCorrectRun(Config{
				Rate: rate, Duration: 6 * time.Second, SharedConnectionCount: 12, InjectFaults: measure,
			})
			t.Logf("the %s shop allocates %d bytes per checkout and its queries", name, byteCount)
			if byteCount > maxByteCount || byteCount == 0 {
				t.Errorf("expected from 1 to %d bytes", maxByteCount)
			}
		})
	}
}
