package protocol

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// ExportDependency says that a command of the global log depends on what Region has logged from Since to Through, both
// inclusive. The command waits until the region's frontier has reached Through (X2), and is refused if a recovery has
// discarded one of those timestamps (X5).
type ExportDependency struct {
	Region         clusterid.RegionID
	Since, Through hlc.Timestamp
}

// Code implements codec.Message.
func (d *ExportDependency) Code(c *codec.Codec) {
	codec.Uint(c, &d.Region)
	codec.Int(c, &d.Since)
	codec.Int(c, &d.Through)
}

// ExportDependencies has at most one element for each region.
type ExportDependencies []ExportDependency

// Add widens the dependency on region to include timestamp.
func (l *ExportDependencies) Add(region clusterid.RegionID, timestamp hlc.Timestamp) {
	for i, known := range *l {
		if known.Region == region {
			(*l)[i] = ExportDependency{region, min(known.Since, timestamp), max(known.Through, timestamp)}
			return
		}
	}
	*l = append(*l, ExportDependency{region, timestamp, timestamp})
}
