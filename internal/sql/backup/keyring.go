package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	sealingKeyBytes = 32
	keyIDBytes      = 16
	// keyCallTimeout bounds the wait for the other nodes. One that has missed a key fetches it later.
	keyCallTimeout = 2 * time.Second
)

type (
	sealingKey [sealingKeyBytes]byte
	keyID      [keyIDBytes]byte
)

func (k sealingKey) getID() keyID {
	hash := sha256.Sum256(k[:])
	return keyID(hash[:keyIDBytes])
}

// KeyFile is the file of a node's sealing keys. Unlike the log and the store, it keeps no earlier version.
type KeyFile struct {
	// Content is that at the node's start.
	Content []byte
	// Replace durably overwrites the file. If it is nil, the keys are only in memory.
	Replace func(content []byte) error
}

// Keyring holds the keys that seal the secrets in the records of jobs, and shares them with the other nodes.
type Keyring struct {
	replaceFile func([]byte) error
	// transport and listPeers are nil without a cluster.
	transport *transport.Transport
	listPeers func() []clusterid.NodeID

	mutex sync.Mutex
	keys  map[keyID]*keyEntry
}

type keyEntry struct {
	key sealingKey
	// addedAt is the time since which this node has had the key, or else the end of the request that generated it.
	addedAt time.Time
	// isPinned is set while that request may still create its job.
	isPinned bool
}

// NewKeyring serves the calls of other nodes, unless peers is nil. A damaged key in file gets an ID that no job has.
func NewKeyring(file KeyFile, peers *transport.Transport, listPeers func() []clusterid.NodeID) *Keyring {
	k := &Keyring{replaceFile: file.Replace, transport: peers, listPeers: listPeers, keys: map[keyID]*keyEntry{}}
	for rest := file.Content; len(rest) >= sealingKeyBytes; rest = rest[sealingKeyBytes:] {
		key := sealingKey(rest)
		k.keys[key.getID()] = &keyEntry{key: key, addedAt: time.Now()}
	}
	if peers != nil {
		peers.Handle(protocol.MethodStoreSealingKey, func(request transport.Request) { go k.serveStore(request) })
		peers.Handle(protocol.MethodFetchSealingKey, func(request transport.Request) { go k.serveFetch(request) })
	}
	return k
}

func (k *Keyring) serveStore(request transport.Request) {
	if len(request.Payload) == sealingKeyBytes {
		_ = k.addKey(sealingKey(request.Payload), false) // The next synchronization fetches it again.
	}
	request.Reply(nil)
}

func (k *Keyring) serveFetch(request transport.Request) {
	var reply []byte
	if len(request.Payload) == keyIDBytes {
		if key, exists := k.findLocalKey(keyID(request.Payload)); exists {
			reply = key[:]
		}
	}
	request.Reply(reply)
}

func (k *Keyring) callPeers(ctx context.Context, method transport.Method, request []byte) map[clusterid.NodeID][]byte {
	if k.transport == nil || k.listPeers == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, keyCallTimeout)
	defer cancel()
	return k.transport.CallNodes(ctx, k.listPeers(), transport.Control, method, request)
}

// generateKey returns a key that all reachable nodes have stored. This node keeps it at least until the call of unpin.
func (k *Keyring) generateKey(ctx context.Context) (key sealingKey, unpin func(), err error) {
	_, _ = rand.Read(key[:]) // It never fails.
	if err := k.addKey(key, true); err != nil {
		return key, nil, err
	}
	k.callPeers(ctx, protocol.MethodStoreSealingKey, key[:])
	return key, func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		k.keys[key.getID()] = &keyEntry{key: key, addedAt: time.Now()}
	}, nil
}

func (k *Keyring) isEmpty() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return len(k.keys) == 0
}

func (k *Keyring) findLocalKey(id keyID) (key sealingKey, exists bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if entry := k.keys[id]; entry != nil {
		return entry.key, true
	}
	return key, false
}

// getKey asks the other nodes for a key that this one lacks. Its error lets a job retry.
func (k *Keyring) getKey(ctx context.Context, id keyID) (sealingKey, error) {
	if key, exists := k.findLocalKey(id); exists {
		return key, nil
	}
	for _, reply := range k.callPeers(ctx, protocol.MethodFetchSealingKey, id[:]) {
		if len(reply) == sealingKeyBytes && sealingKey(reply).getID() == id {
			return sealingKey(reply), k.addKey(sealingKey(reply), false)
		}
	}
	err := pgerror.New(pgerrcode.ConnectionFailure, "no reachable node has the key that seals the credentials of the job")
	err.Hint = "If those nodes are lost, cancel the job and start it again."
	return sealingKey{}, err
}

func (k *Keyring) addKey(key sealingKey, isPinned bool) error {
	return k.updateKeys(func(keys map[keyID]*keyEntry) {
		if keys[key.getID()] == nil {
			keys[key.getID()] = &keyEntry{key, time.Now(), isPinned}
		}
	})
}

// eraseKeysExcept keeps the keys used, and those that were added after addedBefore.
func (k *Keyring) eraseKeysExcept(used []keyID, addedBefore time.Time) error {
	return k.updateKeys(func(keys map[keyID]*keyEntry) {
		maps.DeleteFunc(keys, func(id keyID, entry *keyEntry) bool {
			return !entry.isPinned && entry.addedAt.Before(addedBefore) && !slices.Contains(used, id)
		})
	})
}

// updateKeys saves the result of update, which either adds or removes entries.
func (k *Keyring) updateKeys(update func(map[keyID]*keyEntry)) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	keys := maps.Clone(k.keys)
	if update(keys); len(keys) != len(k.keys) && k.replaceFile != nil {
		var content []byte
		for _, entry := range keys {
			content = append(content, entry.key[:]...)
		}
		if err := k.replaceFile(content); err != nil {
			return err
		}
	}
	k.keys = keys
	return nil
}
