package sql

import (
	"context"
	"io"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/topology"
)

const recoverySyntax = "COPY regionsql.recovery FROM STDIN (region 'NAME' [, accept_data_loss] " +
	"[, accept_partial_transactions] [, whole_region] [, destroyed 'NAME,...'])"

// RecoveryRequest is a statement with recoverySyntax.
type RecoveryRequest struct {
	// Name is that of a region, or topology.GlobalName.
	Name                       string
	AcceptsDataLoss            bool
	AcceptsPartialTransactions bool
	IsWholeRegion              bool
	DestroyedRegions           []string
	// Input is a backup, or empty.
	Input io.Reader
	// Report sends a line to the client as a notice.
	Report func(line string)
	// Authorize checks the session against the newest roles that the node has by now.
	Authorize func() error
	// Session evaluates the expressions of the table rewrites that the recovery repeats.
	Session ddl.OperatorSession
}

// RecoveryHandler runs the request of a superuser.
type RecoveryHandler func(context.Context, RecoveryRequest) error

func isRecoveryCopy(node *pg_query.CopyStmt) bool {
	return node.IsFrom && node.Relation.GetSchemaname() == "regionsql" && node.Relation.GetRelname() == "recovery"
}

func (st *statement) isRecovery() bool {
	return st != nil && st.Node.GetCopyStmt() != nil && isRecoveryCopy(st.Node.GetCopyStmt())
}

func parseRecoveryRequest(node *pg_query.CopyStmt) (request RecoveryRequest, err error) {
	isValid := len(node.Attlist) == 0
	for _, item := range node.Options {
		switch option := item.GetDefElem(); {
		case option.Defname == "region" && request.Name == "":
			request.Name = option.Arg.GetString_().GetSval()
		case option.Defname == "accept_data_loss" && option.Arg == nil:
			request.AcceptsDataLoss = true
		case option.Defname == "accept_partial_transactions" && option.Arg == nil:
			request.AcceptsPartialTransactions = true
		case option.Defname == "whole_region" && option.Arg == nil:
			request.IsWholeRegion = true
		case option.Defname == "destroyed" && option.Arg.GetString_() != nil && request.DestroyedRegions == nil:
			request.DestroyedRegions = strings.Split(option.Arg.GetString_().GetSval(), ",")
		default:
			isValid = false
		}
	}
	if !isValid || request.Name == "" {
		return request, pgerror.New(pgerrcode.SyntaxError, "expected %s", recoverySyntax)
	}
	return request, checkCopySupported(node)
}

func (s *Session) runRecoveryCopy(st *step, node *pg_query.CopyStmt) (completion, error) {
	request, err := parseRecoveryRequest(node)
	if err == nil {
		err = s.checkRecoveryAllowed(st, request.Name)
	}
	if err != nil {
		return completion{}, err
	}
	s.txn.Request.IsIrreversible = true
	request.Input, err = s.client.StartCopyIn(true, 0)
	if err != nil {
		return completion{}, err
	}
	logger := s.engine.config.Logger.With("user", s.loginRole.Name, "region", request.Name)
	request.Report = s.reportLine
	request.Authorize = s.authorizeRecovery
	request.Session = ddl.OperatorSession{Sessions: jobSessions{s.engine}, State: s.describeSession()}
	err = s.engine.config.Recover(s.execution.Ctx, request)
	logger.Info("recovery ended", "accepts_data_loss", request.AcceptsDataLoss,
		"accepts_partial_transactions", request.AcceptsPartialTransactions, "error", err)
	return newCompletion("COPY"), err
}

// reportLine sends line to the client at once.
func (s *Session) reportLine(line string) {
	s.client.WriteNotice("INFO", pgerror.New(pgerrcode.SuccessfulCompletion, "%s", line))
	_ = s.client.Flush() // The statement's result reports a lost connection.
}

func (s *Session) checkRecoveryAllowed(st *step, name string) error {
	if s.engine.config.Recover == nil {
		return pgerror.Unsupported("recovery without a cluster")
	}
	if !s.txn.Request.IsSingleStatement {
		return pgerror.New(pgerrcode.ActiveSQLTransaction,
			"COPY regionsql.recovery cannot run inside a transaction block")
	}
	if err := s.txn.CheckWritable("COPY FROM"); err != nil {
		return err
	}
	switch err := s.refreshCatalog(0); {
	case err == nil:
	case pgerror.GetCode(err) != pgerror.RegionUnavailable:
		return err
	case name != topology.GlobalName:
		refusal := pgerror.New(pgerror.RegionUnavailable,
			"a region cannot be recovered while the global log is unavailable")
		refusal.Hint = `If the global group has lost its quorum, recover "global" first.`
		return refusal
	}
	return s.authorizeRecovery()
}

// authorizeRecovery needs no global log. The session's own catalog would not do: it is as old as its last statement.
func (s *Session) authorizeRecovery() error {
	catalog, err := schema.LoadStoredCatalog(s.engine.config.ScanStored)
	if err != nil {
		return err
	}
	if err := s.login.checkLoginRole(catalog); err != nil {
		return err
	}
	if !catalog.IsSuperuser(s.settings.GetUser()) {
		return pgerror.New(pgerrcode.InsufficientPrivilege, "must be superuser to recover a region")
	}
	return nil
}
