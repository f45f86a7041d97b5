package executor

import (
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/table"
)

// maxGuessStaleness bounds the lag of the replicas from which a statement guesses a row's home.
const maxGuessStaleness = time.Minute

// planHost implements exec.Host.
type planHost struct{ *Executor }

func (h planHost) ReadSequence(relation *schema.Table) (table.SequencePosition, error) {
	return h.Txn.Sequences.ReadPosition(relation)
}

func (h planHost) SetActingUser(user schema.OID) (previous schema.OID) {
	previous, h.Settings.ActingUser = h.Settings.ActingUser, user
	if resolver := &h.Txn.Schema.Resolver; resolver.User != h.Settings.GetUser() {
		resolver.User = h.Settings.GetUser()
		h.Context.SettingsVersion++
	}
	return previous
}

func (h planHost) RestrictTo(user schema.OID) (restore func()) {
	previous, values, committed := h.SetActingUser(user), h.Settings.Values, h.Settings.Committed
	wasRestricted := h.Context.IsRestricted
	h.Context.IsRestricted = true
	return func() {
		h.Context.IsRestricted = wasRestricted
		h.Settings.Replace(values, committed)
		h.SetActingUser(previous)
	}
}

func (h planHost) DropPrivilegesTo(user schema.OID) (restore func()) {
	pair := membership{h.Txn.Schema.Catalog, h.Settings.GetUser(), user}
	if pair.member == user {
		return func() {}
	} else if pair != h.latestMembership {
		h.latestMembership, h.isMember = pair, pair.catalog.HasPrivilegesOf(pair.member, user)
	}
	if h.isMember {
		return h.RestrictTo(user)
	}
	return func() {}
}

// membership is the input of schema.Catalog.HasPrivilegesOf.
type membership struct {
	catalog      *schema.Catalog
	member, role schema.OID
}

func (h planHost) AllowCallsOf(author schema.OID) (previous schema.OID) {
	previous, h.Call.Author = h.Call.Author, author
	return previous
}

func (h planHost) ForbidWrites(relations []schema.OID) (restore func()) {
	previous := h.alteredRelations
	h.alteredRelations = slices.Concat(previous, relations)
	return func() { h.alteredRelations = previous }
}

// checkAlteredRelations enforces ForbidWrites. The locks of plan include actions that its assignments cannot cause,
// and its writers include tables that a foreign key only checks. A table that it can write is in both.
func (x *Executor) checkAlteredRelations(plan *Plan) error {
	for _, oid := range x.alteredRelations {
		if slices.Contains(plan.WriterTables, oid) && slices.Contains(plan.tableLocks, sessionlock.NewTableLock(oid, sessionlock.RowExclusive)) {
			return pgerror.New(pgerrcode.ObjectInUse, `cannot write to "%s" because a schema change in this session is processing its rows`,
				x.Txn.Schema.Catalog.GetTable(oid).Name)
		}
	}
	return nil
}

// GuessHome uses a bounded-stale read, which waits for no closed timestamp.
func (h planHost) GuessHome(index *table.Index, key []byte) clusterid.RegionID {
	txn := h.node.Store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	defer txn.Rollback()
	txn.BeginStatement(h.Txn.NewStatementOptions(maxGuessStaleness))
	keys := [][]byte{slices.Clone(key)}
	if err := table.SearchOtherHomes(h.Context.Ctx, txn, index.Layout.Homes, keys, kv.ReadOptions{}); err != nil {
		return clusterid.GlobalHome // The statement's own search follows, and reports the error if it lasts.
	}
	return kvkey.GetPartition(keys[0]).Home
}

func (h planHost) FinishAnalysis(writes bool) (analysis exec.Analysis, err error) {
	request, txn := &h.Txn.Request, h.Context.Txn
	if writes && request.IsSingleStatement && h.Context.Depth == 0 {
		if err := h.CommitTxn(); err != nil {
			return analysis, err
		}
		request.IsIrreversible, analysis.IsCommitted = true, true
	}
	analysis.Stats, analysis.ForwardedFrom = txn.Stats(), h.OriginRegion
	if h.OriginRegion != "" {
		analysis.CrossRegionRoundTrips++
	}
	return analysis, nil
}
