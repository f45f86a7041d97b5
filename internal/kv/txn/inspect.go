package txn

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// maxReportedLocks bounds the locks of one lockReport. Waiters come first, then the oldest holders.
const maxReportedLocks = 10_000

// lockReport holds the locks of the groups that a node leads, and the transactions that it runs.
type lockReport struct {
	locks      []kv.Lock
	processIDs map[protocol.TxnID]int32
}

func (r *lockReport) Code(c *codec.Codec) {
	codec.Messages(c, &r.locks)
	codec.Map(c, &r.processIDs, codec.Nested, codec.Int)
}

func formatTxnID(id protocol.TxnID) string { return fmt.Sprintf("%d/%d", id.Gateway, id.Start) }

// ListLocks implements kv.LockLister.
func (g *Gateway) ListLocks(ctx context.Context) (locks []kv.Lock) {
	processIDs := map[string]int32{}
	for _, reply := range g.host.PollNodes(ctx, g.host.GetTopology().ListNodes(), protocol.MethodListLocks, nil) {
		if report := new(lockReport); codec.Decode(reply, report) == nil {
			locks = append(locks, report.locks...)
			for id, processID := range report.processIDs {
				processIDs[formatTxnID(id)] = processID
			}
		}
	}
	for i := range locks {
		locks[i].ProcessID = processIDs[locks[i].Transaction]
	}
	return locks
}

func (g *Gateway) serveListLocks(request transport.Request) {
	descriptions := g.host.ListLocks()
	slices.SortFunc(descriptions, func(a, b lock.Description) int {
		return cmp.Or(cmp.Compare(b.WaitingSince, a.WaitingSince), a.Txn.Compare(b.Txn))
	})
	report := lockReport{processIDs: g.registry.listProcessIDs()}
	for _, description := range descriptions[:min(len(descriptions), maxReportedLocks)] {
		mode := description.Mode
		reported := kv.Lock{
			Span: description.Span, IsExclusive: mode.IsExclusive, IsEscrow: !mode.IsExclusive && mode.Changed != 0,
			Transaction: formatTxnID(description.Txn), WaitStart: description.WaitingSince,
		}
		report.locks = append(report.locks, reported)
	}
	request.Reply(codec.Append(nil, &report))
}
