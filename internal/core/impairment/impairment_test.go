package impairment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const fast, slow = time.Millisecond, 50 * time.Millisecond

type observer struct {
	now    time.Duration
	group  Group
	meters []*Meter
}

func newObserver() *observer {
	o := &observer{meters: []*Meter{{}, {}, {}}}
	o.run(time.Second, fast, fast, fast)
	return o
}

// run gives each peer its round trip before every review, or none if that is 0.
func (o *observer) run(duration time.Duration, roundTrips ...time.Duration) {
	for end := o.now + duration; o.now < end; {
		o.now += ReviewInterval
		for index, roundTrip := range roundTrips {
			if roundTrip > 0 {
				o.meters[index].Record(roundTrip)
			}
		}
		o.group.Review(o.now, o.meters)
	}
}

// cutOffFirstPeer ends with the answer that the outage has held.
func (o *observer) cutOffFirstPeer(duration time.Duration) {
	o.run(duration-ReviewInterval, 0, fast, fast)
	o.run(ReviewInterval, duration, fast, fast)
}

func (o *observer) listImpaired() (indexes []int) {
	for index, meter := range o.meters {
		if meter.IsImpaired() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestSlowPeerIsImpairedPromptlyAndReturnsGradually(t *testing.T) {
	o := newObserver()
	o.run(100*time.Millisecond, slow, fast, fast)
	require.Empty(t, o.listImpaired())
	o.run(100*time.Millisecond, slow, fast, fast)
	require.Equal(t, []int{0}, o.listImpaired())
	o.run(time.Minute, slow, fast, fast)
	require.Equal(t, slow-fast, o.meters[0].GetExcess(o.now))
	o.run(maxHoldTime/2, fast, fast, fast)
	require.Equal(t, (slow-fast)/2, o.meters[0].GetExcess(o.now))
	o.run(maxHoldTime/2, fast, fast, fast)
	require.Empty(t, o.listImpaired())
	require.Zero(t, o.meters[0].GetExcess(o.now))
}

func TestFlappingPeerStaysImpairedBetweenOutages(t *testing.T) {
	o := newObserver()
	for range 10 {
		o.cutOffFirstPeer(time.Second)
		o.run(3*time.Second, fast, fast, fast)
		require.Equal(t, []int{0}, o.listImpaired())
		require.Greater(t, o.meters[0].GetExcess(o.now), 200*time.Millisecond)
	}
}

func TestRarePausesImpairNoPeer(t *testing.T) {
	o := newObserver()
	for range 100 {
		o.cutOffFirstPeer(100 * time.Millisecond)
		require.Empty(t, o.listImpaired())
		o.run(time.Second, fast, fast, fast)
	}
}

func TestObserverWithSlowLinksImpairsNoPeer(t *testing.T) {
	o := newObserver()
	o.run(time.Minute, fast, slow, slow)
	require.Empty(t, o.listImpaired())
	o.run(ReviewInterval, fast, fast, time.Second)
	require.Empty(t, o.listImpaired(), "the last peer to recover from a common delay")
}

func TestStalledObserverDiscardsTheRoundTripsOfItsStall(t *testing.T) {
	o := newObserver()
	o.now += time.Second
	o.run(ReviewInterval, time.Second, 0, 0)
	o.run(ReviewInterval, 0, time.Second, 0)
	require.Empty(t, o.listImpaired())
}

func TestMostPeersAreNeverImpaired(t *testing.T) {
	o := newObserver()
	o.run(5*time.Second, slow, fast, fast)
	o.run(time.Second, fast, slow, fast)
	require.Equal(t, []int{1}, o.listImpaired())
}
