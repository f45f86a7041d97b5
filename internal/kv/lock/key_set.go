package lock

import (
	"hash/maphash"
	"slices"

	"regionsql/internal/kvkey"
)

// maxKeySetSize bounds the memory of a keySet to about 80 MB.
const maxKeySetSize = 1 << 22

var keySetSeed = maphash.MakeSeed()

// keySet holds the key prefixes that a bulk transaction has locked with one mode (S31). A collision only causes a wait.
type keySet struct {
	hashes  map[uint64]struct{}
	lengths []int
}

func (s *keySet) addPrefix(prefix []byte) {
	s.hashes[maphash.Bytes(keySetSeed, prefix)] = struct{}{}
	if !slices.Contains(s.lengths, len(prefix)) {
		s.lengths = append(s.lengths, len(prefix))
	}
}

func (s *keySet) hasPrefixOf(key []byte) bool {
	return slices.ContainsFunc(s.lengths, func(length int) bool {
		_, isFound := s.hashes[maphash.Bytes(keySetSeed, key[:min(length, len(key))])]
		return isFound
	})
}

// AcquireParts locks parts, which are points or results of kvkey.PrefixSpan. The keys between them stay free for
// requests for single rows, unless the locks of owner already take over maxBytes. Like Acquire, it locks only the
// parts before a conflicting row: a cover of that row would block the bulk commit of its holder.
func (t *Table) AcquireParts(owner *Owner, parts []kvkey.Span, mode Mode, maxBytes int) *Conflict {
	if owner.keySets == nil {
		owner.keySets = map[Mode]*keySet{}
	}
	if owner.keySets[mode] == nil {
		owner.keySets[mode] = &keySet{hashes: map[uint64]struct{}{}}
	}
	within := scope{keys: owner.keySets[mode]}
	if len(within.keys.hashes) >= maxKeySetSize || owner.CountBytes() > maxBytes {
		within.keys = nil
	}
	var rowConflict *Conflict
	if within.keys != nil {
		parts, rowConflict = t.cutAtRowConflict(owner, parts, mode)
	}
	var cover kvkey.Cover
	for _, part := range parts {
		if cover.Add(part.Start); !part.IsPoint() {
			cover.Add(part.End)
		}
	}
	for _, span := range cover.ListSpans() {
		if conflict := t.acquireCover(owner, span, mode, &within); conflict != nil {
			return conflict
		}
	}
	for i := 0; within.keys != nil && i < len(parts); i++ {
		previousCount := len(within.keys.hashes)
		within.keys.addPrefix(parts[i].Start)
		t.addBytes(owner, keyHashBytes*(len(within.keys.hashes)-previousCount))
	}
	return rowConflict
}

// cutAtRowConflict returns the parts before the first that has a conflicting row, and that conflict, if any.
func (t *Table) cutAtRowConflict(owner *Owner, parts []kvkey.Span, mode Mode) ([]kvkey.Span, *Conflict) {
	for i, part := range parts {
		for row := range t.listRows(part) {
			if conflict := t.findConflictOnRow(owner, row, row.findHold(owner), mode); conflict != nil {
				return parts[:i], conflict
			}
		}
	}
	return parts, nil
}

func (t *Table) acquireCover(owner *Owner, span kvkey.Span, mode Mode, within *scope) *Conflict {
	if within.keys == nil {
		return t.acquireSpan(owner, span, mode, within)
	}
	conflict := t.findSpanConflict(owner, span, mode, within)
	if conflict == nil {
		t.grantSpan(owner, span, mode, within)
	}
	return conflict
}
