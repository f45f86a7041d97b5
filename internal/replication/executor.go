package replication

import (
	"fmt"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/replication/shipping"
)

// applyMode says whether the goroutine of an event may call state machines itself.
type applyMode uint8

const (
	applyInBackground applyMode = iota
	applyInline
)

// executor serializes the calls to a group's state machine. A goroutine claims the machine under
// Manager.mu and releases the mutex during each call.
type executor struct {
	machine   StateMachine
	standby   Standby // machine, or nil
	isClaimed bool
	// isProposalBlocked is set if the proposer found the machine claimed.
	isProposalBlocked bool

	appliedIndex    uint64
	appliedClosed   hlc.Timestamp
	unappliedClosed shipping.ClosedQueue
	// machineLeadership is the leadership for which StartLeading was called and StopLeading was not.
	machineLeadership *leadership
	pendingInstall    *installation
}

// installation is a downloaded snapshot that waits for its turn.
type installation struct {
	index  uint64
	commit func() error
	abort  func()
}

func (g *Group) claimMachine() {
	g.isClaimed = true
	g.storeUsers.Add(1)
	g.manager.tasks.Add(1)
}

// releaseMachine passes the claim on if there is more work.
func (g *Group) releaseMachine() {
	if g.hasMachineWork() {
		g.startMachine()
		return
	}
	g.isClaimed = false
	if g.isProposalBlocked {
		g.isProposalBlocked = false
		g.manager.wakeProposer.Notify()
	}
	g.storeUsers.Done()
	g.manager.tasks.Done()
}

// getServingLeadership returns the leadership under which the machine should lead, or nil.
func (g *Group) getServingLeadership() *leadership {
	if l := g.getLeadership(); l != nil && l.isServing() {
		return l
	}
	return nil
}

func (g *Group) hasTransition() bool {
	return g.machineLeadership != g.getServingLeadership() || g.pendingInstall != nil
}

func (g *Group) hasMachineWork() bool {
	index := g.getApplicableIndex()
	hasClosed := len(g.unappliedClosed) > 0 && g.unappliedClosed[0].Index <= index
	return g.hasTransition() || !g.isStopped && (g.appliedIndex < index || hasClosed)
}

// getApplicableIndex returns the last entry that the state machine may receive now. It is at least appliedIndex.
func (g *Group) getApplicableIndex() uint64 {
	switch {
	case g.isGlobal():
		return max(g.syncedIndex, g.appliedIndex) // X4
	case g.isApplyPaused():
		return g.appliedIndex
	}
	return g.entryCache.GetLastIndex()
}

func (g *Group) isApplyPaused() bool { return g.standby != nil && g.standby.IsApplyPaused() }

// scheduleMachine claims the machine if it has work. It returns true if the caller must call applyInline.
func (g *Group) scheduleMachine(mode applyMode) bool {
	if g.isClaimed || !g.hasMachineWork() {
		return false
	}
	g.claimMachine()
	if mode == applyInline && g.isMachineWorkShort() {
		return true
	}
	g.startMachine()
	return false
}

func (g *Group) isMachineWorkShort() bool {
	return !g.hasTransition() && g.getUnappliedSize() <= maxInlineApplySize
}

// startMachine passes the claim to a new task, or to a goroutine if the work is long.
func (g *Group) startMachine() {
	if !g.isMachineWorkShort() {
		go g.runMachine()
		return
	}
	g.manager.config.Scheduler.StartUrgentTask(func() {
		g.manager.lock()
		defer g.manager.mu.Unlock()
		g.applyInline()
	})
}

func (g *Group) applyInline() {
	var isBusy bool
	if g.callUnlocked(func() { isBusy = g.machine.IsBusy() }); isBusy {
		go g.runMachine()
		return
	}
	if !g.isStopped && g.isMachineWorkShort() {
		g.applyEntries()
	}
	g.releaseMachine()
}

func (g *Group) runMachine() {
	g.manager.lock()
	defer g.manager.mu.Unlock()
	for g.hasMachineWork() {
		switch serving := g.getServingLeadership(); {
		case g.machineLeadership != nil && g.machineLeadership != serving:
			g.callUnlocked(g.machine.StopLeading)
			g.machineLeadership = nil
			g.advanceLeadership()
		case g.pendingInstall != nil:
			g.installSnapshot()
		case g.machineLeadership != serving:
			g.machineLeadership, g.isProposalBlocked = serving, true
			serving.publishLease()
			g.callUnlocked(g.machine.StartLeading)
		default:
			g.applyEntries()
		}
	}
	g.releaseMachine()
}

func (g *Group) callUnlocked(call func()) {
	g.manager.mu.Unlock()
	defer g.manager.lock()
	call()
}

// advanceLeadership lets a leadership that waits for the state machine proceed before the next tick.
func (g *Group) advanceLeadership() {
	if l := g.getLeadership(); l != nil && l.phase != phaseServing {
		g.markChanged()
		g.manager.dispatchAndUnlock(applyInBackground)
		g.manager.lock()
	}
}

// applyEntries applies about maxBatchSize bytes, then the closed timestamp that they reach.
func (g *Group) applyEntries() {
	if g.hasTransition() {
		return // a successor's entries must not reach a machine that still leads
	}
	entries := g.entryCache.GetBatchAfter(g.appliedIndex, maxBatchSize)
	index := g.appliedIndex
	entries = entries[:min(uint64(len(entries)), g.getApplicableIndex()-index)]
	closed := g.unappliedClosed.PopThrough(index + uint64(len(entries)))

	var lag time.Duration
	g.callUnlocked(func() {
		for _, entry := range entries {
			index++
			if g.isGlobal() && entry.Data != nil {
				proposedAt, data := splitProposalTimestamp(entry.Data)
				g.machine.Apply(index, data)
				lag = max(lag, g.manager.config.Clock.Now().Sub(proposedAt))
			} else {
				g.machine.Apply(index, entry.Data)
			}
		}
		if closed.Timestamp != 0 {
			g.machine.AdvanceClosed(closed.Timestamp)
		}
	})
	g.appliedIndex, g.appliedClosed = index, max(g.appliedClosed, closed.Timestamp)
	g.leadEstimator.addSample(lag)
	g.advanceLeadership()
}

// queueInstall drops the snapshot of a replica that was elected meanwhile. It has every entry, and its
// state machine must not stop and start leading within one term, with its own entries in flight.
func (g *Group) queueInstall(install *installation) {
	if g.getLeadership() != nil {
		g.isFetching = false
		g.callUnlocked(install.abort)
		return
	}
	g.pendingInstall = install
	g.scheduleMachine(applyInBackground)
}

func (g *Group) installSnapshot() {
	install := g.pendingInstall
	defer func() { g.pendingInstall, g.isFetching = nil, false }()
	if g.isStopped || g.isFenced || g.getLeadership() != nil || install.index <= g.entryCache.GetLastIndex() {
		g.callUnlocked(install.abort)
		return
	}
	g.callUnlocked(func() {
		index, err := g.machine.Restore(install.commit)
		if err == nil && index != install.index {
			err = fmt.Errorf("restored index %d, expected %d", index, install.index)
		}
		if err != nil {
			g.manager.fail(fmt.Errorf("install a snapshot of group %d: %w", g.id, err))
		}
	})
	g.appliedIndex, g.durableIndex = install.index, install.index
	if g.entryCache.GetLastIndex() < install.index {
		g.entryCache, g.advancedAt = shipping.NewEntryCache(install.index), g.manager.now
	}
	g.subscriber.ScheduleRewind()
}
