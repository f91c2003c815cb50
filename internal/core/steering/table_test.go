package steering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

const tight, loose = 150 * time.Millisecond, 2 * time.Second

// testSender has the active shards "a" and "b", and the standby "c". A peer without a round trip never answers.
type testSender struct {
	*Table
	now        time.Duration
	roundTrips map[string]time.Duration
	loads      map[string][]*wire.ShardLoad
	answerAt   map[*Peer]time.Duration
	pingCounts map[string]int
}

func newTestRoster() *wire.Roster {
	return &wire.Roster{Shards: []*wire.Shard{{Address: "c", Rank: 1}, {Address: "a", Rank: 2}, {Address: "b", Rank: 2}}}
}

func newTestSender() *testSender {
	s := &testSender{Table: NewTable(""), roundTrips: map[string]time.Duration{}, answerAt: map[*Peer]time.Duration{}, pingCounts: map[string]int{}}
	s.SetRoster(newTestRoster())
	for index, address := range []string{"a", "b", "c"} {
		s.GetPeer(address).SetLink(uint64(index + 1))
		s.roundTrips[address] = time.Millisecond
	}
	return s
}

func (s *testSender) ping(peer *Peer) {
	s.answerAt[peer] = s.now + s.roundTrips[peer.Address]
	s.pingCounts[peer.Address]++
}

// send selects a shard in each of count milliseconds, and returns the shares by address.
func (s *testSender) send(count int, deadline time.Duration) map[string]float64 {
	shares := map[string]float64{}
	for range count {
		s.now += time.Millisecond
		for peer, at := range s.answerAt {
			if at == s.now {
				peer.ObserveAnswer(s.now, s.loads[peer.Address])
			}
		}
		shares[s.Select(0, deadline).Address] += 1 / float64(count)
		s.Poll(s.now, s.ping, func(*Peer) {})
	}
	return shares
}

func TestShareFollowsTheDelayAndTheDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip, deadline time.Duration
		expected            float64
	}{
		"equal shards":               {time.Millisecond, tight, 0.5},
		"tight batches avoid it":     {17 * time.Millisecond, tight, 0.003},
		"a small lasting difference": {5 * time.Millisecond, tight, 0.07},
		"loose batches still come":   {17 * time.Millisecond, loose, 0.39},
		"a silent shard":             {0, loose, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSender()
			s.roundTrips["a"] = test.roundTrip
			s.send(500, test.deadline)
			shares := s.send(1000, test.deadline)
			require.InDelta(t, test.expected, shares["a"], 0.02)
			require.Zero(t, shares["c"])
		})
	}
}

func TestShareFollowsTheWorkers(t *testing.T) {
	s := newTestSender()
	s.loads = map[string][]*wire.ShardLoad{"a": {{Workers: 9}}, "b": {{Workers: 29}}}
	require.InDelta(t, 0.25, s.send(1000, tight)["a"], 0.02)
}

func TestPenaltyOutlastsARosterAndEndsOnceTheShardIsFaster(t *testing.T) {
	s := newTestSender()
	s.roundTrips["a"] = 5 * time.Millisecond
	s.send(3000, tight)
	s.SetRoster(newTestRoster())
	require.Less(t, s.send(100, tight)["a"], 0.05)
	s.roundTrips["a"], s.roundTrips["b"] = s.roundTrips["b"], s.roundTrips["a"]
	s.send(4000, tight)
	require.Less(t, s.send(100, tight)["b"], 0.05)
}

func TestStandbyGetsTrafficOnceEveryActiveShardIsSilent(t *testing.T) {
	s := newTestSender()
	s.roundTrips["a"] = 0
	s.GetPeer("b").SetLink(0)
	s.send(30, tight)
	require.InDelta(t, 1, s.send(100, tight)["c"], 1e-9)
}

func TestPausedSenderTakesNoPeerForSilent(t *testing.T) {
	s := newTestSender()
	s.send(1, tight)
	s.Poll(s.now+time.Minute, func(*Peer) {}, func(peer *Peer) { t.Errorf("%s is silent", peer.Address) })
	require.True(t, s.GetPeer("a").IsResponsive())
}

func TestPingsFollowTheTraffic(t *testing.T) {
	s := newTestSender()
	s.loads = map[string][]*wire.ShardLoad{"a": {{Workers: 1000}}}
	s.send(1000, tight)
	require.InDelta(t, int(time.Second/fastPingInterval), s.pingCounts["a"], 5)
	require.InDelta(t, int(time.Second/slowPingInterval), s.pingCounts["b"], 5)
	require.Zero(t, s.pingCounts["c"])
	clear(s.pingCounts)
	s.send(1000, loose)
	require.InDelta(t, int(time.Second/slowPingInterval), s.pingCounts["a"], 5)
}

func TestBriefDelayMovesLessTrafficOnASlowNetwork(t *testing.T) {
	const ms = time.Millisecond
	measureShare := func(roundTrip, excess time.Duration, count int) float64 {
		s := newTestSender()
		s.loads = map[string][]*wire.ShardLoad{"a": {{AssignedWorkers: 64}}, "b": {{AssignedWorkers: 64}}}
		s.roundTrips["a"], s.roundTrips["b"] = roundTrip, roundTrip
		s.send(2000, tight)
		s.roundTrips["a"] += excess
		s.send(count, tight)
		return s.send(100, tight)["a"]
	}
	require.Less(t, measureShare(ms, 8*ms, 100), 0.2)
	require.Greater(t, measureShare(3*ms, 8*ms, 100), 0.35)
	require.Less(t, measureShare(3*ms, 8*ms, 4000), 0.25, "a lasting delay")
}
