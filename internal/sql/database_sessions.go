package sql

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqlpb"
	"regionsql/internal/transport"
)

const (
	// sessionExitTimeout is PostgreSQL's wait for the sessions of a database, whose clients may
	// just have disconnected.
	sessionExitTimeout  = 5 * time.Second
	sessionPollInterval = 100 * time.Millisecond
	// sessionListTimeout is the wait for a node's reply, after which its sessions do not count.
	sessionListTimeout = 2 * time.Second
)

func (e *Engine) listLocalPIDs(database schema.OID) (pids []int32) {
	for _, session := range e.listSessions() {
		if session.database.OID == database {
			pids = append(pids, session.pid)
		}
	}
	return pids
}

func (e *Engine) serveListSessions(request transport.Request) {
	var message sqlpb.DatabaseSessions
	if err := proto.Unmarshal(request.Payload, &message); err == nil {
		message.Pids = e.listLocalPIDs(schema.OID(message.Database))
		message.TemporaryNamespaces = e.temporaryNamespaces.listNames()
	}
	request.Reply(codec.MarshalProtobuf(&message))
}

// listClusterPIDs returns the process IDs of the sessions of database on all reachable nodes.
func (e *Engine) listClusterPIDs(ctx context.Context, database schema.OID) []int32 {
	pids := e.listLocalPIDs(database)
	request := codec.MarshalProtobuf(&sqlpb.DatabaseSessions{Database: uint32(database)})
	for _, reply := range e.callPeers(ctx, e.listPeers(), protocol.MethodListSessions, request, sessionListTimeout) {
		var message sqlpb.DatabaseSessions
		if proto.Unmarshal(reply, &message) == nil {
			pids = append(pids, message.Pids...)
		}
	}
	return pids
}

// requireUnusedDatabase returns 55006 if statement drops or renames a database that has sessions. It
// runs before the statement locks the catalog, and leaves all other errors to the statement.
func (s *Session) requireUnusedDatabase(statement *pg_query.Node) error {
	name := statement.GetDropdbStmt().GetDbname()
	if rename := statement.GetRenameStmt(); rename.GetRenameType() == pg_query.ObjectType_OBJECT_DATABASE {
		name = rename.Subname
	}
	database := s.getCatalog().FindDatabase(name)
	if database == nil || database.OID == s.database.OID ||
		s.getCatalog().CheckOwner(s.settings.GetUser(), database) != nil {
		return nil
	}
	isForced := slices.ContainsFunc(statement.GetDropdbStmt().GetOptions(), func(option *pg_query.Node) bool {
		return option.GetDefElem().Defname == "force"
	})
	ctx, deadline := s.execution.Ctx, time.Now().Add(sessionExitTimeout)
	for {
		pids := s.engine.listClusterPIDs(ctx, database.OID)
		if len(pids) == 0 {
			return context.Cause(ctx)
		}
		if time.Now().After(deadline) {
			err := pgerror.New(pgerrcode.ObjectInUse, `database "%s" is being accessed by other users`, name)
			err.Detail = fmt.Sprintf("Other sessions using the database: %d.", len(pids))
			return err
		}
		if isForced {
			if err := s.terminateSessions(pids); err != nil {
				return err
			}
		}
		if err := ctxtime.Sleep(ctx, sessionPollInterval); err != nil {
			return err
		}
	}
}

func (s *Session) terminateSessions(pids []int32) error {
	signals, ctx := errgroup.WithContext(s.execution.Ctx)
	for _, pid := range pids {
		message := s.newSignal(pid, true)
		signals.Go(func() error {
			outcome, err := s.engine.sendSignal(ctx, message)
			if outcome == signalDenied {
				return newSignalDeniedError(pid)
			}
			return err
		})
	}
	return signals.Wait()
}
