package placement

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

const (
	weighKeysTimeout = 5 * time.Second
	// minSampleCount keeps a few requests from dividing a group.
	minSampleCount = 32
	// maxSizedPartCount is the number of parts into which a group is cut to weigh it by size.
	maxSizedPartCount = 512
)

// keysRequest asks a group's leader for weightedKeys, by load or by size.
type keysRequest struct {
	group    clusterid.GroupID
	isByLoad bool
}

// weightedKey is a possible start of a range, with the weight of what lies before the next one.
type weightedKey struct {
	routingKey []byte
	weight     int64
}

// weightedKeys are sorted and distinct.
type weightedKeys []weightedKey

func encodeKeys(keys weightedKeys) []byte {
	return codec.MarshalProtobuf(&placementpb.WeightedKeys{Keys: codec.ConvertSlice(keys, func(key weightedKey) *placementpb.WeightedKeys_Key {
		return &placementpb.WeightedKeys_Key{RoutingKey: key.routingKey, Weight: key.weight}
	})})
}

func decodeKeys(data []byte) (weightedKeys, error) {
	var message placementpb.WeightedKeys
	err := proto.Unmarshal(data, &message)
	return codec.ConvertSlice(message.Keys, func(key *placementpb.WeightedKeys_Key) weightedKey {
		return weightedKey{key.RoutingKey, key.Weight}
	}), err
}

func (k weightedKeys) sumWeights() (sum int64) {
	for _, key := range k {
		sum += key.weight
	}
	return sum
}

// getSpan returns the span from the key at index to the next key or the end of its directory entry.
func (k weightedKeys) getSpan(view *topology.Topology, index int) kvkey.Span {
	span := kvkey.Span{Start: k[index].routingKey, End: view.FindEntry(k[index].routingKey).Span.End}
	if index+1 < len(k) && span.Contains(k[index+1].routingKey) {
		span.End = k[index+1].routingKey
	}
	return span
}

// cutSpan divides span into pieces of about maxWeight. The last piece comes first, since a load in key order
// writes there.
func (k weightedKeys) cutSpan(span kvkey.Span, maxWeight int64) (pieces []kvkey.Span) {
	var weight int64
	for _, key := range slices.Backward(k) {
		if !span.Contains(key.routingKey) || bytes.Equal(key.routingKey, span.Start) {
			continue
		}
		if weight += key.weight; weight >= maxWeight {
			pieces, span.End, weight = append(pieces, kvkey.Span{Start: key.routingKey, End: span.End}), key.routingKey, 0
		}
	}
	return append(pieces, span)
}

// requestKeys asks the leader of a stable group, and returns the keys that view assigns to the group.
func (c *Controller) requestKeys(
	ctx context.Context, view *topology.Topology, request keysRequest,
) (keys weightedKeys, err error) {
	ctx, cancel := context.WithTimeout(ctx, weighKeysTimeout)
	defer cancel()
	message := &placementpb.KeysRequest{Group: uint32(request.group), IsByLoad: request.isByLoad}
	reply, err := c.Host.Transport.Call(ctx, view.Groups[request.group].Voters[0], transport.Bulk,
		protocol.MethodWeighKeys, codec.MarshalProtobuf(message))
	if err == nil {
		keys, err = decodeKeys(reply)
	}
	return slices.DeleteFunc(keys, func(key weightedKey) bool {
		entry := view.FindEntry(key.routingKey)
		return entry == nil || entry.Group != request.group
	}), err
}

func (c *Controller) enqueueKeysCall(call transport.Request) {
	select {
	case c.keysCalls <- call:
	default:
		call.Reply(encodeKeys(nil))
	}
}

func (c *Controller) serveKeysCalls(ctx context.Context) {
	for {
		select {
		case call := <-c.keysCalls:
			keys, err := c.weighKeys(ctx, call.Payload)
			if err != nil {
				c.Host.Logger.Warn("no keys could be chosen to divide a group", "error", err)
			}
			call.Reply(encodeKeys(keys))
		case <-ctx.Done():
			return
		}
	}
}

// weighKeys offers split keys that separate no colocated rows.
func (c *Controller) weighKeys(ctx context.Context, payload []byte) (weightedKeys, error) {
	var request placementpb.KeysRequest
	if err := proto.Unmarshal(payload, &request); err != nil {
		return nil, err
	}
	weigh := c.weighBySize
	if request.IsByLoad {
		weigh = c.weighByLoad
	}
	keys, err := weigh(clusterid.GroupID(request.Group))
	for i := 0; i < len(keys) && err == nil; i++ {
		keys[i].routingKey, err = c.AlignSplitKey(ctx, keys[i].routingKey)
	}
	if err != nil {
		return nil, err
	}
	keys = slices.DeleteFunc(keys, func(key weightedKey) bool { return key.routingKey == nil })
	slices.SortFunc(keys, func(a, b weightedKey) int { return bytes.Compare(a.routingKey, b.routingKey) })
	var distinct weightedKeys
	for _, key := range keys {
		if last := len(distinct) - 1; last >= 0 && bytes.Equal(distinct[last].routingKey, key.routingKey) {
			distinct[last].weight += key.weight
		} else {
			distinct = append(distinct, key)
		}
	}
	return distinct, nil
}

// weighByLoad offers each recently requested key.
func (c *Controller) weighByLoad(group clusterid.GroupID) (keys weightedKeys, _ error) {
	if samples := c.Host.ListSampledKeys(group); len(samples) >= minSampleCount {
		for _, sample := range samples {
			keys = append(keys, weightedKey{sample, 1})
		}
	}
	return keys, nil
}

func (c *Controller) weighBySize(group clusterid.GroupID) (keys weightedKeys, err error) {
	// Only flushed rows have a size.
	if err := c.Host.Engine.Flush(); err != nil {
		return nil, err
	}
	s, err := c.startSurvey(group)
	if err != nil {
		return nil, err
	}
	parts, err := s.cutIntoParts(maxSizedPartCount)
	for _, part := range parts {
		keys = append(keys, weightedKey{part.Span.Start, int64(part.diskBytes)})
	}
	return keys, err
}

// addDivisionMove turns planned into a move, if keys and the disks allow one.
func (p *planner) addDivisionMove(planned division, keys weightedKeys) {
	// The group's reported size includes the deleted rows of earlier moves; the weights do not.
	if !planned.request.isByLoad && uint64(keys.sumWeights()) <= p.MaxGroupBytes {
		return
	}
	span := chooseSuffix(p.view, planned.percent, keys)
	if source, _ := p.findMoveSource(span); source != nil {
		if target := p.findOrAddTarget(source, planned.leader); target != nil {
			p.addMove(span, target, planned.reason)
		}
	}
}

// chooseSuffix returns the end part of a directory entry whose share of the keys' weight is closest
// to percent, unless moving nothing comes as close.
func chooseSuffix(view *topology.Topology, percent int, keys weightedKeys) (best kvkey.Span) {
	goal := keys.sumWeights() * int64(percent) / 100
	// A move that corrects less than a quarter of the imbalance is not worth a directory entry.
	bestError := goal * 3 / 4
	var entry *topology.DirectoryEntry
	var suffix int64
	for _, key := range slices.Backward(keys) {
		if containing := view.FindEntry(key.routingKey); containing != entry {
			entry, suffix = containing, 0
		}
		suffix += key.weight
		if difference := max(suffix-goal, goal-suffix); difference < bestError {
			best, bestError = kvkey.Span{Start: key.routingKey, End: entry.Span.End}, difference
		}
	}
	return best
}
