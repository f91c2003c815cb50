package dispatch

import (
	"slices"
	"time"
)

// hostLossWindow is how long a lost dedicated host counts as missing, unless another joins.
const hostLossWindow = time.Hour

// recordHostLoss precedes the removal of lost from l.hosts. A host that has stopped on purpose or has another link is not lost.
func (l *Leader) recordHostLoss(now time.Duration, lost *host) {
	hasOtherLink := slices.ContainsFunc(l.hosts, func(h *host) bool { return h != lost && h.Name == lost.Name })
	if lost.IsDedicated && !lost.status.GetIsLeaving() && !hasOtherLink {
		l.hostLossTimes = append(l.listRecentHostLosses(now), now)
	}
}

func (l *Leader) recordHostReplacement(added *host) {
	if added.IsDedicated && len(l.hostLossTimes) > 0 {
		l.hostLossTimes = l.hostLossTimes[:len(l.hostLossTimes)-1]
	}
}

func (l *Leader) listRecentHostLosses(now time.Duration) []time.Duration {
	index, _ := slices.BinarySearch(l.hostLossTimes, now-hostLossWindow)
	return l.hostLossTimes[index:]
}

// CountDedicatedHosts counts the hosts that are not log nodes. A missing one is silent, or was lost in this term and not replaced.
func (l *Leader) CountDedicatedHosts(now time.Duration) (responsiveCount, missingCount uint32) {
	for _, h := range l.hosts {
		if h.IsDedicated && h.isResponsive() {
			responsiveCount++
		} else if h.IsDedicated && h.isSilent {
			missingCount++
		}
	}
	return responsiveCount, missingCount + uint32(len(l.listRecentHostLosses(now)))
}
