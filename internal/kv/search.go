package kv

import (
	"errors"
	"fmt"
	"slices"

	"regionsql/internal/clusterid"
)

// PartitionedError ends a read with ReadOptions.ReportsPartition. The transaction stays usable.
type PartitionedError struct{ Home clusterid.RegionID }

func (e *PartitionedError) Error() string { return fmt.Sprintf("kv: region %d is unreachable", e.Home) }

// SearchHomes looks for keys that each exist in at most one home. It waits for a partitioned region only
// if some key is in no other. search must read, with the options that it gets, the keys that it has not
// found yet in the homes that isSelected accepts.
func SearchHomes(options ReadOptions, search func(options ReadOptions, isSelected func(clusterid.RegionID) bool) error) error {
	var partitioned []clusterid.RegionID
	isPartitioned := func(home clusterid.RegionID) bool { return slices.Contains(partitioned, home) }
	reporting := options
	reporting.ReportsPartition = true
	for {
		err := search(reporting, func(home clusterid.RegionID) bool { return !isPartitioned(home) })
		failure, hasFoundPartition := errors.AsType[*PartitionedError](err)
		switch {
		case hasFoundPartition && !isPartitioned(failure.Home):
			partitioned = append(partitioned, failure.Home)
		case err != nil || len(partitioned) == 0:
			return err
		default:
			return search(options, isPartitioned)
		}
	}
}
