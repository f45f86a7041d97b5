package logical

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

var descriptorIndex = changelog.GetIndexID(schema.DescriptorSpan.Start)

// DecoderConfig configures a Decoder.
type DecoderConfig struct {
	Options Options
	// Start is the position that the client asks for. The slot's confirmed position applies if that is later.
	Start LSN
	// Through, unless zero, is the timestamp of the last commit to decode.
	Through hlc.Timestamp
	// Environment and Context format values and evaluate row filters.
	Environment         *plan.Environment
	Context             *exec.Context
	InitialRegions      []string
	CreateTemporaryFile func() (exec.TemporaryFile, error)
	// Output receives each message of the plugin, which it must not retain.
	Output func(position LSN, transactionID uint32, message []byte) error
	// KeepAlive, unless nil, is called at intervals while a large transaction is being sorted.
	KeepAlive func() error
}

// Decoder turns the changes of a slot into transactions. It follows the catalog through the same stream, in which the
// descriptors precede the rows of their commit.
type Decoder struct {
	DecoderConfig
	hold   *Hold
	slot   Slot
	plugin plugin

	// descriptors has the rows of catalog, and of a schema change that hasNewDescriptors announces.
	descriptors       map[string]kvrow.Row
	hasNewDescriptors bool
	catalog           *schema.Catalog
	// catalogAt is the timestamp of the last commit that catalog reflects. checkedAt is that of the catalog which had
	// every requested publication.
	catalogAt, checkedAt hlc.Timestamp
	relations            relationSet

	stream *feed.Stream
	// streamed has the indexes that stream selects.
	streamed changelog.IndexSet
	// readsAllShards is set once a relation has had a shardEncoding.
	readsAllShards bool
	// changes is the rest of the last batch, which had resolved.
	changes  []feed.Change
	resolved hlc.Timestamp
	// position is the timestamp through which every commit is decoded.
	position hlc.Timestamp
	txn      transaction
}

// NewDecoder returns a decoder of the slot, which the caller must close.
func (h *Hold) NewDecoder(ctx context.Context, config DecoderConfig) (_ *Decoder, err error) {
	defer func() { err = h.convertGap(ctx, err) }()
	defer pgerror.RecoverRaised(&err)
	d := &Decoder{DecoderConfig: config, hold: h, slot: h.slot}
	d.txn.initialize(d)
	if config.Through == 0 {
		d.Through = hlc.MaxTimestamp
	}
	d.plugin = newPlugin(d.slot.Plugin, &config)
	pgerror.Raise(d.readDescriptors(ctx))
	if _, missing := d.plugin.listPublications(d.decodeCatalog(), d.slot.Database); missing != "" {
		return nil, newMissingPublicationError(missing)
	}
	// Another node's clock may be ahead, but a position beyond that is not from this cluster.
	if d.position = max(d.slot.Feed.Confirmed, config.Start.GetResolved()); d.position > d.checkedAt {
		return nil, pgerror.New(pgerrcode.InvalidParameterValue,
			"requested starting point %v is ahead of the current position %v", config.Start, GetEndLSN(d.checkedAt))
	}
	pgerror.Raise(d.undoSchemaChanges(ctx))
	d.catalogAt = d.position
	d.loadRelations()
	d.openStream(d.position, changelog.IndexSet{})
	return d, nil
}

func newMissingPublicationError(name string) error {
	return pgerror.New(pgerrcode.UndefinedObject, `publication "%s" does not exist`, name)
}

// readDescriptors reads the current ones, at a snapshot that no node's clock had passed before.
func (d *Decoder) readDescriptors(ctx context.Context) error {
	return kv.RunTransaction(ctx, d.hold.node.Feeds.Store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		if err := txn.RequireSnapshot(ctx, kv.FixedSnapshot); err != nil {
			return err
		}
		d.descriptors, d.checkedAt = map[string]kvrow.Row{}, txn.ReadTimestamp()
		for scans := []kv.Scan{{Span: schema.DescriptorSpan}}; !scans[0].Done; {
			if err := txn.Scan(ctx, scans, kv.ReadOptions{Columns: kvrow.AllColumns}); err != nil {
				return err
			}
			for _, pair := range scans[0].Pairs {
				d.descriptors[string(pair.Key)] = pair.Row
			}
		}
		return nil
	})
}

// undoSchemaChanges takes the descriptors from checkedAt back to position.
func (d *Decoder) undoSchemaChanges(ctx context.Context) error {
	stream := d.hold.node.Feeds.Open(feed.Options{
		After: d.position, Homes: []clusterid.RegionID{clusterid.GlobalHome}, Indexes: changelog.IndexSet{descriptorIndex: true},
	})
	defer stream.Close()
	isUndone := map[string]bool{}
	for resolved := d.position; resolved < d.checkedAt; {
		batch, err := stream.Next(ctx)
		if err != nil {
			return err
		}
		for _, change := range batch.Changes {
			if key := string(change.Key); !isUndone[key] {
				isUndone[key], d.descriptors[key] = true, change.Old
			}
		}
		resolved = batch.Resolved
	}
	return nil
}

func (d *Decoder) decodeCatalog() *schema.Catalog {
	maps.DeleteFunc(d.descriptors, func(_ string, row kvrow.Row) bool { return row == nil })
	d.catalog = pgerror.Must(schema.DecodeCatalog(d.descriptors, d.catalog))
	return d.catalog
}

// loadRelations takes a publication that does not exist yet, or not for a while, for an empty one.
func (d *Decoder) loadRelations() {
	_, missing := d.plugin.listPublications(d.decodeCatalog(), d.slot.Database)
	if missing != "" && d.catalogAt > d.checkedAt {
		pgerror.Raise(newMissingPublicationError(missing))
	}
	d.relations = d.listRelations(d.catalog)
}

// openStream selects indexes and those of the relations, with their operation records.
func (d *Decoder) openStream(after hlc.Timestamp, indexes changelog.IndexSet) {
	if d.stream != nil {
		d.stream.Close()
	}
	d.streamed = changelog.IndexSet{descriptorIndex: true}
	d.relations.addIndexesTo(indexes)
	for index := range indexes {
		d.streamed[index], d.streamed[index.GetOperationIndex()] = true, true
	}
	d.changes, d.resolved = nil, after
	options := feed.Options{After: after, Homes: d.slot.Feed.Homes, Indexes: d.streamed, SharedIndex: descriptorIndex}
	if !d.readsAllShards {
		options.Shard = d.slot.Shard
	}
	d.stream = d.hold.node.Feeds.Open(options)
}

// Close releases the stream and the temporary files.
func (d *Decoder) Close() {
	d.stream.Close()
	d.txn.reset(0)
}

// GetPosition returns the timestamp through which Output has received every commit.
func (d *Decoder) GetPosition() hlc.Timestamp { return d.position }

// NeedsBatch reports whether DecodeNext will wait for the stream.
func (d *Decoder) NeedsBatch() bool { return len(d.changes) == 0 }

// DecodeNext decodes at most one transaction, or a part of one. If it returns the cause of ctx, it may be called again.
func (d *Decoder) DecodeNext(ctx context.Context) (err error) {
	defer pgerror.RecoverRaised(&err)
	if d.NeedsBatch() {
		batch, err := d.stream.Next(ctx)
		if err != nil {
			return d.hold.convertGap(context.WithoutCancel(ctx), err)
		}
		d.changes, d.resolved = batch.Changes, batch.Resolved
	}
	if d.txn.timestamp == 0 && len(d.changes) > 0 {
		if d.changes[0].Timestamp > d.Through {
			d.position = max(d.position, d.Through)
			return nil
		}
		d.txn.reset(d.changes[0].Timestamp)
	}
	for len(d.changes) > 0 && d.changes[0].Timestamp == d.txn.timestamp {
		d.decodeFirstChange()
	}
	isComplete := func() bool { return d.txn.timestamp != 0 && (len(d.changes) > 0 || d.resolved >= d.txn.timestamp) }
	if isComplete() && d.hasNewDescriptors {
		d.applySchemaChange()
	}
	if isComplete() {
		d.txn.commit()
		d.position = d.txn.timestamp
		d.txn.reset(0)
	}
	if d.txn.timestamp == 0 && len(d.changes) == 0 {
		d.position = max(d.position, min(d.resolved, d.Through))
	}
	return nil
}

func (d *Decoder) decodeFirstChange() {
	change := &d.changes[0]
	switch index := changelog.GetIndexID(change.Key); {
	case index == descriptorIndex.GetOperationIndex():
		if change.Timestamp > d.catalogAt {
			d.txn.catalogs.changes = pgerror.Must(schema.AppendCatalogRecord(d.txn.catalogs.changes, change.Key, change.New))
			d.hasNewDescriptors = true
		}
	case index != descriptorIndex && d.hasNewDescriptors:
		d.applySchemaChange()
		return
	case index != descriptorIndex:
		d.txn.addChange(change)
	case change.Timestamp > d.catalogAt:
		d.descriptors[string(change.Key)], d.hasNewDescriptors = slices.Clone(change.New), true
	}
	d.changes = d.changes[1:]
}

// applySchemaChange precedes the rows of the current transaction. It reads that again if the stream omits some.
func (d *Decoder) applySchemaChange() {
	previous, previousCatalog, indexes := d.relations, d.catalog, changelog.IndexSet{}
	hadAllShards := d.readsAllShards
	d.catalogAt, d.hasNewDescriptors = d.txn.timestamp, false
	d.loadRelations()
	if history := &d.txn.catalogs; len(history.changes) > 0 {
		indexes = history.start(d, previousCatalog, previous)
		d.txn.net.addStorageChanges(previous, history.selectRelations(d.relations, false), history.relations)
	} else {
		history.relations = d.relations
		previous.addIndexesTo(indexes)
		d.txn.net.addStorageChanges(previous, d.relations, nil)
	}
	d.relations.addIndexesTo(indexes)
	for index := range indexes {
		if !d.streamed[index] || d.readsAllShards != hadAllShards {
			d.openStream(d.txn.timestamp-1, indexes)
			return
		}
	}
}

// Decode decodes the slot through config.Through, or until isFull returns true after a transaction, and returns the
// position. It fails with 58R01 if the stream does not advance for timeout.
func (h *Hold) Decode(ctx context.Context, config DecoderConfig, timeout time.Duration, isFull func() bool) (hlc.Timestamp, error) {
	d, err := h.NewDecoder(ctx, config)
	if err != nil {
		return 0, err
	}
	defer d.Close()
	errStalled := pgerror.New(pgerror.RegionUnavailable, `replication slot "%s" waits for an unavailable region`, h.slot.Name)
	for err == nil && d.position < d.Through && (d.txn.timestamp != 0 || !isFull()) {
		waitCtx, cancel := context.WithTimeoutCause(ctx, timeout, errStalled)
		err = cmp.Or(d.DecodeNext(waitCtx), context.Cause(ctx))
		cancel()
	}
	return d.position, err
}
