// Package clusterversion numbers the formats of messages and stored data. docs/formats.md describes how to change one.
//
// A cluster has one active version, which its global log stores (topology.ClusterVersion). A binary reads the formats of
// all versions in its Supported range, and writes a format only if its version is active. So the binaries of two
// consecutive releases can share a cluster, and open each other's data directories, until the upgrade is finalized.
package clusterversion

import (
	"fmt"

	"regionsql/internal/base/codec"
)

// Version is a cluster version. A release that changes a format adds one.
type Version uint8

// First is the version of release 0.4.0. The data of earlier releases gets it when a node opens that data.
const First Version = 5

// Version6 is the version of release 0.5.0.
const Version6 Version = 6

// Supported is the range of this binary. Its Oldest is at most the Latest of the previous release.
var Supported = Range{Oldest: First, Latest: Version6}

// Range is an inclusive range of versions.
type Range struct{ Oldest, Latest Version }

// Code implements codec.Message.
func (r *Range) Code(c *codec.Codec) {
	codec.Uint(c, &r.Oldest)
	codec.Uint(c, &r.Latest)
}

// Overlaps reports whether r and other have a version in common.
func (r Range) Overlaps(other Range) bool {
	return r.Oldest <= other.Latest && other.Oldest <= r.Latest
}

func (r Range) String() string {
	if r.Oldest == r.Latest {
		return fmt.Sprintf("version %d", r.Latest)
	}
	return fmt.Sprintf("versions %d to %d", r.Oldest, r.Latest)
}

// CheckSupport returns an error unless a binary with the range r supports version. owner names what has that version.
func (r Range) CheckSupport(owner string, version Version) error {
	switch {
	case version > r.Latest:
		return fmt.Errorf("%s has cluster version %d, but the node's binary supports only %v; install a newer release",
			owner, version, r)
	case version < r.Oldest:
		return fmt.Errorf("%s has cluster version %d, but the node's binary supports only %v; first upgrade to the "+
			"release of cluster version %d, and run regionsql upgrade finalize", owner, version, r, version+1)
	}
	return nil
}
