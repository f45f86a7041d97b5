package logical_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWrite commits statements on one node that has a slot. Its processor time includes the client and the capture.
func BenchmarkWrite(b *testing.B) {
	for _, statement := range [][2]string{
		{"insert1", "INSERT INTO t VALUES ($1 + 100, 0, 'some text')"},
		{"insert100", "INSERT INTO t SELECT ($1 + 1) * 100 + i, 0, 'some text' FROM generate_series(0, 99) i"},
		{"update100", "UPDATE t SET note = $1::int::text WHERE id < 100"},
		{"escrow", "UPDATE t SET n = n + 1 WHERE id = $1 % 100"},
	} {
		for _, isPublished := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/published=%t", statement[0], isPublished), func(b *testing.B) {
				connection := servertest.ConnectOnLoopback(b, servertest.StartOnLoopback(b, server.Config{DataDirectory: b.TempDir(), SingleNode: true}))
				servertest.Execute(b, connection, "CREATE TABLE t (id int PRIMARY KEY, n int, note text); INSERT INTO t SELECT generate_series(0, 99), 0")
				if servertest.Execute(b, connection, createBinarySlot); isPublished {
					servertest.Execute(b, connection, "CREATE PUBLICATION p FOR TABLE t")
				}
				count, start := 0, getProcessorTime(b)
				for ; b.Loop(); count++ {
					servertest.Execute(b, connection, statement[1], count)
				}
				b.ReportMetric(float64(getProcessorTime(b)-start)/float64(count), "cpu-ns/op")
			})
		}
	}
}
