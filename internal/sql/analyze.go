package sql

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqlpb"
	"regionsql/internal/transport"
)

// runVacuum runs ANALYZE. VACUUM by itself only checks the names, because old versions are removed continuously.
func (s *Session) runVacuum(_ *step, node *pg_query.VacuumStmt) (completion, error) {
	relations, err := s.resolveVacuumTables(node)
	if err != nil {
		return completion{}, err
	}
	isAnalyzeOption := func(option *pg_query.Node) bool { return option.GetDefElem().Defname == "analyze" }
	if !node.IsVacuumcmd || slices.ContainsFunc(node.Options, isAnalyzeOption) {
		err = s.analyzeTables(relations)
	}
	if node.IsVacuumcmd {
		return newCompletion("VACUUM"), err
	}
	return newCompletion("ANALYZE"), err
}

func (s *Session) resolveVacuumTables(node *pg_query.VacuumStmt) (relations []*schema.Table, err error) {
	if err := s.refreshCatalog(0); err != nil {
		return nil, err
	}
	if node.Rels == nil {
		return s.getCatalog().ListTables(s.database.OID), nil
	}
	for _, name := range node.Rels {
		relation, err := s.resolveTable(name.GetVacuumRelation().Relation)
		if err != nil {
			return nil, err
		}
		relations = append(relations, relation)
	}
	return relations, nil
}

// analyzeTimeout is the wait for another node's sample of one table. The node continues after it.
const analyzeTimeout = 2 * time.Second

// analyzeTables samples relations on every reachable node.
func (s *Session) analyzeTables(relations []*schema.Table) error {
	eventloop.Detach()
	ctx, user := s.execution.Ctx, s.settings.GetUser()
	peers := s.engine.listPeers()
	for _, relation := range relations {
		if relation.Kind != schema.TableKind || ctx.Err() != nil {
			continue
		}
		if s.getCatalog().CheckOwner(user, relation) != nil && s.getCatalog().CheckOwner(user, s.database) != nil {
			s.writeNotice("WARNING", pgerror.New(pgerrcode.Warning,
				`skipping "%s": only the owner of the table or of the database can analyze it`, relation.Name))
			continue
		}
		s.engine.node.TableStatistics.Refresh(ctx, s.getCatalog(), relation)
		request := codec.MarshalProtobuf(&sqlpb.AnalyzeRequest{Table: uint32(relation.OID)})
		replies := s.engine.callPeers(ctx, peers, protocol.MethodAnalyze, request, analyzeTimeout)
		// An unreachable node delays only the first table.
		peers = slices.DeleteFunc(peers, func(node clusterid.NodeID) bool { return len(replies[node]) == 0 })
	}
	return context.Cause(ctx)
}

func (e *Engine) serveAnalyze(request transport.Request) {
	var message sqlpb.AnalyzeRequest
	if proto.Unmarshal(request.Payload, &message) != nil {
		request.Reply(nil)
		return
	}
	go func() {
		defer request.Reply(codec.MarshalProtobuf(&message))
		defer invariant.RecoverPanic(e.config.Logger, "ANALYZE for a peer", new(error))
		catalog, err := e.node.ReadCatalog(e.ctx, kv.StatementOptions{UnavailableTimeout: analyzeTimeout})
		if oid := schema.OID(message.Table); err == nil && catalog.GetTable(oid) != nil {
			e.node.TableStatistics.Refresh(e.ctx, catalog, catalog.GetTable(oid))
		}
	}()
}
