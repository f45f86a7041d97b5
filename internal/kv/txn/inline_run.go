package txn

import (
	"bytes"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// minInlineRunWrites is the size from which a run is cheaper than its writes.
const minInlineRunWrites = 64

// routeRun returns the group of key, and the end of its keys in the same index.
func (t *transaction) routeRun(key []byte) (group clusterid.GroupID, end []byte) {
	rest := kvkey.Span{Start: key, End: kvkey.PrefixSpan(key[:kvkey.IndexPrefixLength]).End}
	if group, end = t.gateway.router.RouteSpan(rest, false); end == nil {
		end = rest.End
	}
	return group, end
}

// buildInlineRuns returns the writes of a transaction with kv.TxnOptions.CommitsRuns.
func (t *transaction) buildInlineRuns() (writes []protocol.Write) {
	chunkCount := 0
	for rest := slices.Collect(t.writes.listFinal); len(rest) > 0; {
		group, end := t.routeRun(rest[0].Key)
		count := 0
		for count < len(rest) && rest[count].Kind == protocol.Replace && bytes.Compare(rest[count].Key, end) < 0 {
			count++
		}
		if count < minInlineRunWrites || group == clusterid.GlobalGroup {
			for _, written := range rest[:max(count, 1)] {
				writes = append(writes, written.Write)
			}
		} else {
			var builder protocol.RunBuilder
			for _, written := range rest[:count] {
				builder.Add(&written.Write)
			}
			writes = append(writes, builder.FinishInline(protocol.Run{Group: group, Txn: t.id, FirstChunkNumber: chunkCount}))
			chunkCount += len(builder.Chunks)
		}
		rest = rest[max(count, 1):]
	}
	return writes
}
