package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
	"regionsql/internal/transport"
)

// A replica whose source has trimmed the entries that it needs pulls a snapshot from that source. Each
// side holds at most snapshotWindow chunks in memory.
const (
	// snapshotWindow is 16 MiB, which allows 70 MB/s over a round trip of 240 ms. catch_up.go sets the rate.
	snapshotWindow     = 64
	maxExportCount     = 4
	maxImportCount     = 2 // the global group does not wait for a slot
	snapshotTimeout    = 30 * time.Second
	snapshotRetryDelay = 250 * time.Millisecond
	// maxChunkReplyBytes fits a chunk of small rows. A larger chunk takes several replies.
	maxChunkReplyBytes = 272 << 10
	// A request for cancellingChunkNumber ends its transfer.
	cancellingChunkNumber = math.MaxUint64
)

// snapshotTransfers is guarded by Manager.mu.
type snapshotTransfers struct {
	exports     map[uint64]chan chunkRequest
	importCount int
}

// snapshotFetch is a replica's state while no subscription has its next entry.
type snapshotFetch struct {
	// isFetching also covers a standby's search for the entries among the witnesses.
	isFetching       bool
	failedFetchCount int
	nextFetchAt      time.Duration
	// refusedAtIndex is the end of the entry cache when Standby.AcceptsSnapshot last refused one, or zero.
	refusedAtIndex uint64
}

// chunkRequest asks for one chunk of a transfer. Chunk 0 starts the transfer; the others may arrive
// out of order, by less than snapshotWindow.
type chunkRequest struct {
	transfer uint64
	group    clusterid.GroupID
	number   uint64

	call transport.Request
}

func (r *chunkRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.transfer)
	codec.Uint(c, &r.group)
	codec.Uint(c, &r.number)
}

type chunkReply struct {
	failure        string
	index          uint64
	flushedThrough hlc.Timestamp
	isEnd          bool
	data           []byte
	// isPartial is set if the next reply continues data.
	isPartial bool
}

func (r *chunkReply) Code(c *codec.Codec) {
	codec.String(c, &r.failure)
	codec.Uint(c, &r.index)
	codec.Int(c, &r.flushedThrough)
	codec.Bool(c, &r.isEnd)
	codec.Bool(c, &r.isPartial)
	codec.Bytes(c, &r.data)
}

func (r *chunkRequest) refuse(err error) {
	r.call.Reply(codec.Append(nil, &chunkReply{failure: err.Error()}))
}

var (
	errTransferEnded = errors.New("the transfer has ended")
	errAboveFrontier = errors.New("the snapshot has rows above the export frontier")
)

func (m *Manager) handleChunkRequest(call transport.Request) {
	request := chunkRequest{call: call}
	err := codec.Decode(call.Payload, &request)
	if err == nil {
		err = m.queueChunkRequest(request)
	}
	if err != nil {
		request.refuse(err)
	}
}

func (m *Manager) queueChunkRequest(request chunkRequest) error {
	if !m.lockIfRunning() {
		return ErrStopped
	}
	defer m.mu.Unlock()
	exports := m.snapshots.exports
	if request.number == 0 && exports[request.transfer] == nil {
		g := m.groups[request.group]
		if g == nil {
			return fmt.Errorf("no replica of group %d", request.group)
		}
		if !g.mayShipTo(request.call.From) {
			return fmt.Errorf("the rows of group %d must stay in their region", g.id)
		}
		if len(exports) >= maxExportCount {
			return fmt.Errorf("%d snapshots are already being sent", len(exports))
		}
		requests := make(chan chunkRequest, snapshotWindow+1) // The last slot is for a cancellation.
		exports[request.transfer] = requests
		g.startTask(func() { g.runExport(request.transfer, requests) })
	}
	select {
	case exports[request.transfer] <- request:
		return nil
	default:
		return errTransferEnded
	}
}

// runExport serves one transfer, then refuses the requests that are left.
func (g *Group) runExport(transfer uint64, requests chan chunkRequest) {
	waiting := map[uint64]chunkRequest{}
	err := g.serveChunks(requests, waiting)
	g.manager.lock()
	delete(g.manager.snapshots.exports, transfer)
	g.manager.mu.Unlock()
	close(requests)
	for request := range requests {
		request.refuse(err)
	}
	for _, request := range waiting {
		request.refuse(err)
	}
}

func (g *Group) serveChunks(requests <-chan chunkRequest, waiting map[uint64]chunkRequest) error {
	export, err := g.store.Export()
	if err != nil {
		return err
	}
	defer export.Close()
	var unsent []byte
	for number := uint64(0); len(waiting) <= snapshotWindow; {
		request, ok := waiting[number]
		if !ok {
			select {
			case request = <-requests:
				waiting[request.number] = request
				if request.number != cancellingChunkNumber {
					continue
				}
			case <-time.After(snapshotTimeout):
			case <-g.ctx.Done():
			}
			break
		}
		if len(unsent) == 0 {
			if unsent, err = export.Next(); err != nil && err != io.EOF {
				return err
			}
		}
		data := unsent[:min(len(unsent), maxChunkReplyBytes)]
		unsent = unsent[len(data):]
		if err := g.awaitCatchUpCredit(request.call.From, len(data)); err != nil {
			return err
		}
		delete(waiting, number)
		request.call.Reply(codec.Append(nil, &chunkReply{
			index: export.Index, flushedThrough: export.FlushedThrough,
			isEnd: err == io.EOF, data: data, isPartial: len(unsent) > 0,
		}))
		number++
		if err == io.EOF {
			break
		}
	}
	return errTransferEnded
}

func (g *Group) startSnapshotFetch(source clusterid.NodeID) {
	m := g.manager
	if g.isFetching || m.now < g.nextFetchAt || m.snapshots.importCount >= maxImportCount && !g.isGlobal() {
		return
	}
	// Every other retry asks a random neighbour, so that many new nodes do not queue at two relays.
	if g.failedFetchCount%2 == 1 && len(g.subscriber.LocalRelays) > 0 {
		source = g.subscriber.LocalRelays[rand.IntN(len(g.subscriber.LocalRelays))]
	}
	g.isFetching = true
	m.snapshots.importCount++
	g.startTask(func() {
		install, err := g.fetchSnapshot(source)
		m.lock()
		m.snapshots.importCount--
		if err == nil {
			g.logger.Info("received a snapshot", "source", source, "index", install.index)
			g.failedFetchCount = 0
			g.queueInstall(install)
		} else if !g.isStopped {
			g.logger.Warn("snapshot transfer failed", "source", source, "error", err)
			g.failedFetchCount++
			g.isFetching, g.nextFetchAt = false, m.now+snapshotRetryDelay
			if errors.Is(err, errRebuildRequired) {
				g.startRebuild()
			} else if errors.Is(err, errAboveFrontier) {
				g.refusedAtIndex = g.entryCache.GetLastIndex()
			} else if errors.Is(err, errSnapshotTooLarge) {
				g.nextFetchAt = m.now + snapshotRetryDelay<<min(g.failedFetchCount, maxDiskRetryDoublings)
			}
		}
		m.mu.Unlock()
	})
}

func (g *Group) fetchSnapshot(source clusterid.NodeID) (*installation, error) {
	destination, err := g.store.NewImport()
	if err != nil {
		return nil, err
	}
	index, err := g.copyChunks(source, destination)
	if err == nil && index == 0 {
		err = errors.New("the source has no data yet")
	}
	if err != nil {
		destination.Abort()
		return nil, err
	}
	return &installation{index, destination.Commit, destination.Abort}, nil
}

type chunkResult struct {
	payload []byte
	err     error
}

// copyChunks doubles its window with each round trip, so a small snapshot costs few requests.
func (g *Group) copyChunks(source clusterid.NodeID, destination *storage.Import) (index uint64, err error) {
	request := chunkRequest{transfer: rand.Uint64(), group: g.id}
	defer func() {
		if err != nil {
			request.number = cancellingChunkNumber
			g.manager.config.Transport.Start(source, transport.Bulk, protocol.MethodReadChunk,
				codec.Append(nil, &request), func([]byte, error) {})
		}
	}()
	var inFlight []chan chunkResult
	var chunk []byte
	for window := 1; ; window = min(window+1, snapshotWindow) {
		for ; len(inFlight) < window; request.number++ {
			result := make(chan chunkResult, 1)
			inFlight = append(inFlight, result)
			g.manager.config.Transport.Start(source, transport.Bulk, protocol.MethodReadChunk,
				codec.Append(nil, &request),
				func(payload []byte, err error) { result <- chunkResult{payload, err} })
		}
		reply, err := awaitChunk(g.ctx, inFlight[0])
		if err != nil || reply.isEnd {
			return reply.index, err
		}
		if g.standby != nil && !g.standby.AcceptsSnapshot(reply.flushedThrough) {
			return 0, errAboveFrontier
		}
		chunk, inFlight = append(chunk, reply.data...), inFlight[1:]
		if reply.isPartial {
			continue
		}
		if err := g.checkImportSpace(len(chunk)); err != nil {
			return 0, err
		}
		if err := destination.Write(chunk); err != nil {
			return 0, err
		}
		chunk = chunk[:0]
	}
}

func awaitChunk(ctx context.Context, results <-chan chunkResult) (reply chunkReply, err error) {
	select {
	case result := <-results:
		err = result.err
		if err == nil {
			err = codec.Decode(result.payload, &reply)
		}
		if err == nil && reply.failure != "" {
			err = errors.New(reply.failure)
		}
	case <-time.After(snapshotTimeout):
		err = fmt.Errorf("no chunk arrived within %v", snapshotTimeout)
	case <-ctx.Done():
		err = ErrStopped
	}
	return reply, err
}
