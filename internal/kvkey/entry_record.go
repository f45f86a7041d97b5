package kvkey

import "encoding/binary"

// An entry record lists the entries that a schema change has built for one row (S32). It lies in the row's group, and
// under the complement of the identifier of a new index. Only cluster version 6 has entry records.

// AppendEntryRecordPrefix appends the index prefix of the entry record of rowKey, which may itself be an index prefix.
func AppendEntryRecordPrefix(buffer, rowKey []byte, newIndex uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, rowKey[:KeyspacePrefixLength]...), ^newIndex)
}

// AppendEntryRecordKey appends the key of the entry record of rowKey. No column starts with its last byte, so it differs
// from every key in the deletion log of newIndex.
func AppendEntryRecordKey(buffer, rowKey []byte, newIndex uint32) []byte {
	return append(append(AppendEntryRecordPrefix(buffer, rowKey, newIndex), rowKey[IndexPrefixLength:]...), 0)
}
