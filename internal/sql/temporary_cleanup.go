package sql

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqlpb"
)

// silentNodeTimeout is how long a node may fail to answer before the temporary tables of its sessions are dropped.
const silentNodeTimeout = 5 * time.Minute

// temporaryNamespaces holds the names that the sessions of a node have reserved.
type temporaryNamespaces struct {
	// releases signals that releasedNames is not empty.
	releases chan struct{}
	// silenceStarts belongs to dropOrphanedNamespaces.
	silenceStarts map[clusterid.NodeID]time.Time

	mutex         sync.Mutex
	names         map[string]bool
	releasedNames []string
}

func (t *temporaryNamespaces) reserveName() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name := schema.NewTemporaryNamespaceName()
	t.names[name] = true
	return name
}

func (t *temporaryNamespaces) releaseName(name string, needsCleanup bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.names, name); !needsCleanup {
		return
	}
	t.releasedNames = append(t.releasedNames, name)
	select {
	case t.releases <- struct{}{}:
	default:
	}
}

func (t *temporaryNamespaces) listNames() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.names))
}

func (t *temporaryNamespaces) takeReleasedNames() (names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	names, t.releasedNames = t.releasedNames, nil
	return names
}

func (e *Engine) enableTemporaryCleanup() {
	e.temporaryNamespaces.names, e.temporaryNamespaces.releases = map[string]bool{}, make(chan struct{}, 1)
	e.background.Go(e.dropReleasedNamespaces)
	e.background.Go(func() {
		e.config.Jobs.RunPeriodicTask("the search for orphaned temporary tables", e.dropOrphanedNamespaces)
	})
}

// dropReleasedNamespaces leaves those that it fails to drop to dropOrphanedNamespaces.
func (e *Engine) dropReleasedNamespaces() {
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-e.temporaryNamespaces.releases:
		}
		err := invariant.RunRecovering(e.config.Logger, "the removal of temporary tables", func() error {
			return e.schemaChanges.DropTemporaryNamespaces(e.ctx, e.temporaryNamespaces.takeReleasedNames()...)
		})
		if err != nil {
			e.config.Logger.Debug("temporary tables were not dropped at the end of their session", "error", err)
		}
	}
}

// dropOrphanedNamespaces drops each temporary namespace whose node does not list it, or has been silent for too long.
// It reads the catalog before the lists, because a session reserves its name before it creates the namespace.
func (e *Engine) dropOrphanedNamespaces(ctx context.Context) error {
	catalog, err := e.node.ReadCatalog(ctx, kv.StatementOptions{})
	if err != nil {
		return err
	}
	namespacesByNode := map[clusterid.NodeID][]string{}
	for _, namespace := range catalog.ListTemporaryNamespaces() {
		node := getSessionNode(namespace.ProcessID)
		namespacesByNode[node] = append(namespacesByNode[node], namespace.Name)
	}
	reserved := e.listReservedNames(ctx, slices.Collect(maps.Keys(namespacesByNode)))
	var orphans []string
	silenceStarts := map[clusterid.NodeID]time.Time{}
	for node, names := range namespacesByNode {
		if _, hasAnswered := reserved[node]; !hasAnswered {
			if silenceStarts[node] = e.temporaryNamespaces.silenceStarts[node]; silenceStarts[node].IsZero() {
				silenceStarts[node] = time.Now()
			}
			if time.Since(silenceStarts[node]) < silentNodeTimeout {
				continue
			}
		}
		orphans = append(orphans, slices.DeleteFunc(names, func(name string) bool { return slices.Contains(reserved[node], name) })...)
	}
	if e.temporaryNamespaces.silenceStarts = silenceStarts; len(orphans) == 0 {
		return nil
	}
	return e.schemaChanges.DropTemporaryNamespaces(ctx, orphans...)
}

// listReservedNames returns the names of this node, and of those of nodes that answer.
func (e *Engine) listReservedNames(ctx context.Context, nodes []clusterid.NodeID) map[clusterid.NodeID][]string {
	reserved := map[clusterid.NodeID][]string{e.config.NodeID: e.temporaryNamespaces.listNames()}
	peers := slices.DeleteFunc(e.listPeers(), func(peer clusterid.NodeID) bool { return !slices.Contains(nodes, peer) })
	if len(peers) == 0 {
		return reserved
	}
	request := codec.MarshalProtobuf(&sqlpb.DatabaseSessions{})
	for peer, reply := range e.callPeers(ctx, peers, protocol.MethodListSessions, request, sessionListTimeout) {
		var message sqlpb.DatabaseSessions
		if proto.Unmarshal(reply, &message) == nil {
			reserved[peer] = message.TemporaryNamespaces
		}
	}
	return reserved
}
