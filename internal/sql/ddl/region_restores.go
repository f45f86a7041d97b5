package ddl

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

// RestoreKind is the kind of the jobs that load storage to which no descriptor refers yet.
const RestoreKind = "restore"

// rollBackRestores fails the restores that have storage in the region, whose checkpoints may count rows that it no longer
// has. event is what happens to the region.
func (e *RegionEditor) rollBackRestores(ctx context.Context, txn kv.Txn, event string) error {
	isInRegion := func(prefix []byte) bool { return kvkey.GetPartition(prefix).Home == e.region }
	usesRegion := func(encoded []byte) bool {
		payload := new(jobspb.Restore)
		return proto.Unmarshal(encoded, payload) != nil || slices.ContainsFunc(payload.Keys, isInRegion)
	}
	return jobs.RollBackKind(ctx, txn, RestoreKind, usesRegion, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
		"nothing was restored, because a region of the restored rows was %s meanwhile; start the restore again", event))
}
