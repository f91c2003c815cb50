package gateway

import (
	"time"

	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/protocol/slot"
)

// A call for a slot that an added cell has taken is admitted by the owner's gate, so that a refusal needs no
// round trip. It then visits each previous owner that may hold the key, without its payload, and the owner last.

// previousOwnerTimeout is the lifetime of a grant, so a silent cell causes refusals of its own keys and of moved ones together.
const previousOwnerTimeout = 300 * time.Millisecond

// assignRoutes sets the routes of a new call.
func (t *cellTable) assignRoutes(c *call) {
	var path slot.Path
	if t.activeCount > 1 {
		path = t.ownership.FindPath(slot.Hash(c.stream.Name, c.key))
	}
	c.route, c.owner = t.routes[path.Owner], t.routes[path.Owner]
	if path.First != path.Owner {
		c.previousOwner = t.routes[path.First]
	}
}

// isLeaderSilentLocked reports whether the leader has granted nothing for previousOwnerTimeout. It expects a leader.
func (r *route) isLeaderSilentLocked(now time.Duration) bool {
	return now-max(r.leader.lastGrantAt, r.leader.adoptedAt) > previousOwnerTimeout
}

// forwardCallsLocked passes the calls whose keys have moved from this cell to their next cells.
func (r *route) forwardCallsLocked(movedTags []uint64) {
	var forwarded callsByCell
	for _, tag := range movedTags {
		c := r.findCallLocked(tag)
		if c == nil {
			continue
		}
		table := r.gateway.cells.current.Load()
		path := table.ownership.FindPathAfter(r.cell, slot.Hash(c.stream.Name, c.key))
		if path.First == r.cell {
			continue // a leader sends its fence first; otherwise the call times out
		}
		c.successor = c.copyForRoute(table.routes[path.First], table.routes[path.Owner])
		r.removeLocked(c)
		forwarded.addCall(c.successor)
	}
	for _, calls := range forwarded {
		if len(calls) > 0 {
			calls[0].route.enterCalls(calls, false) // a drain finishes the calls that have begun
		}
	}
}

// copyForRoute returns a copy, because the queues of c's route may still refer to c.
func (c *call) copyForRoute(next, owner *route) *call {
	copied := *c
	copied.route, copied.owner, copied.duplicateState = next, owner, duplicateState{}
	copied.isAdmitted = c.isAdmitted && owner == c.owner && c.request != nil
	// An earlier leader may have accepted the call, and its outcome have expired since.
	copied.isResend = c.isResend || c.isResent
	// An accepted call continues as a read.
	copied.isSubmission = c.request != nil
	copied.openEntry, copied.streamCalls = hashindex.Entry[uint64, call]{}, nil
	copied.tag, copied.isSent, copied.isResent, copied.holdsLookupSlot = 0, false, false, false
	return &copied
}

// callsByCell groups calls by their routes, so that each leader gets one message.
type callsByCell [][]*call

func (groups *callsByCell) addCall(c *call) {
	for len(*groups) <= c.route.cell {
		*groups = append(*groups, nil)
	}
	(*groups)[c.route.cell] = append((*groups)[c.route.cell], c)
}

// startCalls starts the calls, and empties the groups.
func (groups *callsByCell) startCalls() {
	for cell, calls := range *groups {
		if len(calls) > 0 {
			calls[0].route.startCalls(calls...)
			clear(calls)
			(*groups)[cell] = calls[:0]
		}
	}
}
