package exec

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

// getLocalFirst reads keys that exist in at most one home, and asks the other regions only for
// those that the local one lacks. Each group of scans lists all regions in order. A remote key is
// locked only once it is found, because any remote lock makes the transaction a global one.
func (r *indexReader) getLocalFirst(scans []kv.Scan, options kv.ReadOptions) error {
	localPosition := r.s.FindNearestHome(r.homes)
	getLocalIndex := func(index int) int { return index - index%len(r.homes) + localPosition }
	if err := r.getPoints(scans, options, func(i int) bool { return i == getLocalIndex(i) }); err != nil {
		return err
	}
	// A statement that locks one row, which is not here, is cheapest in that row's region.
	isForwarded := r.s.MayForward && r.read.Lock != kv.NoLock && len(scans) == len(r.homes) &&
		len(scans[getLocalIndex(0)].Pairs) == 0
	if isForwarded {
		home := r.s.Host.GuessHome(r.access.Index, scans[getLocalIndex(0)].Span.Start)
		isInHome := func(scan kv.Scan) bool { return kvkey.GetPartition(scan.Span.Start).Home == home }
		if err := forwardToFirst(scans, isInHome); err != nil {
			return err
		}
	}
	unlocked := options
	if options.Lock != kv.NoLock {
		unlocked = kv.ReadOptions{}
	}
	for i := range scans {
		if i != getLocalIndex(i) {
			scans[i].Pairs = scans[i].Pairs[:0]
		}
	}
	isMissing := func(index int) bool {
		group := scans[index-index%len(r.homes):][:len(r.homes)]
		return !slices.ContainsFunc(group, func(scan kv.Scan) bool { return len(scan.Pairs) > 0 })
	}
	err := kv.SearchHomes(unlocked, func(options kv.ReadOptions, isSelected func(clusterid.RegionID) bool) error {
		return r.getPoints(scans, options, func(i int) bool {
			return i != getLocalIndex(i) && isMissing(i) && isSelected(kvkey.GetPartition(scans[i].Span.Start).Home)
		})
	})
	if err == nil && isForwarded {
		err = forwardToFirst(scans, func(scan kv.Scan) bool { return len(scan.Pairs) > 0 })
	}
	if err != nil || options.Lock == kv.NoLock {
		return err
	}
	return r.getPoints(scans, options, func(i int) bool { return i != getLocalIndex(i) && len(scans[i].Pairs) > 0 })
}

// forwardToFirst returns the *kv.ForwardError for the first of scans that isTarget accepts, or nil.
func forwardToFirst(scans []kv.Scan, isTarget func(kv.Scan) bool) error {
	if index := slices.IndexFunc(scans, isTarget); index >= 0 {
		return &kv.ForwardError{Key: slices.Clone(scans[index].Span.Start)}
	}
	return nil
}
