package table

import (
	"context"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// SequenceCall is a use of a sequence, which runs outside its caller's transaction.
type SequenceCall struct {
	// Relation is the sequence at the caller's snapshot.
	Relation *schema.Table
	// Catalogs, unless nil, replaces Relation by its latest committed version, so that a restart applies at once.
	Catalogs *schema.Cache
	// Options has the timeouts of the caller's statement.
	Options kv.StatementOptions
}

// runCall runs body in a read-only transaction, with the version of the sequence that applies to call.
func (s *Sequences) runCall(ctx context.Context, call SequenceCall, body func(kv.Txn, *schema.Table) error) error {
	var relation *schema.Table
	err := s.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		txn.BeginStatement(call.Options)
		relation = call.Relation
		if call.Catalogs != nil {
			catalog, err := call.Catalogs.GetCatalog(ctx, txn)
			if err != nil {
				return err
			}
			relation = catalog.GetTable(relation.OID)
		}
		if relation == nil {
			return nil
		}
		return body(txn, relation)
	})
	if err == nil && relation == nil {
		return pgerror.New(pgerrcode.SerializationFailure,
			`could not serialize access due to a concurrent drop of sequence "%s"`, call.Relation.Name)
	}
	return err
}

// checkGlobalRecovery returns the result of GetGlobalFenceTime. It fails unless txn sees the SkipLostValues of that
// recovery, before which the stored positions may be behind values that were drawn (S21).
func (s *Sequences) checkGlobalRecovery(ctx context.Context, txn kv.Txn) (fenceTime hlc.Timestamp, _ error) {
	if s.GetGlobalFenceTime != nil {
		fenceTime = s.GetGlobalFenceTime()
	}
	if fenceTime == 0 {
		return 0, nil
	}
	catalog, err := s.catalogs.GetCatalog(ctx, txn)
	if err == nil {
		err = catalog.CheckRecoveryFinished(int64(fenceTime), "sequences")
	}
	return fenceTime, err
}

// CheckPositionsRecovered fails with 58R01 if txn sees positions that a recovery of the global group has yet to advance.
func (s *Sequences) CheckPositionsRecovered(ctx context.Context, txn kv.Txn) error {
	_, err := s.checkGlobalRecovery(ctx, txn)
	return err
}

// ReadPosition returns the present position of the sequence.
func (s *Sequences) ReadPosition(ctx context.Context, call SequenceCall) (position SequencePosition, err error) {
	err = s.runCall(ctx, call, func(txn kv.Txn, relation *schema.Table) (err error) {
		if position, err = ReadUntrackedPosition(ctx, txn, relation.Sequence); err != nil {
			return err
		}
		return s.CheckPositionsRecovered(ctx, txn)
	})
	return position, err
}
