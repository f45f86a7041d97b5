package sqlhistory

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"regionsql/internal/tools/workload/client"
)

type session struct {
	*client.Session
	// description lists the settings that differ from the defaults.
	description string
}

func openSession(target *client.Target, region string, nodeIndex int, settings map[string]string) *session {
	if target.IsPostgreSQL {
		region = target.PrimaryRegion
	}
	opened := &session{Session: addSettings(target, settings).NewSession(region, nodeIndex)}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		opened.description += fmt.Sprintf(", %s = %s", name, settings[name])
	}
	return opened
}

// sessionPool holds the sessions that successive histories reuse.
type sessionPool struct {
	target *client.Target
	random *rand.Rand
	// The first session of each region has the default settings, and the others have random ones.
	byRegion map[string][]*session
}

func newSessionPool(target *client.Target, random *rand.Rand) *sessionPool {
	return &sessionPool{target, random, map[string][]*session{}}
}

func (p *sessionPool) addSession(region string, settings map[string]string) {
	added := openSession(p.target, region, p.random.IntN(len(p.target.Nodes)), settings)
	p.byRegion[region] = append(p.byRegion[region], added)
}

func (p *sessionPool) getDefaultSession(region string) *session {
	if len(p.byRegion[region]) == 0 {
		p.addSession(region, map[string]string{})
	}
	return p.byRegion[region][0]
}

// assignSessions returns a different session for each of transactions, in its region.
func (p *sessionPool) assignSessions(transactions []*transaction) (assigned []*session) {
	usedCounts := map[string]int{}
	for _, t := range transactions {
		index := usedCounts[t.region]
		usedCounts[t.region]++
		if index == 0 {
			assigned = append(assigned, p.getDefaultSession(t.region))
			continue
		}
		if index == len(p.byRegion[t.region]) {
			p.addSession(t.region, p.drawSettings())
		}
		assigned = append(assigned, p.byRegion[t.region][index])
	}
	return assigned
}

// drawSettings sometimes sets a timeout, which fails statements at arbitrary points of their execution.
func (p *sessionPool) drawSettings() map[string]string {
	settings := map[string]string{}
	if p.random.IntN(5) == 0 {
		settings[pick(p.random, "lock_timeout", "statement_timeout")] = pick(p.random, "20ms", "100ms", "400ms")
	}
	return settings
}

func (p *sessionPool) close() {
	for _, sessions := range p.byRegion {
		for _, opened := range sessions {
			opened.Close()
		}
	}
}
