package keylist

import (
	"bytes"
	"encoding/binary"
)

const (
	maxNodeKeys    = 64
	maxPrefixBytes = 48
	// minCommonHeadBytes is how many leading bytes all heads must share before the prefix is extended, which
	// reads every key.
	minCommonHeadBytes = 2
)

// Abbreviate returns a number that orders keys correctly, except for ties.
func Abbreviate(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var leading [8]byte
	copy(leading[:], key)
	return binary.BigEndian.Uint64(leading[:])
}

// headArray stands in for the sorted keys of a node. They all start with prefix, and the head of each
// abbreviates what follows. So keys like "customer-0001234" rarely tie.
type headArray struct {
	count, prefixLength int
	prefix              [maxPrefixBytes]byte
	heads               [maxNodeKeys]uint64
}

func (a *headArray) getPrefix() []byte { return a.prefix[:a.prefixLength] }

// findTies returns the range of keys that only a full comparison can order against key. Earlier ones are
// below it, and later ones above.
func (a *headArray) findTies(key []byte) (first, end int) {
	rest, hasPrefix := bytes.CutPrefix(key, a.getPrefix())
	switch {
	case hasPrefix:
	case bytes.Compare(key, a.getPrefix()) < 0:
		return 0, 0
	default:
		return a.count, a.count
	}
	head, heads := Abbreviate(rest), a.heads[:a.count]
	// The loads of a linear search do not depend on one another, so their cache misses overlap.
	for _, stride := range [...]int{8, 1} {
		for first+stride <= len(heads) && heads[first+stride-1] < head {
			first += stride
		}
	}
	end = first
	for end < len(heads) && heads[end] == head {
		end++
	}
	return first, end
}

func (a *headArray) insert(index int, key []byte) {
	if a.count == 0 {
		a.prefixLength = copy(a.prefix[:], key)
	}
	a.shortenPrefix(countCommonBytes(a.getPrefix(), key))
	copy(a.heads[index+1:], a.heads[index:a.count])
	a.heads[index] = Abbreviate(key[a.prefixLength:])
	a.count++
}

func (a *headArray) remove(index int) {
	copy(a.heads[index:], a.heads[index+1:a.count])
	a.count--
}

// shortenPrefix moves the bytes of the prefix from length on into the heads.
func (a *headArray) shortenPrefix(length int) {
	moved := a.getPrefix()[length:]
	if len(moved) == 0 {
		return
	}
	leading := Abbreviate(moved)
	for i, head := range a.heads[:a.count] {
		a.heads[i] = leading | head>>(8*len(moved))
	}
	a.prefixLength = length
}

// keepRange drops the keys outside [first, end). getKey takes the new index of a remaining key.
func (a *headArray) keepRange(first, end int, getKey func(index int) []byte) {
	a.count = copy(a.heads[:], a.heads[first:end])
	if (a.heads[0]^a.heads[a.count-1])>>(64-8*minCommonHeadBytes) != 0 {
		return
	}
	lowest := getKey(0)
	a.prefixLength = copy(a.prefix[:], lowest[:countCommonBytes(lowest, getKey(a.count-1))])
	for i := range a.count {
		a.heads[i] = Abbreviate(getKey(i)[a.prefixLength:])
	}
}

func countCommonBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
