package table

import (
	"cmp"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/sql/schema"
)

// A node that finds a sequence exhausted takes over values that other nodes have reserved and not used. Each of
// those gives up one value before it replies, so a lost reply leaves only a gap.

// transferRequest asks for a value with the key of previous, of its generation or a later one.
type transferRequest struct {
	previous Draw
	// hasDrawn means that the value must follow previous.Value.
	hasDrawn bool
}

// Code implements codec.Message.
func (r *transferRequest) Code(c *codec.Codec) {
	r.previous.Code(c)
	codec.Bool(c, &r.hasDrawn)
}

// compareValues orders a and b in the direction of the sequence.
func (k cacheKey) compareValues(a, b int64) int {
	return cmp.Compare(a, b) * cmp.Compare(k.increment, 0)
}

// newTransferRequest returns the request for a value of sequence that follows those that c has handed out.
func (c *sequenceCache) newTransferRequest(sequence *schema.Sequence, generation int64) *transferRequest {
	previous := Draw{Value: c.lastDraw.Value, key: getCacheKey(sequence), generation: generation}
	return &transferRequest{previous, c.lastDraw.key.increment == sequence.Increment && c.lastDraw.generation >= generation}
}

// requestTransfers returns, in order, a block for each value that another node gives up.
func (s *Sequences) requestTransfers(request *transferRequest) (blocks []block) {
	for _, reply := range s.CallPeers(s.ctx, codec.Append(nil, request)) {
		if draw := new(Draw); len(reply) > 0 && codec.Decode(reply, draw) == nil {
			blocks = append(blocks, block{draw.Value, 1, draw.generation, draw.Run, draw.key, unconfirmed})
		}
	}
	slices.SortFunc(blocks, func(a, b block) int { return a.key.compareValues(a.next, b.next) })
	return blocks
}

// ServeTransfer returns the reply to a request of another node's CallPeers, which is empty if s has no such value.
func (s *Sequences) ServeTransfer(payload []byte) []byte {
	var request transferRequest
	if codec.Decode(payload, &request) != nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := request.previous.key
	cache := s.caches[key.stateID]
	if cache == nil {
		return nil
	}
	sequence := &schema.Sequence{StateID: key.stateID, Increment: key.increment, Minimum: key.minimum, Maximum: key.maximum}
	for i, b := range cache.blocks {
		b.narrowBounds(sequence)
		follows := !request.hasDrawn || key.compareValues(b.next, request.previous.Value) > 0
		if follows && b.isUsable(key, request.previous.generation) {
			cache.blocks[i].next += key.increment
			cache.blocks[i].count--
			return codec.Append(nil, &Draw{b.next, b.run, key, b.generation})
		}
	}
	return nil
}
