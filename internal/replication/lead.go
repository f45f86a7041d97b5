package replication

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

const (
	lagReportInterval = 500 * time.Millisecond
	lagReportTimeout  = 4 * lagReportInterval
	// A replica reports the median of the maxima of this many report intervals: with 25 entries in
	// each, as under load, about the 97th percentile, which one stall does not move.
	lagWindowCount = 5
	// A replica that lags its region's best by more than this is unhealthy, and does not count.
	maxLagSpread = 50 * time.Millisecond
	// The margin is minLeadMargin plus the lag divided by leadMarginDivisor.
	minLeadMargin     = 5 * time.Millisecond
	leadMarginDivisor = 16
	maxLead           = 800 * time.Millisecond
	// A transfer commits the last entry, reaches the successor, collects votes and commits an empty entry.
	transferRoundTrips = 4

	proposalTimestampSize = 8
)

// appendProposalTimestamp returns a copy of an entry of the global group with the leader's HLC appended.
func appendProposalTimestamp(data []byte, timestamp hlc.Timestamp) []byte {
	stamped := append(make([]byte, 0, len(data)+proposalTimestampSize), data...)
	return binary.LittleEndian.AppendUint64(stamped, uint64(timestamp))
}

func splitProposalTimestamp(stamped []byte) (hlc.Timestamp, []byte) {
	size := len(stamped) - proposalTimestampSize
	return hlc.Timestamp(binary.LittleEndian.Uint64(stamped[size:])), stamped[:size:size]
}

// leadEstimator measures the lag of the global log: a replica's HLC when it applies an entry, minus the
// leader's HLC when it proposed it. Every replica takes samples; the leader collects the reports.
type leadEstimator struct {
	currentMaximum time.Duration
	maxima         []time.Duration
	reports        map[clusterid.NodeID]receivedLag
}

type receivedLag struct{ lag, receivedAt time.Duration }

// reset forgets the measurements of a previous leader.
func (e *leadEstimator) reset() { *e = leadEstimator{} }

func (e *leadEstimator) addSample(lag time.Duration) { e.currentMaximum = max(e.currentMaximum, lag) }

func (e *leadEstimator) addReport(from clusterid.NodeID, lag, now time.Duration) {
	if e.reports == nil {
		e.reports = map[clusterid.NodeID]receivedLag{}
	}
	e.reports[from] = receivedLag{lag, now}
}

// closeWindow returns the lag to report. A replica that is cut off or catching up has none.
func (e *leadEstimator) closeWindow() (lag time.Duration, ok bool) {
	maximum := e.currentMaximum
	e.currentMaximum = 0
	if maximum == 0 || maximum > maxLead {
		return 0, false
	}
	e.maxima = append(e.maxima[max(0, len(e.maxima)+1-lagWindowCount):], maximum)
	return slices.Sorted(slices.Values(e.maxima))[(len(e.maxima)-1)/2], len(e.maxima) > 1
}

// reportLag merges this replica's lag with the reports that it has received, and passes the result to
// its relay, so that the leader gets about one report per region.
func (g *Group) reportLag() {
	m := g.manager
	if lag, ok := g.leadEstimator.closeWindow(); ok {
		g.leadEstimator.addReport(m.config.Node, lag, m.now)
	}
	lag, recipient := g.getReportedLag(), cmp.Or(g.subscriber.FindWorkingRelay(), g.Leader())
	if lag != 0 && recipient != 0 && g.getLeadership() == nil {
		g.sendControl(recipient, &lagReport{lag})
	}
}

func (g *Group) updateLead() {
	l := g.getLeadership()
	if l == nil || !g.isGlobal() {
		return
	}
	lag := g.getReportedLag()
	if g.manager.now < l.electedAt+lagReportTimeout {
		// Until reports arrive: about a round trip to a quorum, plus the way to the farthest region.
		lag = max(lag, g.member.getMaxRoundTrip()*3/2)
	}
	lead := min(lag+globalCloseInterval+minLeadMargin+lag/leadMarginDivisor, maxLead)
	if l.extendsLead {
		lead += transferRoundTrips * g.member.getMaxRoundTrip()
	}
	g.lead.Store(int64(lead))
}

// getReportedLag returns the highest lag of a healthy replica.
func (g *Group) getReportedLag() (highest time.Duration) {
	m, reports := g.manager, g.leadEstimator.reports
	lowestByRegion := map[clusterid.RegionID]time.Duration{}
	for node, report := range reports {
		if m.now >= report.receivedAt+lagReportTimeout {
			delete(reports, node)
		} else if lowest, ok := lowestByRegion[m.getRegion(node)]; !ok || report.lag < lowest {
			lowestByRegion[m.getRegion(node)] = report.lag
		}
	}
	for node, report := range reports {
		if report.lag <= lowestByRegion[m.getRegion(node)]+maxLagSpread {
			highest = max(highest, report.lag)
		}
	}
	return highest
}
