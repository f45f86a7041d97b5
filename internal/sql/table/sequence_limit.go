package table

import (
	"context"
	"errors"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// A recovery of the global group continues from the log of the survivors, which may be any one region. So nextval
// returns a value only if every region has its reservation, or if it is within the sequence's limit (S21).
//
// The limit is the intersection of skipRule.getSkippedRange over all states since one that every region has. Each
// change of the position or the rule narrows it by the state that it replaces, and only renewLimit widens it.
//
// It is the intersection of two rows. Schema changes write their own, since they would otherwise conflict with the
// nextval calls of their transaction. An absent row has all values.

const (
	positionLimitRow byte = iota
	schemaLimitRow
)

const (
	lowColumn  kvrow.ColumnID = 1
	highColumn kvrow.ColumnID = 2
	// ruleVersionColumn of schemaLimitRow counts its writes. That of positionLimitRow is the last one that it supersedes.
	ruleVersionColumn kvrow.ColumnID = 3
)

var errRuleChanged = errors.New("the skip rule of the sequence has changed")

// confirmation is the result of comparing a block with its limit.
type confirmation uint8

const (
	unconfirmed confirmation = iota
	// provisional blocks belong to a CREATE or RESTART that has not committed, and only its transaction may use them.
	provisional
	confirmed
)

type limitRow struct {
	valueRange
	ruleVersion int64
}

func getLimitKey(sequence schema.OID, rowIndex byte) []byte {
	return append(GetSystemKey(kvkey.UnleasedGlobal, schema.SequenceLimitIndex, int64(sequence)), rowIndex)
}

// ListLimitKeys returns the keys of positionLimitRow and schemaLimitRow, which outlast a RESTART.
func ListLimitKeys(sequence schema.OID) [][]byte {
	return [][]byte{getLimitKey(sequence, positionLimitRow), getLimitKey(sequence, schemaLimitRow)}
}

func decodeLimit(row kvrow.Row) (limit limitRow) {
	if row == nil {
		return limitRow{valueRange: allValues}
	}
	limit.low, _ = row.GetInt(lowColumn)
	limit.high, _ = row.GetInt(highColumn)
	limit.ruleVersion, _ = row.GetInt(ruleVersionColumn)
	return limit
}

// limitState is the stored state of a sequence at one snapshot.
type limitState struct {
	skipRule
	position                   SequencePosition
	generation                 int64
	positionLimit, schemaLimit limitRow
}

var trackedRead = kv.ReadOptions{Columns: kvrow.AllColumns, SkipsOptionalLocks: true}

func (r skipRule) readLimitState(ctx context.Context, txn kv.Txn, options kv.ReadOptions) (*limitState, error) {
	rows := make([]kvrow.Row, 4)
	err := txn.Get(ctx, append(ListSequenceKeys(r.relation.Sequence), ListLimitKeys(r.relation.OID)...), options, rows)
	lastValue, isCalled := decodeState(r.relation.Sequence, rows[0])
	generation, _ := rows[1].GetInt(generationColumn)
	return &limitState{r, SequencePosition{lastValue, isCalled}, generation, decodeLimit(rows[2]), decodeLimit(rows[3])}, err
}

func (r skipRule) writeLimit(txn kv.Txn, rowIndex byte, limit limitRow) error {
	row := kvrow.NewRow(nil).AppendInt(lowColumn, limit.low).AppendInt(highColumn, limit.high)
	return txn.Put(ListLimitKeys(r.relation.OID)[rowIndex], row.AppendInt(ruleVersionColumn, limit.ruleVersion), kvrow.AllColumns)
}

func (l *limitState) getSchemaLimit() valueRange {
	if l.schemaLimit.ruleVersion == l.positionLimit.ruleVersion {
		return allValues
	}
	return l.schemaLimit.valueRange
}

func (l *limitState) getLimit() valueRange { return l.positionLimit.intersectRange(l.getSchemaLimit()) }

// NarrowLimits records in txn the skip rules that differ between base and edited, of which changed lists the edits.
func NarrowLimits(ctx context.Context, txn kv.Txn, base, edited *schema.Catalog, changed []schema.OID) error {
	isAffected := map[schema.OID]bool{}
	for _, oid := range changed {
		for _, affected := range slices.Concat([]schema.OID{oid}, listDependencies(base, oid), listDependencies(edited, oid)) {
			isAffected[affected] = true
		}
	}
	// A change of any routine, trigger or name can start or end such a use.
	before, after := base.ListIndirectIntegerSequences(), edited.ListIndirectIntegerSequences()
	for _, oid := range slices.Concat(before, after) {
		_, wasUsed := slices.BinarySearch(before, oid)
		_, isUsed := slices.BinarySearch(after, oid)
		isAffected[oid] = isAffected[oid] || wasUsed != isUsed
	}
	isSelected := func(t *schema.Table) bool { return isAffected[t.OID] || isAffected[t.Sequence.OwnerTable] }
	oldRules := map[schema.OID]skipRule{}
	for _, rule := range listSkipRules(txn, base, isSelected) {
		oldRules[rule.relation.OID] = rule
	}
	for _, rule := range listSkipRules(txn, edited, isSelected) {
		rules := []skipRule{rule}
		if old, exists := oldRules[rule.relation.OID]; exists {
			if old.sequenceUse == rule.sequenceUse && HaveSameValues(old.relation.Sequence, rule.relation.Sequence) {
				continue
			}
			rules = append(rules, old)
		}
		for _, rule := range rules {
			if err := rule.narrowSchemaLimit(ctx, txn); err != nil {
				return err
			}
		}
	}
	return nil
}

// narrowSchemaLimit relies on the catalog lock. A later position is either higher, or from a setval, which records it.
func (r skipRule) narrowSchemaLimit(ctx context.Context, txn kv.Txn) error {
	options := trackedRead
	options.IsUntracked, options.SeeStatementWrites = true, true
	state, err := r.readLimitState(ctx, txn, options)
	if err != nil {
		return err
	}
	narrowed := state.getSchemaLimit().intersectRange(r.getSkippedRange(state.position))
	return r.writeLimit(txn, schemaLimitRow, limitRow{narrowed, state.schemaLimit.ruleVersion + 1})
}

// readLimitStates returns the committed states of the sequences that isSelected accepts, and their snapshot.
func (s *Sequences) readLimitStates(ctx context.Context, options kv.StatementOptions, isSelected func(*schema.Table) bool) (
	states []*limitState, snapshot hlc.Timestamp, err error,
) {
	err = s.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		txn.BeginStatement(options)
		catalog, err := s.catalogs.GetCatalog(ctx, txn)
		if err != nil {
			return err
		}
		states = nil
		for _, rule := range listSkipRules(txn, catalog, isSelected) {
			state, err := rule.readLimitState(ctx, txn, trackedRead)
			if err != nil {
				return err
			}
			states = append(states, state)
		}
		snapshot = txn.ReadTimestamp()
		return nil
	})
	return states, snapshot, err
}

func matchState(relation *schema.Table) func(*schema.Table) bool {
	return func(t *schema.Table) bool {
		return t.OID == relation.OID && t.Sequence.StateID == relation.Sequence.StateID
	}
}

// movePosition commits move, which locks and replaces the position of relation. It narrows the limit by the replaced
// position, and by assigned unless that is nil.
func (s *Sequences) movePosition(
	ctx context.Context, relation *schema.Table, options kv.StatementOptions, assigned *SequencePosition, move func(kv.Txn) error,
) error {
	for {
		// This is a separate transaction, because a commit would lock the schema version, which the caller may hold.
		committed, _, err := s.readLimitStates(ctx, options, matchState(relation))
		if err != nil {
			return err
		}
		err = s.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
			txn.BeginStatement(options)
			if err := move(txn); err != nil || len(committed) == 0 {
				return err
			}
			return committed[0].narrowPositionLimit(ctx, txn, assigned)
		})
		if !errors.Is(err, errRuleChanged) {
			return err
		}
	}
}

// narrowPositionLimit reads the position that the current statement of txn has replaced.
func (l *limitState) narrowPositionLimit(ctx context.Context, txn kv.Txn, assigned *SequencePosition) error {
	current, err := l.readLimitState(ctx, txn, trackedRead)
	if err != nil {
		return err
	} else if current.schemaLimit != l.schemaLimit {
		return errRuleChanged
	}
	skipped := l.getSkippedRange(current.position)
	if assigned != nil {
		skipped = skipped.intersectRange(l.getSkippedRange(*assigned))
	}
	if skipped.containsRange(current.getLimit()) {
		return nil
	}
	return l.writeLimit(txn, positionLimitRow, limitRow{current.positionLimit.intersectRange(skipped), current.positionLimit.ruleVersion})
}

// confirmBlocks returns unconfirmed if one of blocks exceeds the limit of relation, and a region may lack its reservation.
func (s *Sequences) confirmBlocks(relation *schema.Table, blocks []block) (confirmation, error) {
	states, snapshot, err := s.readLimitStates(s.ctx, kv.StatementOptions{}, matchState(relation))
	exceedsLimit := func(b block) bool {
		last := b.next + (b.count-1)*b.key.increment
		return !states[0].getLimit().containsRange(valueRange{min(b.next, last), max(b.next, last)})
	}
	switch {
	case err != nil:
		return unconfirmed, err
	case len(states) == 0:
		return provisional, nil
	case slices.ContainsFunc(blocks, exceedsLimit) && !s.isInEveryRegion(s.ctx, snapshot):
		return unconfirmed, nil
	}
	return confirmed, nil
}

func (s *Sequences) isInEveryRegion(ctx context.Context, snapshot hlc.Timestamp) bool {
	return s.ConfirmGlobalLog == nil || s.ConfirmGlobalLog(ctx, snapshot)
}

func newLimitError(relation *schema.Table) error {
	return pgerror.New(pgerror.RegionUnavailable, `nextval: further values of sequence "%s" need every region, `+
		"because a recovery of the global group in an unreachable one would repeat them", relation.Name)
}

func (l *limitState) renewLimit(txn kv.Txn) error {
	return l.writeLimit(txn, positionLimitRow, limitRow{l.getSkippedRange(l.position), l.schemaLimit.ruleVersion})
}

// RenewLimits widens each limit that leaves less than half of the skipped values, unless a region is unreachable.
func (s *Sequences) RenewLimits(ctx context.Context) error {
	states, snapshot, err := s.readLimitStates(ctx, kv.StatementOptions{}, acceptAll)
	states = slices.DeleteFunc(states, func(l *limitState) bool {
		return l.getLimit().containsRange(l.getUsedRange(l.position, l.countSkippedValues(l.position)/2))
	})
	if err != nil || len(states) == 0 || !s.isInEveryRegion(ctx, snapshot) {
		return err
	}
	return s.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		for _, state := range states {
			current, err := state.readLimitState(ctx, txn, trackedRead)
			// Within one generation and rule, the skipped range only grows.
			if err == nil && current.generation == state.generation && current.schemaLimit == state.schemaLimit {
				err = state.renewLimit(txn)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
