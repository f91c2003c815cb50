package cell

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// maxWaiters bounds the calls that wait on one request.
const maxWaiters = 1024

// addWaiter answers a further call on r, and keeps it if it waits for a later state.
func (l *leader) addWaiter(caller waiter, r *request) {
	mustWait := r.state == stateAccepting || r.state == stateAccepted && caller.waitForOutcome && !caller.hasConflict
	switch {
	case caller.gateway.joinedRequests == nil:
	case mustWait && len(r.waiters) >= maxWaiters:
		l.replyError(caller, pb.Status_STATUS_UNKNOWN, pb.CodeOverloaded, fmt.Sprintf("%d calls already wait on this key", maxWaiters))
	case r.state == stateAccepting || l.answerWaiter(caller, r):
		r.waiters = append(r.waiters, caller)
		caller.gateway.joinedRequests[caller.tag] = r
	}
}

// abandonCalls takes wire.FromGateway.AbandonedTags. Any goroutine may call it.
func (g *gatewaySession) abandonCalls(tags []uint64) {
	g.outcomeQueue.removeReplies(tags)
	g.leader.post(func() { g.removeWaiters(tags...) })
}

func (g *gatewaySession) removeWaiters(tags ...uint64) {
	for _, tag := range tags {
		if r := g.joinedRequests[tag]; r != nil {
			r.waiters = slices.DeleteFunc(r.waiters, func(caller waiter) bool { return caller.gateway == g && caller.tag == tag })
			delete(g.joinedRequests, tag)
			g.leader.index.dropUnused(r)
		}
	}
}

// close removes the waiters of a link that has ended. Any goroutine may call it.
func (g *gatewaySession) close() {
	if g.leader == nil {
		return
	}
	g.leader.post(func() {
		for tag := range g.joinedRequests {
			g.removeWaiters(tag)
		}
		g.joinedRequests = nil
	})
}
