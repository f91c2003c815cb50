package steering

import (
	"time"

	"example.com/vireo/internal/protocol/wire"
)

const (
	// A peer that shares a stage's traffic with others is pinged every fastPingInterval while it gets tight batches,
	// so that a pause diverts that traffic before it is late. Looser ones stretch that to slowPingInterval, which any other peer has.
	fastPingInterval, slowPingInterval = 4 * time.Millisecond, 25 * time.Millisecond
	// Siblings that have many workers exchange their loads every siblingPingInterval, in each direction.
	siblingPingInterval = 3 * fastPingInterval
	// A peer is silent once a ping has waited for silentIntervals and silentRoundTrips.
	silentIntervals, silentRoundTrips = 4, 3
	// These are the weights of one answer in Peer.roundTrip and Peer.usualRoundTrip.
	roundTripGain, usualRoundTripGain = 0.3, 0.05
	// Diverting traffic repeats work, which a machine that is short of CPU cannot afford. So the answer
	// of a peer that was taken for silent has this weight, and more than doubles its next wait.
	falseSilenceGain = 0.5
)

// Peer is another host, as one sender sees it through its own link.
type Peer struct {
	Address string
	// Link is the caller's handle of the connection, or 0 if there is none.
	Link uint64

	// loads is from the peer's last ping or answer.
	loads                     []*wire.ShardLoad
	roundTrip, usualRoundTrip time.Duration
	pingInterval              time.Duration
	// isRequested means that the next ping is due requestedInterval after the last. It waits up to fastPingInterval
	// for a poll that follows work for the peer, which sets hasNewWork, so as to share its write.
	isRequested, hasNewWork bool
	requestedInterval       time.Duration
	// isAwaited means that the ping of pingedAt has no answer. waitTime advances by one interval
	// at each checkAt, so a sender that has itself been paused does not take its peers for silent.
	isAwaited                   bool
	pingedAt, checkAt, waitTime time.Duration
}

// SetLink reports a new link, or with 0 the end of one.
func (p *Peer) SetLink(link uint64) {
	*p = Peer{Address: p.Address, Link: link, pingInterval: p.pingInterval, pingedAt: -never}
}

// IsResponsive reports whether the peer has a link and answers on it.
func (p *Peer) IsResponsive() bool {
	return p.Link != 0 && p.waitTime <= silentIntervals*p.pingInterval+silentRoundTrips*p.usualRoundTrip
}

// RequestPing follows a transfer. It makes Table.Poll ping the peer within slowPingInterval, or at once if isUrgent is set.
func (p *Peer) RequestPing(isUrgent bool) {
	p.requestPingWithin(slowPingInterval)
	p.hasNewWork = true
	if isUrgent {
		p.requestedInterval = 0
	}
}

func (p *Peer) requestPingWithin(interval time.Duration) {
	interval = min(max(interval, p.pingInterval), slowPingInterval)
	if !p.isRequested || interval < p.requestedInterval {
		p.isRequested, p.requestedInterval = true, interval
	}
}

// ObserveAnswer takes the answer to the last ping.
func (p *Peer) ObserveAnswer(now time.Duration, loads []*wire.ShardLoad) {
	p.loads = loads
	if !p.isAwaited {
		return
	}
	sample, usualGain := min(now-p.pingedAt, p.waitTime+p.pingInterval), usualRoundTripGain
	if !p.IsResponsive() {
		usualGain = falseSilenceGain
	}
	p.roundTrip += time.Duration(roundTripGain * float64(sample-p.roundTrip))
	p.usualRoundTrip += time.Duration(usualGain * float64(sample-p.usualRoundTrip))
	p.isAwaited, p.waitTime = false, 0
}

// SetLoads takes the loads that came with a ping from the peer.
func (p *Peer) SetLoads(loads []*wire.ShardLoad) { p.loads = loads }

// GetLoad returns nil if the peer has neither work nor workers of stage.
func (p *Peer) GetLoad(stage uint32) *wire.ShardLoad {
	for _, load := range p.loads {
		if load.Stage == stage {
			return load
		}
	}
	return nil
}

// poll reports whether a ping is due, or whether the peer has just become silent.
func (p *Peer) poll(now time.Duration) (isPingDue, hasFallenSilent bool) {
	isDue := now >= p.getWakeTime() || p.hasNewWork && !p.isAwaited && now >= p.pingedAt+p.requestedInterval && p.IsResponsive()
	p.hasNewWork = false
	if !isDue {
		return false, false
	}
	p.checkAt = now + p.pingInterval
	if p.isAwaited {
		p.waitTime += p.pingInterval
		return false, !p.IsResponsive()
	}
	p.isRequested, p.isAwaited, p.pingedAt = false, true, now
	return true, false
}

func (p *Peer) getWakeTime() time.Duration {
	switch {
	case !p.IsResponsive():
	case p.isAwaited:
		return p.checkAt
	case p.isRequested:
		return p.pingedAt + min(p.requestedInterval+fastPingInterval, slowPingInterval)
	}
	return never
}
