package client

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// The client spreads calls over the gateways by weight. Weights change gradually, because a
// gateway's credit follows its demand, and because all clients see the same slow gateway at once.
// The measurements are in journal/gateway-choice.md.
const (
	// While calls are made, each gateway gets pings at random intervals with this
	// mean. A fixed interval could miss a periodic stall every time.
	probeInterval = 10 * time.Millisecond
	// maxProbeRate limits those pings of all sessions together, per second.
	maxProbeRate = 800
	// The delay is a mean over about delaySampleCount round trips. One counts as at most
	// maxDelayExcess above the mean, so that a single pause does not move the calls.
	delaySampleCount = 16
	maxDelayExcess   = 10 * time.Millisecond
	// A weight falls while the delay exceeds that of the other gateways by slowMargin and
	// a quarter, and rises while it is within fastMargin and an eighth. Between them it stays.
	slowMargin = 1500 * time.Microsecond
	fastMargin = 500 * time.Microsecond
	// In steps of pingInterval, a weight reaches 0 in 0.3 s and maxWeight in 2 s.
	maxWeight      = 1000
	weightDecrease = 125
	weightIncrease = 20
)

// balance is a session's share of the new calls.
type balance struct {
	delay atomic.Int64 // a time.Duration; 0 before the first round trip
	// penalty is maxWeight minus the weight, so that a new session has its full share.
	penalty atomic.Int32
}

func (b *balance) recordRoundTrip(sample time.Duration) {
	mean := time.Duration(b.delay.Load())
	if mean == 0 {
		mean = min(sample, maxDelayExcess)
	}
	b.delay.Store(int64(mean + min(sample-mean, maxDelayExcess)/delaySampleCount))
}

// updateWeight takes the result of computeOtherDelay.
func (b *balance) updateWeight(otherDelay time.Duration) {
	switch delay := time.Duration(b.delay.Load()); {
	case otherDelay == 0 || delay < otherDelay+otherDelay/8+fastMargin:
		b.penalty.Store(max(b.penalty.Load()-weightIncrease, 0))
	case delay > otherDelay+otherDelay/4+slowMargin:
		b.penalty.Store(min(b.penalty.Load()+weightDecrease, maxWeight))
	}
}

// computeOtherDelay returns the 33rd percentile of the delays of the healthy sessions apart from except, or 0 if there is none.
// Compared with the fastest of many gateways, most would be slow.
func (c *Client) computeOtherDelay(except *session) time.Duration {
	var delays []int64
	for _, gateway := range c.gateways {
		if session := gateway.session.Load(); session != nil && session != except && session.isServing() && !session.isImpaired() {
			delays = append(delays, session.balance.delay.Load())
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return time.Duration(delays[len(delays)/3])
}

func (c *Client) getProbeInterval() time.Duration {
	return max(probeInterval, time.Duration(len(c.gateways))*time.Second/maxProbeRate)
}

func (b *balance) drawCall() bool {
	penalty := b.penalty.Load()
	return penalty == 0 || rand.N[int32](maxWeight) >= penalty
}

// takesCall draws by the weight of s, which may be nil.
func (s *session) takesCall() bool {
	return s != nil && s.isServing() && !s.isImpaired() && s.balance.drawCall()
}

// pickSession rotates over the serving gateways, and skips each by its weight. If all are
// skipped it returns the fastest. Without a serving one it returns any of those that reach the most cells, or nil.
func (c *Client) pickSession() *session {
	for range c.gateways {
		session := c.gateways[c.nextIndex.Add(1)%uint64(len(c.gateways))].session.Load()
		if session.takesCall() {
			return session
		}
	}
	if session := c.findFastestSession(); session != nil {
		return session
	}
	return c.findBetterConnectedSession(nil)
}

// countReachableCells returns the number of cells whose leaders the gateway reaches. A serving gateway outranks
// every other one, also if the layout is outdated.
func (s *session) countReachableCells() int {
	switch {
	case s.isServing():
		return math.MaxInt
	case s.isLeaderless() && s.silentTicks.Load() <= avoidTicks && s.leaderlessCellCount.Load() > 0:
		return max(s.client.CountCells()-int(s.leaderlessCellCount.Load()), 0)
	}
	return 0
}

// findBetterConnectedSession returns a random one of the sessions that reach the most cells, or nil if
// current reaches as many. current may be nil.
func (c *Client) findBetterConnectedSession(current *session) (best *session) {
	maxCellCount := -1
	if current != nil {
		maxCellCount = current.countReachableCells()
	}
	first := rand.N(len(c.gateways))
	for offset := range c.gateways {
		if session := c.gateways[(first+offset)%len(c.gateways)].session.Load(); session != nil && session != current {
			if cellCount := session.countReachableCells(); cellCount > maxCellCount {
				best, maxCellCount = session, cellCount
			}
		}
	}
	return best
}

// isFasterThan ranks the sessions of impaired gateways last.
func (s *session) isFasterThan(other *session) bool {
	if isImpaired := s.isImpaired(); isImpaired != other.isImpaired() {
		return !isImpaired
	}
	return s.balance.delay.Load() < other.balance.delay.Load()
}

// findFastestSession returns the serving session with the least delay, or nil.
func (c *Client) findFastestSession() (fastest *session) {
	for _, gateway := range c.gateways {
		session := gateway.session.Load()
		if session != nil && session.isServing() && (fastest == nil || session.isFasterThan(fastest)) {
			fastest = session
		}
	}
	return fastest
}
