package logical

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

const (
	// feedNamePrefix keeps slots apart from other feeds.
	feedNamePrefix = "replication slot "
	// dropPollInterval paces the wait for an active slot.
	dropPollInterval = 200 * time.Millisecond
	// releaseTimeout bounds the commit with which a session leaves a slot.
	releaseTimeout = 3 * time.Second
)

// SlotState is feed.Feed.Slot. Go field names are part of the stored format.
type SlotState struct {
	Plugin      string
	Database    schema.OID
	Shard       feed.Shard `json:",omitzero"`
	IsTemporary bool       `json:",omitempty"`
	// SkippedKeyEncodings has the number of each table's schema.Table.PreviousKeyEncodings that precede the shards.
	SkippedKeyEncodings map[schema.OID]int `json:",omitempty" version:"6"`
	// Holder is the last Hold. Only its node knows whether that has ended.
	Holder HoldID
}

// Slot is a replication slot.
type Slot struct {
	Name string
	SlotState
	Feed *feed.Feed
}

// decodeSlot returns nil unless stored is a slot.
func decodeSlot(stored *feed.Feed) (*Slot, error) {
	if stored == nil || stored.Slot == nil {
		return nil, nil
	}
	slot := &Slot{Name: strings.TrimPrefix(stored.Name, feedNamePrefix), Feed: stored}
	return slot, json.Unmarshal(stored.Slot, &slot.SlotState)
}

func (s *Slot) encode() (_ *feed.Feed, err error) {
	s.Feed.Name = feedNamePrefix + s.Name
	s.Feed.Slot, err = json.Marshal(s.SlotState)
	return s.Feed, err
}

func (s *Slot) checkValid() error {
	if s.Feed.InvalidReason == "" {
		return nil
	}
	err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, `cannot read from logical replication slot "%s"`, s.Name)
	err.Detail = "This slot has been invalidated because " + s.Feed.InvalidReason + "."
	err.Hint = "Drop the slot, and copy the tables again with a new one."
	return err
}

func newMissingSlotError(name string) error {
	return pgerror.New(pgerrcode.UndefinedObject, `replication slot "%s" does not exist`, name)
}

// ListSlots returns the slots of all databases, ordered by name.
func (n *Node) ListSlots(ctx context.Context) (slots []*Slot, err error) {
	feeds, err := n.Feeds.List(ctx)
	for i := 0; i < len(feeds) && err == nil; i++ {
		var slot *Slot
		if slot, err = decodeSlot(feeds[i]); slot != nil {
			slots = append(slots, slot)
		}
	}
	return slots, err
}

// updateSlot stores the slot name as edit leaves it, or deletes it if edit returns isDropped.
func (n *Node) updateSlot(ctx context.Context, name string, edit func(*Slot) (isDropped bool, err error)) error {
	return n.Feeds.Update(ctx, feedNamePrefix+name, func(stored *feed.Feed) (*feed.Feed, error) {
		slot, err := decodeSlot(stored)
		if err != nil {
			return nil, err
		} else if slot == nil {
			return nil, newMissingSlotError(name)
		}
		if isDropped, err := edit(slot); isDropped || err != nil {
			return nil, err
		}
		return slot.encode()
	})
}

var slotNamePattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// CheckSlotName returns 42602 unless a slot may be called name.
func CheckSlotName(name string) error {
	if slotNamePattern.MatchString(name) {
		return nil
	}
	err := pgerror.New(pgerrcode.InvalidName, `replication slot name "%s" is not valid`, name)
	err.Hint = "Replication slot names have 1 to 63 lower case letters, numbers, and underscore characters."
	return err
}

// CreateSlot creates slot, whose Feed has its Homes and QuotaBytes, and holds it. The slot starts at the result of
// takeSnapshot, a snapshot that is taken during the call. The caller must release the result.
func (n *Node) CreateSlot(
	ctx context.Context, client ClientInfo, slot Slot, takeSnapshot func() (hlc.Timestamp, error),
) (*Hold, error) {
	if err := errors.Join(CheckSlotName(slot.Name), checkPluginName(slot.Plugin)); err != nil {
		return nil, err
	}
	// A slot is temporary until it has its start, so that a failure in between leaves nothing.
	isTemporary, hold := slot.IsTemporary, n.newHold(slot.Name, client)
	slot.IsTemporary, slot.Holder = true, hold.status.ID
	created, err := slot.encode()
	if err == nil {
		_, err = n.Feeds.Create(ctx, *created)
	}
	if pgerror.GetCode(err) == pgerrcode.DuplicateObject {
		err = pgerror.New(pgerrcode.DuplicateObject, `replication slot "%s" already exists`, slot.Name)
	}
	if hold.slot = slot; err == nil && slot.Plugin == TextPluginName {
		err = n.UpdateRecordedDatabases(ctx)
	}
	var start hlc.Timestamp
	if err == nil {
		start, err = takeSnapshot()
	}
	if err == nil {
		err = hold.updateSlot(ctx, func(held *Slot) { held.Feed.Confirmed, held.IsTemporary = start, isTemporary })
	}
	switch code := pgerror.GetCode(err); {
	case err == nil:
		return hold, nil
	case code == pgerror.RegionUnavailable || code == pgerrcode.StatementCompletionUnknown:
		n.removeHold(hold) // The timeout is used up, so DropOrphanedSlots drops what remains.
	default:
		hold.Release()
	}
	return nil, err
}

// AcquireSlot makes client the only user of the slot name of database. The caller must release the result.
func (n *Node) AcquireSlot(ctx context.Context, client ClientInfo, name string, database schema.OID) (*Hold, error) {
	hold := n.newHold(name, client)
	var acquired Slot
	err := n.updateInactiveSlot(ctx, name, false, func(slot *Slot) (bool, error) {
		if slot.IsTemporary {
			return false, newMissingSlotError(name) // Its session has ended.
		} else if slot.Database != database {
			return false, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
				`replication slot "%s" was not created in this database`, name)
		}
		slot.Holder = hold.status.ID
		acquired = *slot
		return false, slot.checkValid()
	})
	if err != nil {
		hold.Release()
		return nil, err
	}
	hold.slot = acquired
	return hold, nil
}

// checkInactive takes a holder that does not answer for ended. If it is not, its next commit fails.
func (n *Node) checkInactive(ctx context.Context, slot *Slot) error {
	if status, _ := n.findHold(ctx, slot.Holder); status != nil {
		return pgerror.New(pgerrcode.ObjectInUse, `replication slot "%s" is active for PID %d`, slot.Name, status.ProcessID)
	}
	return nil
}

// DropSlot drops the slot name, after waiting until it is inactive if waits is set.
func (n *Node) DropSlot(ctx context.Context, name string, waits bool) error {
	return n.updateInactiveSlot(ctx, name, waits, func(*Slot) (bool, error) { return true, nil })
}

// holderExitTimeout covers the global commits with which a holder ends after its client has disconnected.
const holderExitTimeout = 2 * time.Second

// updateInactiveSlot is updateSlot once the slot has no holder. Without waits, it returns 55006 after holderExitTimeout.
func (n *Node) updateInactiveSlot(ctx context.Context, name string, waits bool, edit func(*Slot) (isDropped bool, err error)) error {
	for start := time.Now(); ; {
		err := n.updateSlot(ctx, name, func(slot *Slot) (bool, error) {
			if err := n.checkInactive(ctx, slot); err != nil {
				return false, err
			}
			return edit(slot)
		})
		if pgerror.GetCode(err) != pgerrcode.ObjectInUse || !waits && time.Since(start) >= holderExitTimeout {
			return err
		}
		if err := ctxtime.Sleep(ctx, dropPollInterval); err != nil {
			return err
		}
	}
}

// DropOrphanedSlots drops the temporary slots whose session has ended, and the slots of dropped databases. One
// goroutine calls it periodically.
func (n *Node) DropOrphanedSlots(ctx context.Context) error {
	if len(n.Feeds.Host.ListFeeds().Rows) == 0 {
		return nil
	}
	slots, err := n.ListSlots(ctx)
	if err != nil {
		return err
	}
	catalog, err := n.ReadCatalog(ctx, kv.StatementOptions{})
	if err != nil {
		return err
	}
	wasSilent := n.silentHolders
	n.silentHolders = map[HoldID]bool{}
	for _, slot := range slots {
		isOrphaned := catalog.GetDatabase(slot.Database) == nil
		if slot.IsTemporary && !isOrphaned {
			status, hasAnswered := n.findHold(ctx, slot.Holder)
			isOrphaned, n.silentHolders[slot.Holder] = status == nil && (hasAnswered || wasSilent[slot.Holder]), !hasAnswered
		}
		if !isOrphaned {
			continue
		}
		err := n.updateSlot(ctx, slot.Name, func(current *Slot) (bool, error) { return reflect.DeepEqual(current.SlotState, slot.SlotState), nil })
		if err != nil && pgerror.GetCode(err) != pgerrcode.UndefinedObject {
			return err
		}
	}
	return nil
}

// Hold is a session's exclusive use of a slot.
type Hold struct {
	node *Node
	// slot is as of the last commit. One goroutine at a time uses it.
	slot Slot
	// status is guarded by the mutex of node.
	status HoldStatus
}

// GetSlot returns the slot as the hold has last stored it.
func (h *Hold) GetSlot() *Slot { return &h.slot }

var errSlotTaken = pgerror.New(pgerrcode.ObjectInUse, "another session has acquired the replication slot")

func (h *Hold) updateSlot(ctx context.Context, edit func(*Slot)) error {
	var updated Slot
	err := h.node.updateSlot(ctx, h.status.Slot, func(slot *Slot) (bool, error) {
		if slot.Holder != h.status.ID {
			return false, errSlotTaken
		}
		edit(slot)
		updated = *slot
		return false, slot.checkValid()
	})
	if err == nil {
		h.slot = updated
	}
	return err
}

// Confirm releases the commits through timestamp. It fails if the slot is lost, also if it has nothing to release.
func (h *Hold) Confirm(ctx context.Context, timestamp hlc.Timestamp) error {
	return h.updateSlot(ctx, func(slot *Slot) { slot.Feed.Confirmed = max(slot.Feed.Confirmed, timestamp) })
}

// convertGap invalidates the slot if err is a *feed.GapError, and returns the error for the client.
func (h *Hold) convertGap(ctx context.Context, err error) error {
	gap, isGap := errors.AsType[*feed.GapError](err)
	if !isGap {
		return err
	}
	var invalid Slot
	err = h.node.updateSlot(ctx, h.status.Slot, func(slot *Slot) (bool, error) {
		if slot.Holder != h.status.ID {
			return false, errSlotTaken
		} else if slot.Feed.InvalidReason == "" {
			slot.Feed.InvalidReason = gap.Reason
		}
		invalid = *slot
		return false, nil
	})
	if err != nil {
		return err
	}
	return invalid.checkValid()
}

// Drop deletes the slot, and ends the hold.
func (h *Hold) Drop(ctx context.Context) error {
	defer h.node.removeHold(h)
	return h.node.updateSlot(ctx, h.status.Slot, func(slot *Slot) (bool, error) { return slot.Holder == h.status.ID, nil })
}

// Release ends the hold, and drops a temporary slot.
func (h *Hold) Release() {
	defer h.node.removeHold(h)
	if h.slot.IsTemporary {
		ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
		defer cancel()
		_ = h.Drop(ctx) // Otherwise DropOrphanedSlots does it.
	}
}
