package global

import (
	"encoding/binary"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// Participants log copies of commit records, from which a recovery of the global group extends its log (S21).

// maxCopiedWriteBytes bounds protocol.GlobalWrites.Encoded, which every node keeps for protocol.RecordRetention.
const maxCopiedWriteBytes = 16 << 10

func isSystemWrite(write protocol.Write) bool {
	return binary.BigEndian.Uint32(write.Key[kv.KeyspacePrefixLength-4:]) < kv.FirstUserKeyspace
}

// copyWrites returns nil for a change of the schema or the topology, which a recovery treats as lost.
func (m *Machine) copyWrites(command *commitCommand) *protocol.GlobalWrites {
	if len(command.record.Participants) == 0 || slices.ContainsFunc(command.writes, isSystemWrite) {
		return nil
	}
	copied, byteCount := &protocol.GlobalWrites{PreviousWriteAt: m.lastWriteAt}, 0
	for _, write := range command.writes {
		if byteCount += len(write.Key) + len(write.Value); byteCount > maxCopiedWriteBytes || write.Kind == protocol.Bulk {
			return copied
		}
	}
	copied.Encoded = codec.Append(nil, (*WriteList)(&command.writes))
	return copied
}

// OmitUnrepeatableWrites changes records, which follow a log that has every global write through completeThrough.
// A write after a lost one may depend on that, so its record gets empty GlobalWrites.
func OmitUnrepeatableWrites(records []protocol.CommitRecord, completeThrough hlc.Timestamp) {
	for i, record := range records {
		switch writes := record.GlobalWrites; {
		case writes == nil:
		case len(writes.Encoded) > 0 && writes.PreviousWriteAt <= completeThrough:
			completeThrough = record.Timestamp
		default:
			records[i].GlobalWrites = &protocol.GlobalWrites{PreviousWriteAt: writes.PreviousWriteAt}
		}
	}
}

// EncodeRecords returns a log entry for each of records that can follow the applied entries, which may include those
// of an earlier call. It only reads.
func (m *Machine) EncodeRecords(records []protocol.CommitRecord) (entries [][]byte, _ error) {
	records = slices.DeleteFunc(slices.Clone(records), func(record protocol.CommitRecord) bool {
		return record.Timestamp <= m.GetLastTimestamp()
	})
	flushed, _ := m.Versions.DescribeRetention()
	OmitUnrepeatableWrites(records, max(m.closed, flushed, m.lastWriteAt))
	for _, record := range records {
		command := &commitCommand{record: &record}
		if writes := record.GlobalWrites; writes != nil && len(writes.Encoded) > 0 {
			if err := codec.Decode(writes.Encoded, (*WriteList)(&command.writes)); err != nil {
				return nil, err
			}
		}
		entries = append(entries, replica.EncodeCommand(nil, command))
	}
	return entries, nil
}
