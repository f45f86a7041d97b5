package kvkey

// AppendDeletionLogKey appends the key under which a writer records that it has removed or replaced the entry at key,
// in an index that is being built (S32). key may also be the index prefix. The log has the complement of the index's
// identifier, and shares its ranges.
func AppendDeletionLogKey(buffer, key []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, key...)
	for i := start + KeyspacePrefixLength; i < start+IndexPrefixLength; i++ {
		buffer[i] = ^buffer[i]
	}
	return buffer
}
