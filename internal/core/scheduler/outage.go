package scheduler

import (
	"maps"
	"time"
)

// A handler without a readiness check declines every request during an outage, as it does a bad document. So a request
// is taken for a victim of an outage if another one has been declined too, and no batch that was sent after their first declines has finished.

// maxOutageTime lets several bad documents end at a stage that has no other traffic.
const maxOutageTime = 10 * time.Minute

// maxReturnTime exceeds the delay after which a leader sends a declined request again, unless it has ended it.
const maxReturnTime = 15 * time.Second

// suspectedOutage has, by Hash, the time of each first decline that no finished batch was sent after.
type suspectedOutage struct {
	declinedAtOfHash map[uint32]time.Duration
	startedAt        time.Duration
	// The last decline was of lastHash at lastAt, and the last one of any other request at otherAt.
	lastHash        uint32
	lastAt, otherAt time.Duration
}

// recordDecline takes every decline, and add only a request's first.
func (o *suspectedOutage) recordDecline(now time.Duration, request *Request) {
	if request.Hash != o.lastHash {
		o.lastHash, o.otherAt = request.Hash, o.lastAt
	}
	o.lastAt = now
}

func (o *suspectedOutage) add(now time.Duration, request *Request) {
	if len(o.declinedAtOfHash) == 0 {
		o.declinedAtOfHash, o.startedAt = map[uint32]time.Duration{}, now
	}
	if now-o.startedAt < maxOutageTime {
		o.declinedAtOfHash[request.Hash] = now
	}
}

// removeDeclinedBefore takes the sentAt of a finished batch. A service that is shutting down still finishes the batches that it has started.
func (o *suspectedOutage) removeDeclinedBefore(sentAt time.Duration) {
	if len(o.declinedAtOfHash) == 0 || sentAt < o.startedAt {
		return
	}
	maps.DeleteFunc(o.declinedAtOfHash, func(_ uint32, declinedAt time.Duration) bool { return declinedAt <= sentAt })
	o.startedAt = sentAt
}

// IsDeclinedByOutage reports whether the declines of request are no evidence against it. request is that of the last Decline.
func (s *Stage) IsDeclinedByOutage(now time.Duration, request *Request) bool {
	_, isListed := s.outage.declinedAtOfHash[request.Hash]
	// The other entries may be of requests that were cancelled or have expired at their leaders.
	hasOtherRequest := now-s.outage.otherAt < maxReturnTime || s.queuedCount+s.background.queuedCount+s.runningCount > 0
	return isListed && hasOtherRequest && len(s.outage.declinedAtOfHash) > 1 && now-s.outage.startedAt < maxOutageTime
}

// RemoveDecline takes a request that has failed for its declines. Those are then no evidence of an outage for later requests.
func (s *Stage) RemoveDecline(request *Request) { delete(s.outage.declinedAtOfHash, request.Hash) }
