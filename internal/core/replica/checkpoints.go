package replica

import (
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// This file lets a slot wait for the checkpoints before the last member of its batch. It sends them straight to
// their leaders, and each leader confirms those that have committed. The other items are handed back.

// awaitedConfirmation is the open request of one slot to one leader.
type awaitedConfirmation[Link comparable] struct {
	id   uint64
	link Link
	// indexes has the index in the batch of each report.
	indexes []uint32
}

// SendCheckpoints reports the items of result that have passed all members of batch but the last. The messages alias result. If a
// leader has no link it asks for no confirmation, since that leader's items would otherwise wait for the end of the batch.
func (s *Session[Link]) SendCheckpoints(now, startedAt time.Duration, batch Batch[Link], result *wire.BatchResult) {
	result.RunUs = (now - startedAt).Microseconds()
	l, forwardings := s.slots[batch.Slot], batch.TakeCheckpointForwardings()
	needsConfirmation := slices.Contains(s.hosts, batch.host)
	for _, forwarding := range forwardings {
		s.markLeaderUsed(now, forwarding.Address, true)
		needsConfirmation = needsConfirmation && s.findHost(forwarding.Address) != nil
	}
	for _, forwarding := range forwardings {
		target := s.findHost(forwarding.Address)
		if target == nil {
			continue
		}
		message := &wire.FromWorker{Reports: batch.ForwardCheckpoints(forwarding, result)}
		if message.Reports == nil {
			continue
		}
		if needsConfirmation {
			s.lastConfirmationID++
			message.ConfirmationRequest = &wire.ConfirmationRequest{Id: s.lastConfirmationID, MaxDelayUs: batch.Checkpoint.MaxDelayUs}
			l.awaited = append(l.awaited, awaitedConfirmation[Link]{s.lastConfirmationID, target.link, forwarding.Indexes})
		}
		s.send(target, message)
	}
}

// AwaitsConfirmation reports whether a leader has yet to answer the last SendCheckpoints of a slot.
func (s *Session[Link]) AwaitsConfirmation(slotIndex int) bool {
	return len(s.slots[slotIndex].awaited) > 0
}

// TakeConfirmedItems ends the wait of a slot. It returns the indexes of the items that may enter the last member, in ascending order.
func (s *Session[Link]) TakeConfirmedItems(slotIndex int) []int {
	l := s.slots[slotIndex]
	confirmed := l.confirmedItems
	l.awaited, l.confirmedItems = nil, nil
	slices.Sort(confirmed)
	return slices.Compact(confirmed)
}

func (s *Session[Link]) handleConfirmation(link Link, confirmation *wire.Confirmation) {
	for _, l := range s.slots {
		l.awaited = slices.DeleteFunc(l.awaited, func(awaited awaitedConfirmation[Link]) bool {
			if awaited.id != confirmation.Id || awaited.link != link {
				return false
			}
			for _, position := range confirmation.Positions {
				if int(position) < len(awaited.indexes) {
					l.confirmedItems = append(l.confirmedItems, int(awaited.indexes[position]))
				}
			}
			return true
		})
	}
}
