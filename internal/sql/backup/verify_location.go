package backup

import (
	"context"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
)

func readLocation(ctx context.Context, description *jobspb.Location) (*location, *locationManifest, error) {
	l, err := openLocation(description)
	if err != nil {
		return nil, nil, err
	}
	manifest, err := l.readManifest(ctx, manifestName)
	return l, manifest, err
}

// VerifyLocation reads every file of a backup. It needs no cluster.
func VerifyLocation(ctx context.Context, description *jobspb.Location) (Summary, error) {
	l, manifest, err := readLocation(ctx, description)
	if err != nil {
		return Summary{}, err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < len(manifest.Files) && ctx.Err() == nil; i++ {
		reads.Go(func() error {
			return l.visitFile(ctx, manifest, &manifest.Files[i], func(kv.Pair) error { return nil })
		})
	}
	return manifest.summarize(), reads.Wait()
}

// StreamRegion writes the rows that a backup has of one region as a stream, for OpenRegionSource.
func StreamRegion(ctx context.Context, description *jobspb.Location, region string, output io.Writer) error {
	l, manifest, err := readLocation(ctx, description)
	if err != nil {
		return err
	}
	writer, err := startStream(output, &manifest.Manifest)
	home, _ := schema.FindRegion(manifest.Regions, region)
	for i := 0; i < len(manifest.Files) && err == nil; i++ {
		if file := &manifest.Files[i]; kvkey.GetPartition(file.Start).Home == home {
			var builder batchBuilder
			err = l.visitFile(ctx, manifest, file, func(pair kv.Pair) error {
				return builder.addPair(kv.Pair{Key: replacePrefix(file.Start[:kvkey.IndexPrefixLength], pair.Key), Row: pair.Row}, writer)
			})
			if err == nil {
				err = builder.flush(writer)
			}
		}
	}
	if err != nil {
		return err
	}
	return writer.writeFrame(endFrame, nil)
}
