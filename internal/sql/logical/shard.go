package logical

import (
	"context"
	"strings"

	"regionsql/internal/clusterversion"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// The voters select a shard by the hash of each stored key. If a rewrite changes the encoding of a table's keys, the
// sharded slots that exist by then keep the earlier one. Their decoders read all shards, and encode each key again.

// SetKeyEncodings prepares a new slot. If that is sharded, it must agree with the other sharded slots of its database.
func (n *Node) SetKeyEncodings(ctx context.Context, slot *Slot, catalog *schema.Catalog) error {
	if slot.Shard.Count <= 1 || !n.Feeds.Host.GetTopology().IsVersionActive(clusterversion.Version6) {
		return nil
	}
	others, err := n.ListSlots(ctx)
	for _, other := range others {
		if other.Database == slot.Database && other.Shard.Count == slot.Shard.Count {
			slot.SkippedKeyEncodings = other.SkippedKeyEncodings
			return nil
		}
	}
	slot.SkippedKeyEncodings = map[schema.OID]int{}
	for _, candidate := range catalog.ListTables(slot.Database) {
		if count := len(candidate.PreviousKeyEncodings); count > 0 {
			slot.SkippedKeyEncodings[candidate.OID] = count
		}
	}
	return err
}

// isInShard reports whether the slot has row, which r stores at key.
func (d *Decoder) isInShard(r *relation, key []byte, row []types.Value) bool {
	if !d.readsAllShards {
		return true
	} else if r.shardEncoding == nil {
		return d.slot.Shard.Contains(key)
	}
	key = key[:kvkey.IndexPrefixLength:kvkey.IndexPrefixLength]
	for _, previous := range r.shardEncoding.Columns {
		ordinal := r.table.GetOrdinal(previous.Column)
		value := convertKeyValue(row[ordinal], r.table.Columns[ordinal].Type, previous.Type)
		key = types.AppendKey(key, value, types.KeyOrder{Descending: previous.Descending})
	}
	return d.slot.Shard.Contains(key)
}

// convertKeyValue returns value in the type previous, or its text if previous has no such value. No setting affects it.
func convertKeyValue(value types.Value, current, previous types.Type) types.Value {
	if current.Definition == nil && table.HaveEqualKeys(current, previous) {
		return value
	}
	var env types.Env
	text := types.FormatText(&env, current, value)
	if value.Kind() == types.NumericKind && strings.Contains(text, ".") {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	if converted, err := types.ParseText(&env, previous.WithoutModifier(), text); err == nil {
		return converted
	}
	return types.NewString(text)
}
