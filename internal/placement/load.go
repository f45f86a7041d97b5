package placement

import (
	"maps"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication"
)

const (
	// busyUtilization is the share of its capacity above which a node sheds load.
	busyUtilization = 0.65
	// minCapacity is the resolution of the measured share of processors.
	minCapacity = 0.01
	// idleUtilization leaves room for the load of two nodes on one.
	idleUtilization = 0.25
	// maxLedRequestRate, per second, makes a node with many processors busy too: a node's groups
	// share one log writer.
	maxLedRequestRate = 150_000
	// A node that leads more than the share of a whole voter set is busy from concentratedUtilization.
	// Requests from many gateways share no packets, so its network can saturate before its processors do.
	concentratedUtilization = 0.4
	// bulkLoadBytesPerRequest separates a bulk load from ordinary traffic. It is compared with a group's
	// unflushed bytes, which are the writes of a few seconds, over its requests of one second.
	bulkLoadBytesPerRequest = 16 << 10
)

// nodeLoad is a node's load over one period of measurement. Rates are requests per second.
type nodeLoad struct {
	node clusterid.NodeID
	// utilization is the share of the node's processors that is not spare. It includes contention, which others take.
	utilization, contention float64
	groupRates              map[clusterid.GroupID]float64
	// ledRate, ledGroupCount and isBulkLoading cover the regional groups that the node leads.
	ledRate       float64
	ledGroupCount int
	isBulkLoading bool
	// ledRatio is ledRate over the region's mean.
	ledRatio       float64
	isConcentrated bool
	diskBytes      uint64
}

type regionLoad []*nodeLoad

// computeLoads returns the loads of the nodes that ran from earlier to later, ordered by node.
func computeLoads(earlier, later Reports) (loads regionLoad) {
	for _, node := range slices.Sorted(maps.Keys(later)) {
		before, after := earlier[node], later[node]
		if before == nil || after.Uptime <= before.Uptime {
			continue
		}
		seconds := (after.Uptime - before.Uptime).Seconds()
		load := &nodeLoad{
			node: node, utilization: (after.BusyTime - before.BusyTime).Seconds() / seconds,
			contention: (after.ContendedTime - before.ContendedTime).Seconds() / seconds,
			groupRates: map[clusterid.GroupID]float64{},
		}
		for _, replica := range after.Replicas {
			previous := before.FindReplica(replica.Group)
			rate := max(0, float64(replica.RequestCount)-float64(previous.RequestCount)) / seconds
			load.groupRates[replica.Group] = rate
			load.diskBytes += replica.DiskBytes
			if replica.Role == replication.RoleLeader && replica.Group != clusterid.GlobalGroup {
				load.ledRate += rate
				load.ledGroupCount++
				load.isBulkLoading = load.isBulkLoading || replica.IsRewriting ||
					isBulkLoad(max(previous.UnflushedBytes, replica.UnflushedBytes), rate)
			}
		}
		loads = append(loads, load)
	}
	return loads
}

func isBulkLoad(unflushedBytes int, requestRate float64) bool {
	// Requests are sampled, so a lower rate may be measured as 0.
	const minRequestRate = 64
	return float64(unflushedBytes) > bulkLoadBytesPerRequest*max(requestRate, minRequestRate)
}

// getCapacity returns the share of the node's processors that it uses or could use.
func (l *nodeLoad) getCapacity() float64 { return max(1-l.contention, minCapacity) }

// getPressure returns the utilization of the node's scarcest resource. It ranks nodes by their spare capacity.
func (l *nodeLoad) getPressure() float64 { return l.adjustUtilization(l.utilization) }

// getDemand is getPressure for the node's own work and capacity. It is low for a node with little to do on a busy machine.
func (l *nodeLoad) getDemand() float64 {
	return l.adjustUtilization((l.utilization - l.contention) / l.getCapacity())
}

func (l *nodeLoad) isBusy() bool { return l.getDemand() > busyUtilization }

func (l *nodeLoad) adjustUtilization(utilization float64) float64 {
	if l.isConcentrated {
		utilization *= busyUtilization / concentratedUtilization
	}
	return max(utilization, busyUtilization*l.ledRate/maxLedRequestRate)
}

func (l regionLoad) computeMean(getValue func(*nodeLoad) float64) (mean float64) {
	for _, load := range l {
		mean += getValue(load) / float64(len(l))
	}
	return mean
}

func (l regionLoad) isIdle() bool {
	return !slices.ContainsFunc(l, func(load *nodeLoad) bool { return load.getDemand() > idleUtilization })
}

func (l regionLoad) isBulkLoading() bool {
	return slices.ContainsFunc(l, func(load *nodeLoad) bool { return load.isBulkLoading })
}
