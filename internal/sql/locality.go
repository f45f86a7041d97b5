package sql

import (
	"fmt"
	"slices"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/table"
)

// maxGuessStaleness bounds the lag of the replicas from which a session guesses a row's home.
const maxGuessStaleness = time.Minute

// applyLocalOnly enforces the setting local_only for the current statement. Schema changes are exempt.
func (s *Session) applyLocalOnly() {
	var checker exec.KeyChecker
	if p := s.currentStep.prepared; s.settings.IsLocalOnly && !isSchemaChange(p) {
		checker = s
	}
	s.execution.SetKeyChecker(checker)
}

func isSchemaChange(p *prepared) bool {
	return p != nil && p.statement != nil && ddl.GetTag(p.statement.Node) != ""
}

// CheckKey implements exec.KeyChecker for the setting local_only.
func (s *Session) CheckKey(key []byte, isWrite bool) error {
	partition := kv.GetPartition(key)
	isStale := s.transaction.statementOptions.MaxStaleness > 0
	hasUsableReplica := partition.Home == kv.GlobalHome || isStale && partition.Class > 0
	if partition.Home == s.execution.LocalRegion || hasUsableReplica && !isWrite {
		return nil
	}
	index := table.NewIndexDirectory(s.catalog, s.execution.Regions).FindIndex(key)
	if index == nil {
		return nil // The key is internal.
	}
	access, location := "reads", "every region"
	if isWrite {
		access = "locks"
	}
	if partition.Home != kv.GlobalHome {
		location = fmt.Sprintf(`region "%s"`, s.execution.Regions[partition.Home-1])
	}
	err := pgerror.New(pgerror.CrossRegionAccess,
		`local_only is on, but the statement %s index "%s" of table "%s" in %s`,
		access, index.Name, index.Layout.Table.Name, location)
	err.Hint = "EXPLAIN shows the regions of each read, check and cascade."
	return err
}

// guessHome implements exec.Context.GuessHome with a bounded-stale read, which waits for no closed timestamp.
func (s *Session) guessHome(index *table.Index, key []byte) kv.RegionID {
	txn := s.engine.config.Store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	defer txn.Rollback()
	txn.BeginStatement(s.getStatementOptions(maxGuessStaleness))
	keys := [][]byte{slices.Clone(key)}
	if err := table.SearchOtherHomes(s.execution.Ctx, txn, index.Layout.Homes, keys, kv.ReadOptions{}); err != nil {
		return kv.GlobalHome // The statement's own search follows, and reports the error if it lasts.
	}
	return kv.GetPartition(keys[0]).Home
}

// finishAnalysis implements exec.Context.FinishAnalysis.
func (s *Session) finishAnalysis(writes bool) (analysis exec.Analysis, err error) {
	st, txn := &s.currentStep, s.execution.Txn
	if writes && st.isSingleStatement && s.transaction.phase == phaseImplicit {
		if err := s.commitTxn(); err != nil {
			return analysis, err
		}
		st.isIrreversible, analysis.IsCommitted = true, true
	}
	analysis.Stats = txn.Stats()
	if s.proxy != nil {
		analysis.ForwardedFrom = s.GatewayRegion()
		analysis.CrossRegionRoundTrips++
	}
	return analysis, nil
}
