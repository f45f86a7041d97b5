package exec

import (
	"bytes"
	"hash/maphash"
	"slices"
)

// keyTable numbers distinct hash keys in order of first appearance, within the memory budget. Unlike
// a map it allocates nothing per key, holds no pointers, and grows without reading the keys.
type keyTable struct {
	// buckets is probed linearly and at most half full. Its length is a power of two.
	buckets []keyBucket
	// Key i is keyBytes[offsets[i]:offsets[i+1]].
	keyBytes []byte
	offsets  []int
	account  memoryAccount
}

// keyBucket is empty if number, which is the key's index plus one, is zero.
type keyBucket struct{ hash, number uint32 }

const minKeyBuckets = 16

var keySeed = maphash.MakeSeed()

func (t *keyTable) reset(s *State) {
	t.buckets, t.keyBytes, t.offsets = resizeSlice(t.buckets, minKeyBuckets), t.keyBytes[:0], append(t.offsets[:0], 0)
	clear(t.buckets)
	t.account.reset(s)
}

// findBucket returns the bucket of key, or the empty one where it belongs.
func (t *keyTable) findBucket(key []byte) (bucket *keyBucket, hash uint32) {
	hash = uint32(maphash.Bytes(keySeed, key))
	for position := int(hash); ; position++ {
		bucket = &t.buckets[position&(len(t.buckets)-1)]
		number := bucket.number
		if number == 0 || bucket.hash == hash && bytes.Equal(key, t.keyBytes[t.offsets[number-1]:t.offsets[number]]) {
			return bucket, hash
		}
	}
}

func (t *keyTable) find(key []byte) (index int, found bool) {
	bucket, _ := t.findBucket(key)
	return int(bucket.number) - 1, bucket.number != 0
}

func (t *keyTable) add(s *State, key []byte) (index int, isNew bool, err error) {
	bucket, hash := t.findBucket(key)
	if bucket.number != 0 {
		return int(bucket.number) - 1, false, nil
	}
	index, *bucket = len(t.offsets)-1, keyBucket{hash, uint32(len(t.offsets))}
	if len(key) > cap(t.keyBytes)-len(t.keyBytes) {
		t.keyBytes = slices.Grow(t.keyBytes, len(t.keyBytes)+len(key)) // Doubling copies less than append would.
	}
	t.keyBytes = append(t.keyBytes, key...)
	t.offsets = append(t.offsets, len(t.keyBytes))
	if 2*len(t.offsets) > len(t.buckets) {
		t.doubleBuckets()
	}
	const entryOverhead = 40
	return index, true, t.account.grow(s, len(key)+entryOverhead)
}

func (t *keyTable) doubleBuckets() {
	buckets := make([]keyBucket, 2*len(t.buckets))
	for _, bucket := range t.buckets {
		if bucket.number == 0 {
			continue
		}
		position := int(bucket.hash) & (len(buckets) - 1)
		for buckets[position].number != 0 {
			position = (position + 1) & (len(buckets) - 1)
		}
		buckets[position] = bucket
	}
	t.buckets = buckets
}
