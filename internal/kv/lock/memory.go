package lock

// These estimate the memory of a lock beside its keys, and of an element of a keySet.
const holdBytes, spanLockBytes, keyHashBytes = 400, 250, 20

// CountBytes estimates the memory of all granted locks.
func (t *Table) CountBytes() int { return t.byteCount }

// CountBytes estimates the memory of the owner's granted locks.
func (o *Owner) CountBytes() int { return o.byteCount }

func (t *Table) addBytes(owner *Owner, byteCount int) {
	owner.byteCount += byteCount
	t.byteCount += byteCount
}
