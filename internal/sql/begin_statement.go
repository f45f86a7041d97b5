package sql

import (
	"errors"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/schema"
)

// getStaleness returns the staleness that the hint of st or the setting max_staleness allows.
func (s *Session) getStaleness(st *statement, writes bool) time.Duration {
	if writes {
		return 0
	} else if st.MaxStaleness != "" {
		return st.maxStaleness
	}
	return s.settings.MaxStaleness
}

func (s *Session) getStatementOptions(staleness time.Duration) kv.StatementOptions {
	return kv.StatementOptions{MaxStaleness: staleness, LockTimeout: s.settings.LockTimeout,
		UnavailableTimeout: s.settings.UnavailableTimeout, UnavailableTime: &s.unavailableTime}
}

// beginStatement starts a statement that uses data, and reads the schema. The first one of a
// transaction begins the kv.Txn, with options.
func (s *Session) beginStatement(options kv.TxnOptions, writes bool, staleness time.Duration) error {
	if writes && !s.currentStep.isSingleStatement && s.hasBoundPortals() {
		if err := s.startBoundPortals(); err != nil {
			return err
		}
	}
	isFirst := s.execution.Txn == nil
	if isFirst {
		s.beginTxn(options)
		s.maybeExemptFromBudget()
	}
	s.collectStats()
	t := &s.transaction
	t.statementOptions, t.countedStats = s.getStatementOptions(staleness), kv.Stats{}
	t.statementOptions.Profile = s.currentStep.getProfile()
	t.statementOptions.IsLocalOnly = s.settings.IsLocalOnly
	t.statementOptions.ForbidsOlderSnapshot = t.hasReturnedTimestamp
	t.statementOptions.RequiresConfirmedClock = true
	t.statementOptions.ChecksSchemaUse = s.replay.isBroken || s.isReplayFlushed() // Otherwise a retry hides the conflict.
	if writes && s.currentStep.isSingleStatement {
		t.statementOptions.InterruptedWait = &s.interruptedWait
	}
	if writes {
		t.hasAccessedTables = true
		t.writeCount++
		t.writers.add(&s.currentStep)
	}
	s.applyLocalOnly()
	s.execution.IsRegionDurable = s.settings.IsRegionDurable
	s.execution.Timeouts = s.getStatementOptions(0)
	s.execution.MayForward = isFirst && options.Forwardable && !s.settings.IsLocalOnly
	s.execution.Txn.BeginStatement(t.statementOptions)
	if isFirst && staleness == 0 && s.isDumping() {
		if err := s.execution.Txn.FixSnapshot(s.execution.Ctx); err != nil {
			return err
		}
	}
	if t.isSnapshotOutdated {
		if err := s.execution.Txn.RefreshSnapshot(s.execution.Ctx); err != nil {
			return err
		}
		t.isSnapshotOutdated = false
	}
	if writes || staleness > 0 {
		if err := s.execution.Txn.CompleteRefresh(s.execution.Ctx); err != nil {
			return err
		}
	}
	catalog, err := s.engine.catalogs.GetCatalog(s.execution.Ctx, s.execution.Txn)
	if err != nil {
		return err
	}
	if !t.hasChangedSchema {
		t.baseCatalog = catalog
	}
	catalog, err = t.pendingChanges.Apply(s.execution.Ctx, s.execution.Txn, catalog)
	if err != nil {
		return err
	}
	// A bounded-stale statement may have restarted at a snapshot before a REVOKE.
	if !isFirst {
		if catalog, err = s.applyAccessChanges(catalog, staleness); err != nil {
			return err
		}
	}
	return s.adoptCatalog(catalog, staleness)
}

// isDumping reports whether the transaction is that of pg_dump, which reads the whole schema first and never retries.
// Its snapshot could not move past a schema change, so it is fixed at once, and stays after a table lock.
func (s *Session) isDumping() bool {
	return s.transaction.isReadOnly && s.transaction.phase == phaseExplicit &&
		s.settings.GetText("application_name") == pgcatalog.DumpApplicationName
}

func (s *Session) adoptCatalog(catalog *schema.Catalog, staleness time.Duration) error {
	if catalog != s.catalog && s.loginRole != nil {
		if role := catalog.GetRole(s.loginRole.OID); role != nil && role.RestoreID != s.loginRole.RestoreID {
			return s.checkLoginRole(catalog)
		}
	}
	s.setCatalog(catalog)
	s.guardOutdatedIndexes()
	if s.execution.Txn != nil {
		s.usedObjects.AddResolver(&s.resolver)
		s.usedObjects.Add(s.settings.SessionRole)
	}
	if s.isLoginUnverified {
		return s.verifyLogin(staleness)
	}
	return nil
}

// refreshCatalog reads the schema without taking the transaction's snapshot, for a statement that
// uses no data.
func (s *Session) refreshCatalog(staleness time.Duration) error {
	// The snapshot of a bounded-stale portal may exceed any bound by now.
	if s.execution.Txn == nil || !s.transaction.hasOwnSchema() && s.hasStalePortals() {
		catalog, err := s.engine.readCatalog(s.execution.Ctx, s.getStatementOptions(staleness))
		if err != nil {
			return err
		}
		return s.adoptCatalog(catalog, staleness)
	}
	err := repeatOnRestart(func() error { return s.beginStatement(kv.TxnOptions{}, false, staleness) })
	if pgerror.IsRetryable(err) && !s.currentStep.isRunning && len(s.replay.steps) > 0 {
		return s.replayBeforeMessage(func() error { return s.refreshCatalog(staleness) }, err)
	}
	return err
}

// repeatOnRestart runs a statement that has no output.
func repeatOnRestart(runStatement func() error) error {
	err := kv.ErrRestartStatement
	for i := 0; i < maxStatementRestarts && errors.Is(err, kv.ErrRestartStatement); i++ {
		err = runStatement()
	}
	return convertRestart(err)
}

// enforceStalenessBound precedes a query. If the transaction's snapshot is older than a positive bound, the query
// moves it to the present.
func (s *Session) enforceStalenessBound(bound time.Duration) {
	if bound == 0 {
		return
	}
	s.transaction.hasStaleQueries = true
	if s.execution.Txn != nil && s.execution.Txn.ExceedsStaleness(bound) {
		s.transaction.isSnapshotOutdated = true
	}
}
