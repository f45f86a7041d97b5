package sql

import (
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
)

// A statement on a leader's node needs no call to another node. Drivers find that node as they find the
// primary of a PostgreSQL cluster: to a session that starts with leader_routing = on, a follower presents
// itself as a standby. It still runs every statement.

// leaderCheckInterval is how often a node checks whether its leader-routed sessions must move.
const leaderCheckInterval = time.Second

var errLeaderMoved = pgerror.New(pgerrcode.AdminShutdown,
	"terminating connection because leader_routing is on and this node is no longer a leader")

// routingState is what a session's client was told at login.
type routingState uint8

const (
	notRouted routingState = iota
	// routedToLeader sessions end once the node is a follower, so that their clients search again.
	routedToLeader
	// routedToFollower sessions stay, since their clients have accepted a standby.
	routedToFollower
)

func (e *Engine) isFollower() bool { return e.config.IsFollower != nil && e.config.IsFollower() }

// chooseRouting is called once the startup settings are known.
func (s *Session) chooseRouting() routingState {
	switch {
	case s.settings.GetText("leader_routing") != "on":
		return notRouted
	case s.engine.isFollower():
		return routedToFollower
	}
	return routedToLeader
}

// watchLeadership closes the sessions that were routed here for a leader that has since moved.
func (e *Engine) watchLeadership() {
	for ctxtime.Sleep(e.ctx, leaderCheckInterval) == nil {
		if !e.isFollower() {
			continue
		}
		for _, session := range e.listSessions() {
			if session.routing == routedToLeader {
				session.TerminateWhenIdle(errLeaderMoved)
			}
		}
	}
}
