package replica

import (
	"slices"
	"strings"
	"time"
)

// A link to a leader carries only copies of reports that are short of time. So a worker dials a leader once it has had such a report.

// leaderLinkTime is how long after the last report a leader's link is kept.
const leaderLinkTime = 30 * time.Second

type usedLeader struct {
	address string
	usedAt  time.Duration
}

func (s *Session[Link]) findLeader(address string) int {
	return slices.IndexFunc(s.leaders, func(leader usedLeader) bool { return leader.address == address })
}

func (s *Session[Link]) markLeaderUsed(now time.Duration, address string) {
	if index := s.findLeader(address); index >= 0 {
		s.leaders[index].usedAt = now
		return
	}
	// The address aliases its batch's buffer.
	s.leaders, s.hasNewAddresses = append(s.leaders, usedLeader{strings.Clone(address), now}), true
}

func (s *Session[Link]) expireLeaders(now time.Duration) {
	count := len(s.leaders)
	s.leaders = slices.DeleteFunc(s.leaders, func(leader usedLeader) bool { return now-leader.usedAt > leaderLinkTime })
	s.hasNewAddresses = s.hasNewAddresses || len(s.leaders) < count
}

// IsOptional reports whether a link to address would only carry copies of reports, or be that of the backup seed.
func (s *Session[Link]) IsOptional(address string) bool {
	return !slices.Contains(s.knownAddresses, address) && !s.needsSeeds() && (s.findLeader(address) >= 0 || address == s.selectBackupSeed())
}
