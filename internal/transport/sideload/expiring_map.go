package sideload

import (
	"container/list"
	"sync"
	"time"
)

// entryOverheadBytes is the memory of an expiringMap entry besides its value.
const entryOverheadBytes = 256

// expiringMap drops an entry after a retention time, and its oldest entries above a size limit.
// Callers hold mutex.
type expiringMap[K comparable, V any] struct {
	mutex               *sync.Mutex
	retention           time.Duration
	byteCount, maxBytes int
	entries             map[K]expiringEntry[V]
	// keys is in order of insertion.
	keys list.List
}

type expiringEntry[V any] struct {
	value     V
	byteCount int
	element   *list.Element
	timer     *time.Timer
}

func newExpiringMap[K comparable, V any](mutex *sync.Mutex, retention time.Duration, maxBytes int) *expiringMap[K, V] {
	return &expiringMap[K, V]{mutex: mutex, retention: retention, maxBytes: maxBytes, entries: map[K]expiringEntry[V]{}}
}

func (m *expiringMap[K, V]) isEmpty() bool { return len(m.entries) == 0 }

func (m *expiringMap[K, V]) get(key K) V { return m.entries[key].value }

func (m *expiringMap[K, V]) put(key K, value V, byteCount int) {
	m.remove(key)
	byteCount += entryOverheadBytes
	for m.byteCount += byteCount; m.byteCount > m.maxBytes && !m.isEmpty(); {
		m.remove(m.keys.Front().Value.(K))
	}
	m.entries[key] = expiringEntry[V]{value, byteCount, m.keys.PushBack(key), time.AfterFunc(m.retention, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.remove(key)
	})}
}

func (m *expiringMap[K, V]) remove(key K) {
	if removed, found := m.entries[key]; found {
		removed.timer.Stop()
		m.keys.Remove(removed.element)
		m.byteCount -= removed.byteCount
		delete(m.entries, key)
	}
}
