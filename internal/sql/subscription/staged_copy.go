package subscription

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// No truncation undoes the copy into a table that has rows, a trigger or another subscription, and the publisher's snapshot ends
// with its connection. So the worker first stages the text of such a table: it stores it in chunks, under an index of its own.
// Each part of the load then commits with its offset in that text, from which any later worker continues.
//
// The text has the rows of all homes. It is encrypted, with a key in another home, so that no region stores readable rows of
// another's unreplicated table.

const (
	stagedChunkBytes                     = 256 << 10
	stagedChunksPerCommit                = 16
	encryptionKeyBytes                   = 32
	stagedColumn          kvrow.ColumnID = 1
	// encryptionKeyIndex stands for the encryption key where a function takes the index of a chunk.
	encryptionKeyIndex = -1
)

var errStagedCopyLost = jobs.MarkFinal(pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
	"its staged rows were lost with their region: empty the table and subscribe again"))

// staging is the part of progress that describes a staged text. The zero value stands for none.
type staging struct {
	// prefixes has the index prefix of the chunks, and then that of the encryption key.
	prefixes string
	// columns has the name of each column of the text, followed by a NUL.
	columns string
	// loadedBytes of byteCount have been loaded. Both are zero until the first part commits.
	byteCount, loadedBytes int64
}

func (s staging) getKey(chunkIndex int64) []byte {
	prefix := s.prefixes[:kvkey.IndexPrefixLength]
	if chunkIndex == encryptionKeyIndex {
		prefix = s.prefixes[kvkey.IndexPrefixLength:]
	}
	return types.AppendKey([]byte(prefix), types.NewInt(chunkIndex), types.KeyOrder{})
}

func (s staging) listColumns() []string {
	names := strings.Split(s.columns, "\x00")
	return names[:len(names)-1]
}

// discard reclaims the storage of s once txn commits.
func (s staging) discard(txn kv.Txn, subscription *schema.Subscription) error {
	if s.prefixes == "" {
		return nil
	}
	storage := slices.CompactFunc(slices.Collect(slices.Chunk([]byte(s.prefixes), kvkey.IndexPrefixLength)), slices.Equal)
	return ddl.DiscardStorage(txn, storage, subscription.Owner, "staged rows of subscription "+subscription.Name)
}

// listPrimaryPrefixes returns those under which target and its partitions accept rows. If some are unreplicated, it omits the others.
func (w *worker) listPrimaryPrefixes(target *schema.Table) (prefixes [][]byte) {
	tables := slices.DeleteFunc(append(w.catalog.ListDescendants(target), target), func(t *schema.Table) bool { return t.PartitionKey != nil })
	if slices.ContainsFunc(tables, (*schema.Table).IsUnreplicated) {
		tables = slices.DeleteFunc(tables, func(t *schema.Table) bool { return !t.IsUnreplicated() })
	}
	for _, t := range tables {
		layout := table.NewLayout(t, w.catalog.GetRegions(w.service.Store.InitialRegions()))
		for _, home := range layout.Homes {
			if !slices.Contains(w.catalog.ListReadOnlyRegions(), home) {
				prefixes = append(prefixes, layout.Primary().AppendPrefix(nil, home))
			}
		}
	}
	return prefixes
}

// allocateStaging commits new prefixes, in the keyspaces of candidates. It prefers the worker's region for the chunks.
func (w *worker) allocateStaging(ctx context.Context, candidates [][]byte) error {
	var storageID schema.OID
	err := w.execution.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := w.service.Catalogs.LockCatalog(ctx, txn)
		if err == nil {
			storageID, err = catalog.ReserveOIDRange(txn, 1)
		}
		return err
	})
	if err != nil {
		return err
	}
	isLocal := func(prefix []byte) bool { return kvkey.GetPartition(prefix).Home == w.service.Host.Region }
	chunkPrefix := candidates[max(0, slices.IndexFunc(candidates, isLocal))]
	keyPrefix, partition := chunkPrefix, kvkey.GetPartition(chunkPrefix)
	isElsewhere := func(prefix []byte) bool { return kvkey.GetPartition(prefix).Home != partition.Home }
	if index := slices.IndexFunc(candidates, isElsewhere); index >= 0 && partition.Class == 0 {
		keyPrefix = candidates[index]
	}
	next := w.progress
	for _, prefix := range [][]byte{chunkPrefix, keyPrefix} {
		next.staging.prefixes += string(binary.BigEndian.AppendUint32(slices.Clone(prefix[:kvkey.KeyspacePrefixLength]), storageID))
	}
	if err := w.begin(ctx); err != nil {
		return err
	}
	return w.commit(ctx, next)
}

// chunkCipher encrypts each chunk with its index as the nonce. Each staging has its own key.
type chunkCipher struct{ cipher.AEAD }

func newChunkCipher(key []byte) (chunkCipher, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return chunkCipher{}, err
	}
	aead, err := cipher.NewGCM(block)
	return chunkCipher{aead}, err
}

func (c chunkCipher) getNonce(chunkIndex int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, c.NonceSize()-8), uint64(chunkIndex))
}

// stageText stores input under the prefixes of the progress, and returns its length.
func (w *worker) stageText(ctx context.Context, input io.Reader) (byteCount int64, err error) {
	key := make([]byte, encryptionKeyBytes)
	_, _ = rand.Read(key) // It never fails.
	encryption, err := newChunkCipher(key)
	if err == nil {
		err = w.writeChunks(ctx, encryptionKeyIndex, [][]byte{key})
	}
	for buffer := new(bytes.Buffer); err == nil; buffer.Reset() {
		length, readErr := io.CopyN(buffer, input, stagedChunksPerCommit*stagedChunkBytes)
		isLast := readErr == io.EOF
		if readErr != nil && !isLast {
			return 0, readErr
		}
		firstIndex := byteCount / stagedChunkBytes
		var chunks [][]byte
		for text := range slices.Chunk(buffer.Bytes(), stagedChunkBytes) {
			chunks = append(chunks, encryption.Seal(nil, encryption.getNonce(firstIndex+int64(len(chunks))), text, nil))
		}
		if byteCount, err = byteCount+length, w.writeChunks(ctx, firstIndex, chunks); isLast {
			break
		}
	}
	return byteCount, err
}

func (w *worker) writeChunks(ctx context.Context, firstIndex int64, chunks [][]byte) error {
	return w.execution.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) (err error) {
		for i := 0; i < len(chunks) && err == nil; i++ {
			err = txn.Put(w.progress.staging.getKey(firstIndex+int64(i)), kvrow.NewRow(nil).AppendBytes(stagedColumn, chunks[i]), kvrow.AllColumns)
		}
		return err
	})
}

func (w *worker) readChunk(ctx context.Context, staged staging, chunkIndex int64) (chunk []byte, err error) {
	var rows [1]kvrow.Row
	err = w.execution.RunTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		return txn.Get(ctx, [][]byte{staged.getKey(chunkIndex)}, kv.ReadOptions{Columns: kvrow.AllColumns}, rows[:])
	})
	fields := rows[0].Fields()
	if err == nil && !fields.SeekColumn(stagedColumn) {
		err = errStagedCopyLost
	}
	return fields.Bytes, err
}

// writeStagedText writes the text of staged to output, from its loadedBytes on.
func (w *worker) writeStagedText(ctx context.Context, staged staging, output io.Writer) error {
	key, err := w.readChunk(ctx, staged, encryptionKeyIndex)
	if err != nil {
		return err
	}
	encryption, err := newChunkCipher(key)
	for offset := staged.loadedBytes; offset < staged.byteCount && err == nil; {
		chunkIndex := offset / stagedChunkBytes
		chunk, err := w.readChunk(ctx, staged, chunkIndex)
		if err != nil {
			return err
		} else if chunk, err = encryption.Open(nil, encryption.getNonce(chunkIndex), chunk, nil); err != nil {
			return errStagedCopyLost
		}
		length, err := output.Write(chunk[offset%stagedChunkBytes:])
		if offset += int64(length); err != nil {
			return err
		}
	}
	return err
}

// loadStagedText loads the rest of l.staged.
func (l *tableLoad) loadStagedText(ctx context.Context) error {
	staged := l.staged
	return l.pipeText(ctx, func(ctx context.Context, output io.Writer) error { return l.writeStagedText(ctx, staged, output) },
		func(input io.Reader) error { return l.loadRows(ctx, input) })
}

// finishStagedCopy continues the load that an earlier worker has begun. It discards a text of which no part has committed, since
// the publisher may have corrected a row meanwhile.
func (w *worker) finishStagedCopy(ctx context.Context) error {
	staged := w.progress.staging
	if staged.prefixes == "" {
		return nil
	}
	for _, entry := range w.subscription.Tables {
		if target := w.catalog.GetTable(entry.Table); target != nil && !entry.IsRemoved && staged.loadedBytes > 0 && entry.CopyID == w.progress.partialCopyID {
			load := &tableLoad{
				worker: w, table: target, name: getTableName(w.catalog, target), columns: staged.listColumns(), snapshot: w.progress.position, staged: staged,
			}
			return load.run(func() error { return load.loadStagedText(ctx) })
		}
	}
	next := w.progress
	if next.staging = (staging{}); staged.loadedBytes > 0 {
		next.partialCopyID = 0
	}
	if err := w.begin(ctx); err != nil {
		return err
	}
	return w.commit(ctx, next)
}
