package scheduler

import "time"

// A handler without a readiness check declines every request during an outage, as it does a bad document. So a request
// is taken for a victim of an outage if another one has been declined too, and no batch has finished since their first declines.

// maxOutageTime lets several bad documents end at a stage that has no other traffic.
const maxOutageTime = 10 * time.Minute

// suspectedOutage has the Hash of each request that was first declined after the stage's last finished batch.
type suspectedOutage struct {
	hashes    map[uint32]struct{}
	startedAt time.Duration
}

func (o *suspectedOutage) add(now time.Duration, request *Request) {
	if o.hashes == nil {
		o.hashes, o.startedAt = map[uint32]struct{}{}, now
	}
	if now-o.startedAt < maxOutageTime {
		o.hashes[request.Hash] = struct{}{}
	}
}

// IsDeclinedByOutage reports whether the declines of request are no evidence against it.
func (s *Stage) IsDeclinedByOutage(now time.Duration, request *Request) bool {
	_, isListed := s.outage.hashes[request.Hash]
	return isListed && len(s.outage.hashes) > 1 && now-s.outage.startedAt < maxOutageTime
}
