package server

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication"
	"regionsql/internal/sql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/storage"
	"regionsql/internal/transport"
)

const (
	// numberingFile holds an upgradeOrigin, numbering (1 byte) | term (varint), in a directory that was upgraded from
	// an earlier release.
	numberingFile           = "oid-numbering"
	numberingRequestTimeout = time.Second
)

// upgradeOrigin describes a data directory before its upgrade. A node may have missed an earlier upgrade, or have been
// the only one to start it, so the cluster keeps the numbering of the release that wrote the end of the global log.
type upgradeOrigin struct {
	// numbering is zero for a directory that was not upgraded.
	numbering schema.OIDNumbering
	// term is that of the last entry of the global log.
	term uint64
}

func decodeUpgradeOrigin(data []byte) upgradeOrigin {
	if len(data) == 0 || schema.OIDNumbering(data[0]) > schema.FixedNumbering {
		return upgradeOrigin{}
	}
	term, _ := binary.Uvarint(data[1:])
	return upgradeOrigin{schema.OIDNumbering(data[0]), term}
}

// supersedes prefers the older release within a term, because its nodes accept no entry from a newer one.
func (o upgradeOrigin) supersedes(other upgradeOrigin) bool {
	return o.numbering != 0 && (o.term > other.term || o.term == other.term && o.numbering < other.numbering)
}

// saveOIDNumbering precedes the saveMembership that overwrites formatVersion.
func (c *Config) saveOIDNumbering(formatVersion byte) error {
	if schema.OIDNumbering(formatVersion) > schema.FixedNumbering {
		return nil
	}
	data := binary.AppendUvarint([]byte{formatVersion}, replication.ReadLastGlobalTerm(c.FS, c.getPath(logDirectory)))
	if err := replaceFile(c.FS, c.getPath(numberingFile), data); err != nil {
		return err
	}
	return storage.SyncDirectory(c.FS, c.DataDirectory)
}

// loadUpgradeOrigin also serves the result to the other nodes.
func (n *instance) loadUpgradeOrigin() error {
	data, err := readFile(n.FS, n.getPath(numberingFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if n.upgradeOrigin = decodeUpgradeOrigin(data); err == nil && n.upgradeOrigin.numbering == 0 {
		return fmt.Errorf("the file %q is damaged; copy it from another node", n.getPath(numberingFile))
	}
	n.transport.Handle(protocol.MethodGetUpgradeOrigin, func(call transport.Request) { call.Reply(slices.Clone(data)) })
	return nil
}

func (n *instance) adoptOIDNumbering(engine *sql.Engine) {
	if n.upgradeOrigin.numbering == 0 {
		return
	}
	var final atomic.Uint32
	engine.AdoptOIDNumbering(func() (schema.OIDNumbering, bool) {
		if final.Load() == 0 {
			numbering, isFinal := n.fetchOIDNumbering()
			if !isFinal {
				return numbering, false
			}
			final.CompareAndSwap(0, uint32(numbering))
		}
		return schema.OIDNumbering(final.Load()), true
	})
}

// checkOIDNumberingKnown makes a node with an empty directory wait until the catalog has the numbering of an upgraded
// cluster. Without that record it would use the newest one.
func (n *instance) checkOIDNumberingKnown(ctx context.Context, running *layers, started *nodeDescription) error {
	if started.node != 0 || n.upgradeOrigin.numbering == 0 {
		return nil
	}
	transaction := running.gateway.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	defer transaction.Rollback()
	transaction.BeginStatement(kv.StatementOptions{UnavailableTimeout: readinessReadTimeout})
	catalog, err := new(schema.Cache).GetCatalog(ctx, transaction)
	if err == nil && catalog.GetOIDNumbering() == 0 {
		return errors.New("the upgraded cluster has not yet recorded its OID numbering")
	}
	return err
}

// fetchOIDNumbering asks the global voters. The result is final if a majority has an origin, or all have answered.
func (n *instance) fetchOIDNumbering() (numbering schema.OIDNumbering, isFinal bool) {
	eventloop.Detach()
	ctx, cancel := context.WithTimeout(n.ctx, numberingRequestTimeout)
	defer cancel()
	group := n.identity.Load().registry.Get().Groups[clusterid.GlobalGroup]
	latest, origins := n.upgradeOrigin, map[clusterid.NodeID]upgradeOrigin{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, voter := range group.Voters {
		calls.Go(func() {
			reply, err := n.transport.Call(ctx, voter, transport.Control, protocol.MethodGetUpgradeOrigin, nil)
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if origins[voter] = decodeUpgradeOrigin(reply); origins[voter].supersedes(latest) {
				latest = origins[voter]
			}
		})
	}
	calls.Wait()
	return latest.numbering, len(origins) == len(group.Voters) ||
		group.HasQuorum(func(voter clusterid.NodeID) bool { return origins[voter].numbering != 0 })
}
