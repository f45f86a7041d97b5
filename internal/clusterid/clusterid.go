// Package clusterid defines the identifiers of nodes, Raft groups and regions.
package clusterid

// NodeID identifies a node. Zero means none.
type NodeID uint32

// GroupID identifies a Raft group. Zero means none.
type GroupID uint32

// GlobalGroup is the group that holds every key homed in GlobalHome.
const GlobalGroup GroupID = 1

// RegionID is a region's 1-based position in the cluster's region list.
type RegionID uint8

const (
	// GlobalHome is the home of the rows of global tables.
	GlobalHome RegionID = 0
	// PrimaryRegion is the default home of tables and the preferred home of the global leader.
	PrimaryRegion RegionID = 1
)
