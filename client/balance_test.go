package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayShareFollowsItsDelay(t *testing.T) {
	const otherDelay = 400 * time.Microsecond
	random := rand.New(rand.NewPCG(1, 2))
	drawHealthy := func() time.Duration { return time.Duration(random.ExpFloat64() * float64(otherDelay)) }
	var b balance
	// measureShare runs for duration, and returns the share of the draws that took a call.
	measureShare := func(duration time.Duration, drawRoundTrip func() time.Duration) float64 {
		takenCount, tickCount := 0, int(duration/pingInterval)
		for range tickCount {
			for range pingInterval / probeInterval {
				b.recordRoundTrip(drawRoundTrip())
			}
			b.updateWeight(otherDelay)
			takenCount += maxWeight - int(b.penalty.Load())
		}
		return float64(takenCount) / float64(tickCount*maxWeight)
	}
	require.Equal(t, 1.0, measureShare(time.Minute, drawHealthy), "a gateway like the others")
	b.recordRoundTrip(time.Second)
	require.Equal(t, 1.0, measureShare(time.Second, drawHealthy), "after one pause")

	drawThrottled := func() time.Duration {
		return drawHealthy() + max(time.Duration(random.Int64N(20e6))-10*time.Millisecond, 0)
	}
	measureShare(time.Second, drawThrottled)
	require.Less(t, measureShare(time.Minute, drawThrottled), 0.01, "a gateway that stops for half of every 20 ms")
	require.Less(t, measureShare(time.Second, drawHealthy), 0.5, "calls return gradually")
	measureShare(2*time.Second, drawHealthy)
	require.Equal(t, 1.0, measureShare(time.Second, drawHealthy), "after the recovery")
}

func TestSkippedCallsSpreadEvenlyAndAlwaysFindAGateway(t *testing.T) {
	c := &Client{}
	for range 3 {
		g := &gateway{}
		g.session.Store(newSession(c, g, nil))
		c.gateways = append(c.gateways, g)
	}
	countPicks := func() (counts []int) {
		bySession := map[*session]int{}
		for range 300 {
			bySession[c.pickSession()]++
		}
		for _, g := range c.gateways {
			counts = append(counts, bySession[g.session.Load()])
		}
		return counts
	}
	c.gateways[0].session.Load().balance.penalty.Store(maxWeight)
	require.Equal(t, []int{0, 150, 150}, countPicks())
	for index, g := range c.gateways {
		g.session.Load().balance.penalty.Store(maxWeight)
		g.session.Load().balance.delay.Store(int64(10 - index))
	}
	require.Equal(t, []int{0, 0, 300}, countPicks())
}

func TestOneFastGatewayDoesNotMakeTheOthersSlow(t *testing.T) {
	c := newClientWithSessions("a", "b", "c", "d", "e", "f")
	for index, delayMs := range []time.Duration{1, 4, 4, 5, 5, 9} {
		c.gateways[index].session.Load().balance.delay.Store(int64(delayMs * time.Millisecond))
	}
	var penalties []int32
	for _, g := range c.gateways {
		session := g.session.Load()
		session.balance.updateWeight(c.computeOtherDelay(session))
		penalties = append(penalties, session.balance.penalty.Load())
	}
	require.Equal(t, []int32{0, 0, 0, 0, 0, weightDecrease}, penalties)
}
