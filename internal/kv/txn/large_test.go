package txn_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/transport"
)

func newLargeRow(value int64, byteCount int) kvrow.Row {
	return newRow(value).AppendBytes(otherColumn, make([]byte, byteCount))
}

// One response would exceed a frame, or several together the connection's queue.
func TestLargeReadDoesNotBreakTheConnection(t *testing.T) {
	for rowBytes, rowCount := range map[int]int{1 << 20: transport.MaxPayloadBytes >> 20, 32 << 10: 8192} {
		runCluster(t, nil, func(c *testCluster) {
			key, row := newKey(partitionA, "row"), newLargeRow(1, rowBytes)
			c.logs[groupA].setStalled(true, 2)
			writer := c.begin(1)
			c.expectCode(writer.Put(key, row, kvrow.AllColumns), "")
			writer.commit()

			c.nodes[1].gateway.SetForwardHandler(func(context.Context, kv.ForwardOrigin, []byte) kv.ForwardResult {
				time.Sleep(time.Second)
				return kv.ForwardResult{}
			})
			forwarded := startOperation(func() error {
				_, err := c.nodes[2].gateway.Forward(c.Context(), &kv.ForwardError{Key: key}, kv.StatementOptions{}, func() []byte { return nil })
				return err
			})
			time.Sleep(time.Millisecond)
			rows, reader := make([]kvrow.Row, rowCount), c.begin(2)
			defer reader.Rollback()
			c.expectCode(reader.Get(c.Context(), slices.Repeat([][]byte{key}, rowCount), kv.ReadOptions{Columns: kvrow.AllColumns}, rows), "")
			expectEqual(c, "index of the first wrong row", slices.IndexFunc(rows, func(actual kvrow.Row) bool { return !bytes.Equal(actual, row) }), -1)
			c.expectCode(<-forwarded, "")
		})
	}
}
