package jobs

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Every node stores a job's progress, which has keys of rows. If those have read_replicas = 0, the progress is encrypted
// with a key that is itself such a row of their region. All jobs share it, so the end of a job does not need that region.

const progressKeyBytes = 32

// ProgressStore keeps such progress outside of the cluster instead. It is for a job whose outputs must outlast the region.
type ProgressStore interface {
	// SaveProgress stores data durably, under a name that no other call gets.
	SaveProgress(ctx context.Context, data []byte) (name string, err error)
	LoadProgress(ctx context.Context, name string) ([]byte, error)
}

// errProgressKeyLost follows the loss or the drop of the key's region.
var errProgressKeyLost = errors.New("the key of a job's checkpoint no longer exists")

func hasUnreplicatedSpan(passes []Pass, home clusterid.RegionID) bool {
	return home != clusterid.GlobalHome && slices.ContainsFunc(passes, func(pass Pass) bool {
		return slices.ContainsFunc(pass.Spans, func(span kvkey.Span) bool {
			return kvkey.GetPartition(span.Start) == kvkey.Partition{Home: home}
		})
	})
}

func (l lease) needsSealing(p *homeProgress) bool {
	if !p.hasUnreplicatedRows || l.registry.config.Router == nil {
		return false
	}
	view := l.registry.config.Router.GetTopology()
	return len(view.Regions) > 1 && view.IsVersionActive(clusterversion.Version6)
}

// getOrCreateCipher reads the key of p.home once for each Execution.
func (l lease) getOrCreateCipher(ctx context.Context, p *homeProgress) (cipher.AEAD, error) {
	if known := p.sealer.Load(); known != nil {
		return *known, nil
	}
	var secret []byte
	key := kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: p.home}, kvkey.JobKeyspace, progressKeyIndex)
	err := l.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		// A read of a dropped region fails with 40001 at every snapshot, which would be retried without end.
		if router := l.registry.config.Router; router != nil && router.GetTopology().IsRegionDropped(p.home) {
			return errProgressKeyLost
		}
		row, err := getRow(ctx, txn, key, kv.ReadOptions{Columns: kvrow.AllColumns})
		if err != nil || row != nil {
			secret = slices.Clone(findColumn(row, messageColumn))
			return err
		}
		secret = make([]byte, progressKeyBytes)
		_, _ = rand.Read(secret) // It never fails.
		return txn.Put(key, kvrow.NewRow(nil).AppendBytes(messageColumn, secret), kvrow.AllColumns)
	})
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	sealer, err := cipher.NewGCMWithRandomNonce(block)
	if err == nil {
		p.sealer.Store(&sealer)
	}
	return sealer, err
}

// findColumn returns nil if row is nil or lacks column.
func findColumn(row kvrow.Row, column kvrow.ColumnID) []byte {
	if row == nil {
		return nil
	}
	for fields := row.Fields(); fields.Next(); {
		if fields.Column == column {
			return fields.Bytes
		}
	}
	return nil
}

// encodeProgress returns the row of a checkpoint or of outputs.
func (l lease) encodeProgress(ctx context.Context, p *homeProgress, message proto.Message) (kvrow.Row, error) {
	if !l.needsSealing(p) {
		return encodeRow(message)
	}
	encoded, err := proto.Marshal(message)
	if err != nil {
		return nil, err
	}
	row, err := encodeRow(removeKeys(message))
	if err != nil {
		return nil, err
	}
	if p.store != nil {
		name, err := p.store.SaveProgress(ctx, encoded)
		return row.AppendBytes(referenceColumn, []byte(name)), err
	}
	sealer, err := l.getOrCreateCipher(ctx, p)
	if err != nil {
		return nil, err
	}
	return row.AppendBytes(sealedColumn, sealer.Seal(nil, nil, encoded, nil)), nil
}

// removeKeys returns the part of message that a Status needs.
func removeKeys(message proto.Message) proto.Message {
	checkpoint, isCheckpoint := proto.Clone(message).(*jobspb.Checkpoint)
	if !isCheckpoint {
		return new(jobspb.Outputs)
	}
	for _, span := range checkpoint.Remaining {
		span.Start, span.End = nil, nil
	}
	return checkpoint
}

// decodeProgress reverses encodeProgress.
func decodeProgress[M any, P messagePointer[M]](ctx context.Context, l lease, p *homeProgress, row kvrow.Row) (P, error) {
	var encoded []byte
	var err error
	if name := findColumn(row, referenceColumn); name != nil {
		encoded, err = p.store.LoadProgress(ctx, string(name))
	} else if sealed := findColumn(row, sealedColumn); sealed != nil {
		encoded, err = l.unsealProgress(ctx, p, sealed)
	} else {
		return decodeRow[M, P](row)
	}
	if err != nil {
		return nil, err
	}
	return decodeRow[M, P](kvrow.NewRow(nil).AppendBytes(messageColumn, encoded))
}

func (l lease) unsealProgress(ctx context.Context, p *homeProgress, sealed []byte) ([]byte, error) {
	sealer, err := l.getOrCreateCipher(ctx, p)
	if err != nil {
		return nil, err
	}
	encoded, err := sealer.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, errProgressKeyLost
	}
	return encoded, nil
}
