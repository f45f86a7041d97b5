package keylist

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidwall/btree"
)

// BenchmarkFindFloor compares a List with a general B-tree as the directory of a page cache. Each lookup
// depends on the previous one, and evicts some cache lines, as the rest of a request would.
func BenchmarkFindFloor(b *testing.B) {
	const pageCount, rowsPerPage, evictedLineCount = 200_000, 20, 512
	formats := map[string]func([]byte, int) []byte{
		"integer": func(key []byte, n int) []byte { return binary.BigEndian.AppendUint32(key, uint32(n)) },
		"text":    func(key []byte, n int) []byte { return fmt.Appendf(key, "product-%09d", n) },
	}
	otherMemory := slices.Repeat([][64]byte{{1}}, 1<<20)
	for name, appendKey := range formats {
		random := rand.New(rand.NewPCG(1, 0))
		starts := make([][]byte, pageCount)
		list := New(func(page uint32) []byte { return starts[page] })
		var tree btree.Map[string, uint32]
		for _, page := range random.Perm(pageCount) {
			starts[page] = appendKey(make([]byte, 0, 512), page*rowsPerPage)
			list.Insert(uint32(page))
			tree.Set(string(starts[page]), uint32(page))
		}
		lookups := map[string]func([]byte) uint32{
			"none": func([]byte) uint32 { return 0 },
			"list": func(key []byte) uint32 {
				page, _ := list.FindFloor(Position{Key: key})
				return page
			},
			"btree": func(key []byte) (page uint32) {
				tree.Descend(string(key), func(_ string, found uint32) bool {
					page = found
					return false
				})
				return page
			},
		}
		for structure, findFloor := range lookups {
			b.Run(name+"/"+structure, func(b *testing.B) {
				var key []byte
				var page uint32
				for line := 0; b.Loop(); line = (line + evictedLineCount) % len(otherMemory) {
					key = appendKey(key[:0], random.IntN(pageCount*rowsPerPage)+int(page&1))
					page = findFloor(key)
					for i := range evictedLineCount {
						otherMemory[line+i][page&1]++
					}
				}
			})
		}
	}
}
