package builtin

import (
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"encoding/binary"
	"fmt"
	"hash"
	"time"

	"regionsql/internal/sql/types"
)

// The UUIDs of RFC 9562, under the names of PostgreSQL and of its extension uuid-ossp.

func init() {
	for names, version := range map[string]byte{
		"uuid_generate_v1 uuid_generate_v1mc": 1, "gen_random_uuid uuidv4 uuid_generate_v4": 4, "uuidv7": 7,
	} {
		Define(names+"() uuid volatile only_varies", func(*Context, []Value) (Value, error) { return generateUUID(version), nil })
	}
	for version, newHash := range map[byte]func() hash.Hash{3: md5.New, 5: sha1.New} {
		defineBinary(fmt.Sprintf("uuid_generate_v%d(uuid, text) uuid", version), adaptBinary(func(namespace Value, name []byte) Value {
			prefix := namespace.UUID()
			return newVersionedUUID([16]byte(computeHash(newHash(), prefix[:], name)), version)
		}))
	}
	for name, text := range map[string]string{
		"uuid_nil":    "00000000-0000-0000-0000-000000000000",
		"uuid_ns_dns": "6ba7b810-9dad-11d1-80b4-00c04fd430c8", "uuid_ns_url": "6ba7b811-9dad-11d1-80b4-00c04fd430c8",
		"uuid_ns_oid": "6ba7b812-9dad-11d1-80b4-00c04fd430c8", "uuid_ns_x500": "6ba7b814-9dad-11d1-80b4-00c04fd430c8",
	} {
		Define(name+"() uuid", func(*Context, []Value) (Value, error) { return types.ParseText(nil, types.UUID, text) })
	}
}

// gregorianEpochTicks counts the intervals of 100 ns from 1582-10-15, the epoch of version 1, to 1970-01-01.
const gregorianEpochTicks = 0x01B21DD213814000

// generateUUID returns a new UUID of version 1, 4 or 7. Version 1 has a random clock sequence and node, and version 7
// starts with the time, to 1/4096 of a millisecond.
func generateUUID(version byte) Value {
	var id [16]byte
	rand.Read(id[:])
	switch version {
	case 1:
		ticks := uint64(time.Now().UnixNano()/100 + gregorianEpochTicks)
		binary.BigEndian.PutUint64(id[:], ticks<<32|ticks>>32&0xFFFF<<16|ticks>>48)
		id[10] |= 1 // The multicast bit marks a node that is no MAC address.
	case 7:
		now := time.Now()
		binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16|uint64(now.Nanosecond()%1e6*4096/1e6))
	}
	return newVersionedUUID(id, version)
}

func newVersionedUUID(id [16]byte, version byte) Value {
	id[6], id[8] = id[6]&0x0F|version<<4, id[8]&0x3F|0x80
	return types.NewUUID(id)
}
