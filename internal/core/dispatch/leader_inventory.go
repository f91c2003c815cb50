package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// A timeout cannot tell a request that waits in a backlog from one that was lost. So a
// Leader asks every host what it holds, and sends again what none of them lists.

const (
	// An inventory follows every event that can lose items. inventoryInterval covers the
	// others, such as a worker that dies with a transfer in its socket.
	inventoryInterval = 500 * time.Millisecond
	// inventoryTimePerRequest spaces the inventories of a long backlog, which take time.
	inventoryTimePerRequest = 20 * time.Microsecond
	// The hosts answer at different times, so an item in transit can escape one inventory.
	// A request is lost once they have missed it for lossDelay. One with an intent cannot
	// be sent again, so its worker or a paused host gets intentLossDelay to answer.
	lossDelay       = 40 * time.Millisecond
	intentLossDelay = 2 * time.Second
	// The first inventory after a loss still lists what workers are about to forward to the lost host.
	quickRoundsAfterLoss = 2

	inventoryPrefetchDistance = 8

	// supersededBase is the base under which a host lists an attempt that may start further stages, but whose result it will drop.
	supersededBase = math.MaxUint32
)

type inventory struct {
	// round is the number of the last inventory that began.
	round  uint64
	isOpen bool
	// startAt is the earliest time for the next one, and finishedAt the end of the last.
	startAt, finishedAt time.Duration
	// The next quickRoundCount follow after lossDelay. Under load a few requests
	// escape every inventory, so they alone are no reason to hurry.
	quickRoundCount int
}

// restartInventory discards an open inventory, which may wait for a host that is gone.
func (l *Leader) restartInventory(now time.Duration) {
	l.inventory.isOpen, l.inventory.startAt, l.inventory.quickRoundCount = false, now, quickRoundsAfterLoss
	for _, h := range l.hosts {
		h.inventoryState = inventoryAnswered
	}
}

// advanceInventory makes the next inventory follow the last one as soon as the backlog allows.
func (l *Leader) advanceInventory() {
	l.inventory.startAt = min(l.inventory.startAt, l.inventory.finishedAt+max(lossDelay, time.Duration(l.requests.Len())*inventoryTimePerRequest))
}

// beginInventory waits until the hosts have had the time to greet this leader.
func (l *Leader) beginInventory(now time.Duration) {
	isDue := !l.inventory.isOpen && now >= max(l.inventory.startAt, l.joinedAt) && l.requests.Len() > 0
	if !isDue || !slices.ContainsFunc(l.hosts, (*host).isResponsive) {
		return
	}
	l.inventory.round++
	l.inventory.isOpen = true
	for _, h := range l.hosts {
		if !h.isSilent {
			h.inventoryState = inventoryDue
		}
	}
	for _, box := range l.router.outboxes {
		l.dropAbortedItems(now, box)
		for item := range box.listItems() {
			l.markHeld(getRequestID(item), item.Base, item.Step)
		}
	}
}

func (l *Leader) markHeld(id RequestID, base, step uint32) {
	if r := l.findRequest(id); r != nil && (r.Step == base || base == supersededBase && r.isCancelled && !r.HasIntent) {
		r.seenRound, r.missingAt = l.inventory.round, Never
		if step > r.droppedOutput.step {
			r.droppedOutput = memoryClaim{}
		}
	}
}

func (l *Leader) handleInventory(now time.Duration, h *host, held *wire.Inventory) {
	if held.Round != l.inventory.round || h.inventoryState != inventoryRequested {
		return
	}
	h.inventoryState, h.answeredRound, h.outputQueues = inventoryAnswered, held.Round, held.OutputQueues
	itemCount := min(len(held.Terms), len(held.Sequences), len(held.Bases))
	for index := range itemCount {
		if ahead := index + inventoryPrefetchDistance; ahead < itemCount {
			l.requests.PrefetchEntry(RequestID{held.Terms[ahead], held.Sequences[ahead]}.computeHash())
		}
		var step uint32
		if index < len(held.Steps) {
			step = held.Steps[index]
		}
		l.markHeld(RequestID{held.Terms[index], held.Sequences[index]}, held.Bases[index], step)
	}
	if !slices.ContainsFunc(l.hosts, func(other *host) bool { return other.inventoryState != inventoryAnswered }) {
		l.finishInventory(now)
	}
}

// getInventoryInterval differs between the cells of a partition. An inventory occupies a busy host for about 1 ms, and those waits would add up.
func (l *Leader) getInventoryInterval() time.Duration {
	const phaseCount = 4
	return inventoryInterval - time.Duration(l.config.Cell%phaseCount)*scheduler.ExchangeInterval
}

func (l *Leader) finishInventory(now time.Duration) {
	l.inventory.isOpen, l.inventory.startAt = false, now+max(l.getInventoryInterval(), time.Duration(l.requests.Len())*inventoryTimePerRequest)
	l.inventory.finishedAt = now
	if l.inventory.quickRoundCount > 0 {
		l.inventory.startAt, l.inventory.quickRoundCount = now+lossDelay, l.inventory.quickRoundCount-1
	}
	var lost, queried []*Request
	freeBytes, memory := l.countFreeDiskBytes(), l.startMemoryForecast()
	for r := range l.requests.All() {
		if r.state != stateDispatched || r.seenRound == l.inventory.round {
			freeBytes -= r.deniedClaim.sizeBytes
			memory.addClaim(r.droppedOutput)
			continue
		}
		delay := lossDelay
		switch {
		case r.HasIntent:
			delay = l.computeIntentLossDelay(r)
		case r.isCancelled || l.mustFailLate(now, r):
		case r.isPostponed:
			delay = r.computePostponementDelay(now)
		}
		if r.missingAt = min(r.missingAt, now); now >= r.missingAt+delay {
			lost = append(lost, r)
		} else if r.IntentOwner != nil {
			queried = append(queried, r)
		}
	}
	slices.SortFunc(queried, compareRequests)
	l.queryIntentOwners(queried)
	slices.SortFunc(lost, compareRequests)
	hasOverdrawn := false
	for _, r := range lost {
		if !r.HasIntent && !r.isCancelled && !l.mustFailLate(now, r) {
			if !l.checkDiskClaim(r.deniedClaim, freeBytes) || !memory.checkClaim(r.droppedOutput) {
				continue
			}
			freeBytes -= r.deniedClaim.sizeBytes
			memory.addClaim(r.droppedOutput)
			if r.droppedOutput.sizeBytes > 0 { // a full budget admits few requests in each round
				l.advanceInventory()
			}
		} else if !l.mayEndUnclaimed(r, &hasOverdrawn) {
			continue
		}
		if !r.isCancelled || r.HasIntent {
			l.resentCount++
		}
		l.resend(now, r)
	}
}

func compareRequests(a, b *Request) int {
	return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), cmp.Compare(a.ID.Sequence, b.ID.Sequence), cmp.Compare(a.ID.Term, b.ID.Term))
}

// computeIntentLossDelay adds the stage's timeout if a host that may have the intent of r fell silent or has no link in this term, and had
// no part in the last inventory. Unlike one whose link was reset, it may still report a result, or that the request never started.
func (l *Leader) computeIntentLossDelay(r *Request) time.Duration {
	mayHoldIntent := func(h *host) bool {
		return h.answeredRound != l.inventory.round && (r.intentHost == nil || h.Address == r.intentHost.Address)
	}
	hasTimedOut := r.intentHost != nil && r.intentHost.isSilent && l.findHost(r.intentHost.Address) == nil
	hasNotGreeted := r.intentHost == nil && !slices.ContainsFunc(l.hosts, func(h *host) bool { return mayBeNonceOfHost(r.IntentNonce, h.Name) })
	if hasTimedOut || hasNotGreeted || slices.ContainsFunc(l.hosts, mayHoldIntent) {
		return intentLossDelay + wire.FromMicroseconds(l.table.GetStage(r.Route[r.Step]).GetTimeoutUs())
	}
	return intentLossDelay
}

// CountResentRequests returns how often this term has found a request to be lost.
func (l *Leader) CountResentRequests() uint64 { return l.resentCount }
