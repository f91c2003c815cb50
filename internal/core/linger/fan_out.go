package linger

import "time"

const (
	// intervalPerLink bounds the messages that a process sends over all links of one kind at 4,000 per second.
	intervalPerLink = 250 * time.Microsecond
	// That bound takes at most 1/minTimeLeftDivisor of an item's time left.
	minTimeLeftDivisor = 4
	// A link is busy if it has had busyMessageCount messages in a countingPeriod.
	busyMessageCount, countingPeriod = 25, 250 * time.Millisecond
)

// FanOut counts the busy links of one sender. Its zero value has none.
type FanOut struct {
	period time.Duration
	// busyCount is that of the previous period.
	busyCount, nextBusyCount int
}

// LinkUse is one link's part of a FanOut.
type LinkUse struct {
	period       time.Duration
	messageCount int
	// busyCount is that of the FanOut at the link's last message.
	busyCount int
}

// CountMessage follows each message on link.
func (f *FanOut) CountMessage(now time.Duration, link *LinkUse) {
	if period := now / countingPeriod; period == f.period+1 {
		*f = FanOut{period: period, busyCount: f.nextBusyCount}
	} else if period > f.period {
		*f = FanOut{period: period}
	}
	if link.period != f.period {
		*link = LinkUse{period: f.period}
	}
	link.messageCount, link.busyCount = link.messageCount+1, f.busyCount
	if link.messageCount == busyMessageCount {
		f.nextBusyCount++
	}
}

// ComputeFloor returns the least argument of Window.Add. Every gateway may send to
// every leader, so their packets would otherwise grow with the square of the cluster.
func (l *LinkUse) ComputeFloor(timeLeft time.Duration) time.Duration {
	return timeLeftDivisor * min(time.Duration(l.busyCount)*intervalPerLink, timeLeft.Abs()/minTimeLeftDivisor)
}
