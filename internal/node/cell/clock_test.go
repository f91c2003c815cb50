package cell

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/wallclock"
)

func TestClockAnchor(t *testing.T) {
	type entry struct {
		receivedAt, clock time.Duration
		term              uint64
		isLive            bool
	}
	const second = time.Second
	for name, test := range map[string]struct {
		entries  []entry
		expected time.Duration // at the local time 10 s; 0 if unknown
	}{
		"replayed entries give no estimate":         {[]entry{{second, 100 * second, 1, false}}, 0},
		"the estimate advances with local time":     {[]entry{{second, 100 * second, 1, true}}, 109 * second},
		"entries read after a pause change nothing": {[]entry{{second, 100 * second, 1, true}, {8 * second, 101 * second, 1, true}}, 109 * second},
		"an inherited entry of the term keeps it":   {[]entry{{second, 100 * second, 1, true}, {3 * second, 101 * second, 1, false}}, 109 * second},
		"an unseen term voids it":                   {[]entry{{second, 100 * second, 1, true}, {9 * second, 101 * second, 2, false}}, 0},
		"a new leader's slower clock replaces it":   {[]entry{{second, 100 * second, 1, true}, {9 * second, 101 * second, 2, true}}, 102 * second},
	} {
		t.Run(name, func(t *testing.T) {
			var anchor clockAnchor
			for _, observed := range test.entries {
				anchor.observe(observed.receivedAt, observed.term, observed.clock, observed.isLive)
			}
			actual, isKnown := anchor.estimate(10 * second)
			if isKnown != (test.expected != 0) || actual > test.expected || actual < test.expected-5*time.Millisecond {
				t.Fatalf("estimate = %v, %v; expected at most and close to %v", actual, isKnown, test.expected)
			}
		})
	}
}

func TestDelayEstimator(t *testing.T) {
	const interval, faultTime = 25 * time.Millisecond, 10 * time.Second
	// Each function maps the true time of a send to its timestamp or its arrival.
	identity := func(sentAt time.Duration) time.Duration { return sentAt }
	for name, test := range map[string]struct {
		getTimestamp, getArrival func(sentAt time.Duration) time.Duration
		// From settledAt, the estimate is within tolerance of the true delay.
		settledAt, tolerance time.Duration
	}{
		"a pause of the receiver is delay": {identity, func(sentAt time.Duration) time.Duration {
			if sentAt >= faultTime && sentAt < faultTime+5*time.Second {
				return faultTime + 5*time.Second + (sentAt-faultTime)/1000
			}
			return sentAt
		}, 0, 0},
		"a sender's clock that stood still for 0.5 s is followed": {func(sentAt time.Duration) time.Duration {
			return sentAt - min(max(sentAt-faultTime, 0), 500*time.Millisecond)
		}, identity, faultTime + time.Second + interval, 0},
		"a sender's clock that is slewed by 8% is followed": {func(sentAt time.Duration) time.Duration {
			return sentAt - max(sentAt-faultTime, 0)*8/100
		}, identity, 0, 45 * time.Millisecond},
		"a sender's clock that jumps ahead is followed at once": {func(sentAt time.Duration) time.Duration {
			return sentAt + min(sentAt/faultTime, 1)*time.Hour
		}, identity, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var estimator delayEstimator
			for sentAt := time.Duration(0); sentAt < 2*faultTime; sentAt += interval {
				arrivedAt := test.getArrival(sentAt)
				actual, expected := estimator.measureDelay(arrivedAt+time.Minute, test.getTimestamp(sentAt)), arrivedAt-sentAt
				if sentAt >= test.settledAt && (actual-expected).Abs() > test.tolerance {
					t.Fatalf("the message sent at %v has a delay of %v, expected %v", sentAt, actual, expected)
				}
			}
		})
	}
}

// startTestTerm returns a leader whose term begins at the local time now.
func startTestTerm(term uint64, now time.Duration, anchors *clockAnchors, logged ledger.ClockState) *leader {
	l := &leader{term: term, retentionTolerance: time.Minute}
	l.init(now)
	l.startClock(anchors, logged)
	return l
}

func TestNewTermOmitsTheWaitForACommitFromTheLogClock(t *testing.T) {
	const second = time.Second
	startTerm := func(committedAt time.Duration) *leader {
		var anchors clockAnchors
		anchors.observe(0, 1, 100*second, true)
		anchors.observe(committedAt, 1, 101*second, false)
		anchors.observe(max(committedAt, 2*second), 1, 102*second, false)
		return startTestTerm(2, 60*second, &anchors, ledger.ClockState{LastClock: 102 * second})
	}
	delayed := startTerm(60 * second)
	require.Equal(t, 101*second, delayed.now+delayed.clockOffset, "the clock of the first delayed entry")
	require.InDelta(t, 59, delayed.clockLags.find(1).Seconds(), 0.1)
	require.NotEmpty(t, delayed.proposals.uncommitted[0].entry.ClockLags)

	timely := startTerm(second)
	require.InDelta(t, 160, (timely.now + timely.clockOffset).Seconds(), 0.1)
	require.Empty(t, timely.proposals.uncommitted)
}

func TestTermIsNotTakenAsOnTimeIfAllEntriesOfTheLastOneArrivedLate(t *testing.T) {
	var anchors clockAnchors
	anchors.observe(0, 1, 100*time.Second, true)
	anchors.observe(1400*time.Millisecond, 2, 101*time.Second, true)
	l := startTestTerm(3, 2*time.Second, &anchors, ledger.ClockState{LastClock: 101 * time.Second})
	require.EqualValues(t, 3, l.clockLostTerm)
	require.InDelta(t, 102, (l.now + l.clockOffset + l.clockLags.find(1)).Seconds(), 0.01)
}

// clockMember is the part of a member that the log clock depends on. Its local time is the true time.
type clockMember struct {
	store   *ledger.Ledger
	anchors clockAnchors
}

// clockCluster passes the entries of each term to all members.
type clockCluster struct {
	t       *testing.T
	members []*clockMember
	index   uint64
	now     time.Duration
	// leaders holds each term's leader.
	leaders []*leader
}

func newClockCluster(t *testing.T) *clockCluster {
	c := &clockCluster{t: t}
	for range 3 {
		store, err := ledger.Open("/ledger", ledger.Options{FS: vfs.NewMem(), Synchronous: true})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		c.members = append(c.members, &clockMember{store: store})
	}
	return c
}

// runTerm proposes entryCount entries, 100 ms apart. All but the first commit outage after the last proposal, if that is not 0.
func (c *clockCluster) runTerm(member *clockMember, entryCount int, outage time.Duration) *leader {
	const interval = 100 * time.Millisecond
	l := startTestTerm(uint64(len(c.leaders)+1), c.now, &member.anchors, member.store.GetClockState())
	c.leaders = append(c.leaders, l)
	for index := range entryCount {
		entry, proposedAt := &wire.LogEntry{}, l.now+time.Duration(index+1)*interval
		if c.now = proposedAt; index == 0 {
			entry = l.proposals.open(l.now, 0).entry
		} else if outage > 0 {
			c.now = l.now + time.Duration(entryCount)*interval + outage
		}
		entry.ClockUs = (proposedAt + l.clockOffset).Microseconds()
		data, err := entry.MarshalVT()
		require.NoError(c.t, err)
		c.index++
		for _, follower := range c.members {
			require.NoError(c.t, follower.store.Apply([]raftlog.Entry{{Index: c.index, Term: l.term, Data: data}}))
			follower.anchors.observe(c.now, l.term, wire.FromMicroseconds(entry.ClockUs), true)
		}
	}
	return l
}

// measureError returns how much earlier than its true due time l fails a request that accepting has accepted.
func measureError(accepting, l *leader) time.Duration {
	return l.clockOffset + l.clockLags.find(accepting.term) - accepting.clockOffset
}

func TestDueTimesAreNeitherEarlyNorExtendedAfterOutages(t *testing.T) {
	for seed := range uint64(20) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newClockCluster(t)
		// With odd seeds, members also lose their anchors, and only the bound towards an early failure remains.
		hasReboots := seed%2 == 1
		for range 12 {
			if random.IntN(4) == 0 {
				c.now += 7 * time.Second
				for _, member := range c.members {
					if member.anchors = (clockAnchors{previous: member.anchors.current}); hasReboots && random.IntN(2) == 0 {
						member.anchors = clockAnchors{}
					}
				}
			}
			l := c.runTerm(c.members[random.IntN(3)], 1+random.IntN(12), time.Duration(random.IntN(2))*5*time.Second)
			for _, accepting := range c.leaders {
				require.LessOrEqual(t, measureError(accepting, l), time.Millisecond, "seed %d, terms %d and %d", seed, accepting.term, l.term)
				require.True(t, hasReboots || measureError(accepting, l) > -50*time.Millisecond,
					"seed %d: term %d extends the deadlines of term %d by %v", seed, l.term, accepting.term, -measureError(accepting, l))
			}
		}
	}
}

func TestOutageThatTwoMembersMeasureCountsOnce(t *testing.T) {
	logged := ledger.ClockState{LostTerm: 3, Lags: []*wire.ClockLag{{MaxTerm: 1, LagUs: 10_000_000}}}
	lags := computeClockLags(logged, 100*time.Second, 0, clockAnchor{term: 2, clock: 115 * time.Second})
	require.Equal(t, []time.Duration{15 * time.Second, 15 * time.Second, 0}, []time.Duration{lags.find(1), lags.find(2), lags.find(3)})
}

func TestClockLagsAreBounded(t *testing.T) {
	var logged ledger.ClockState
	for term := uint64(1); term <= 2*maxClockLagCount; term++ {
		logged.Lags, logged.LostTerm = computeClockLags(logged, 0, 0, clockAnchor{term: term, clock: time.Second}), term+1
	}
	require.Len(t, logged.Lags, maxClockLagCount)
	require.Equal(t, 2*maxClockLagCount*time.Second, clockLags(logged.Lags).find(0))
}

func TestLaterRestartsDoNotDisplaceAnOutage(t *testing.T) {
	var logged ledger.ClockState
	var clock time.Duration
	outages := []time.Duration{0}
	restart := func(count int, outage time.Duration) {
		for range count {
			term := uint64(len(outages))
			logged.Lags, logged.LostTerm = computeClockLags(logged, clock, 0, clockAnchor{term: term, clock: clock + outage}), term+1
			outages, clock = append(outages, outage), clock+time.Second
		}
	}
	requireLags := func(firstTerm int, tolerance time.Duration) {
		var expected time.Duration
		for term := len(outages) - 1; term >= firstTerm; term-- {
			expected += outages[term]
			actual := clockLags(logged.Lags).find(uint64(term))
			require.LessOrEqual(t, actual, expected, "term %d", term)
			require.GreaterOrEqual(t, actual, expected-tolerance, "term %d", term)
		}
	}
	restart(2*maxClockLagCount, time.Minute)
	clock += 2 * pb.MaxBackgroundDeadline
	firstTerm := len(outages)
	restart(1, 45*time.Second)
	restart(maxClockLagCount-2, time.Second)
	requireLags(firstTerm, 0)
	restart(3*maxClockLagCount, time.Second)
	requireLags(firstTerm, 8*time.Second)
}

func TestSavedAnchorLastsUntilAReboot(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID")
	}
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(datadir.GetLedgerDirectory(directory), 0o700))
	openNode := func() *Node {
		n := &Node{openedAt: time.Now(), logger: slog.New(slog.DiscardHandler), clocks: clockExchange{readWallClock: wallclock.Read}}
		n.loadAnchor(directory)
		return n
	}
	first := openNode()
	require.NoError(t, first.saveAnchor(clockAnchor{term: 4, clock: time.Hour}))
	second := openNode()
	estimate, _ := second.anchors.previous.estimate(second.getTime())
	require.EqualValues(t, 4, second.anchors.previous.term)
	require.Greater(t, estimate, time.Hour)
	require.LessOrEqual(t, estimate, time.Hour+first.getTime())
	machine, err := ReadMachineClock()
	require.NoError(t, err)
	for content, expected := range map[string]clockAnchor{
		fmt.Sprintf(`{"boot_id": %q, "time_offsets": "monotonic -600 0", "term": 4, "clock_ns": 7}`, machine.BootID): {term: 4, clock: 7},

		`{"boot_id": "another", "term": 4, "clock_ns": 7, "machine_time_ns": 1}`: {term: 4, clock: 7}, // at the start of the process
		`{"boot_id`: {},
	} {
		require.NoError(t, os.WriteFile(first.anchors.path, []byte(content), 0o600))
		require.Equal(t, expected, openNode().anchors.previous)
	}
}

func TestRestoredMemberOnAnotherMachineCountsTheWallTimeSinceTheBackup(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID")
	}
	const copiedAt, elapsed = 1000 * time.Hour, time.Hour
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(datadir.GetLedgerDirectory(directory), 0o700))
	require.NoError(t, SaveRestoredAnchor(directory, 4, time.Minute, MachineClock{BootID: "another", LatestWallTime: copiedAt}))
	n := &Node{openedAt: time.Now(), logger: slog.New(slog.DiscardHandler)}
	n.clocks = clockExchange{name: "only", getTime: func() time.Duration { return 0 }, listVoterNames: func() []string { return []string{"only"} }}
	n.clocks.readWallClock = func() wallclock.Interval { return wallclock.Interval{Earliest: copiedAt + elapsed} }
	n.loadAnchor(directory)
	n.clocks.updateAnchor(&n.anchors.previous)
	require.InDelta(t, time.Minute+elapsed-maxElectionDelay, n.anchors.previous.clock, float64(time.Second))
	require.Zero(t, n.anchors.current, "only this one moves the log clock, and with it the retention")
}

func TestSnapshotVoidsTheAnchorOfTheLogClock(t *testing.T) {
	n := &Node{openedAt: time.Now()}
	n.observeCommit(raftlog.Entry{Index: 1, Term: 1}, 0)
	n.anchors.observe(0, 1, 100*time.Second, true)
	n.observeCommit(raftlog.Entry{Index: 2, Term: 2}, 0)
	require.EqualValues(t, 1, n.anchors.current.term)

	// The snapshot holds term 3, which has omitted an outage of an hour from the log clock.
	n.observeCommit(raftlog.Entry{Index: 900, Term: 4}, 0)
	l := startTestTerm(4, time.Hour, &n.anchors, ledger.ClockState{LastClock: 130 * time.Second, LostTerm: 3})
	require.Equal(t, 130*time.Second, l.now+l.clockOffset)
}

// A kill during a write in place would leave an empty file.
func TestSavedAnchorIsReplacedAtomically(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID")
	}
	n := &Node{clocks: clockExchange{readWallClock: wallclock.Read}, openedAt: time.Now(), anchors: clockAnchors{path: filepath.Join(t.TempDir(), "CLOCK")}}
	require.NoError(t, n.saveAnchor(clockAnchor{term: 4}))
	require.NoError(t, os.Link(n.anchors.path, n.anchors.path+".link"))
	require.NoError(t, n.saveAnchor(clockAnchor{term: 5}))
	content, err := os.ReadFile(n.anchors.path + ".link")
	require.NoError(t, err)
	require.Contains(t, string(content), `"term":4`)
}
