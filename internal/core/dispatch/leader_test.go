package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

func newTestChain(effects ...pb.EffectMode) *pb.Chain {
	chain := &pb.Chain{Version: 1, Streams: []*pb.Stream{{Name: "team", DeadlineUs: time.Second.Microseconds()}}}
	for index, effect := range effects {
		chain.Stages = append(chain.Stages, &pb.Stage{Name: string(rune('a' + index)), Effect: effect, MaxBatch: 1})
	}
	return chain
}

// scriptedHost takes the roles that it is given. It answers at once, unless isSilent is set.
type scriptedHost struct {
	link     LinkID
	status   *wire.HostStatus
	isSilent bool
	items    []*wire.Item
	probes   []*wire.Probe
}

type testLeader struct {
	*Leader
	now      time.Duration
	scripted map[string]*scriptedHost
	events   []Event
	records  []Record
}

// startLeader leads cell 1 of 2. It returns once the dedicated hosts with names have their roles in a chain of two stages.
func startLeader(names ...string) *testLeader {
	l := &testLeader{scripted: map[string]*scriptedHost{}, Leader: NewLeader(0, LeaderConfig{
		Name: "leader", Cell: 1, CellCount: 2, Term: 1, ParsePolicy: scheduler.ParsePolicy,
		Chain: newTestChain(pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_NONE),
	})}
	for index, name := range names {
		reports := []*wire.StageReport{{Stage: 0, LinkedWorkers: 100}, {Stage: 1, LinkedWorkers: 4}}
		l.scripted[name] = &scriptedHost{link: LinkID(10 + index), status: &wire.HostStatus{CellCount: 1, LowestCell: 1, Stages: reports}}
		l.greet(l.scripted[name].link, name)
	}
	l.runFor(time.Second)
	return l
}

func (l *testLeader) greet(link LinkID, name string) {
	l.HandleMessage(l.now, link, &wire.DispatchMessage{Hello: &wire.HostHello{Name: name, Address: name, IsDedicated: true}})
}

func (l *testLeader) runFor(duration time.Duration) {
	for end := l.now + duration; l.now < end; l.now += time.Millisecond {
		output := l.TakeOutput(l.now)
		l.events, l.records = append(l.events, output.Events...), append(l.records, output.Records...)
		for _, send := range slices.Clone(output.Sends) {
			for _, h := range l.scripted {
				if h.link == send.Link {
					l.deliver(h, send.Message)
				}
			}
		}
	}
}

func (l *testLeader) deliver(h *scriptedHost, message *wire.DispatchMessage) {
	h.items = append(h.items, message.Transfer.GetItems()...)
	switch {
	case h.isSilent:
	case message.Ping != nil:
		l.HandleMessage(l.now, h.link, &wire.DispatchMessage{Answer: &wire.HostLoad{}})
	case message.Probe != nil:
		if assignment := message.Probe.Assignment; assignment != nil {
			for _, report := range h.status.Stages {
				report.Role = assignment.GetRole(report.Stage)
			}
		}
		if roster := message.Probe.Roster; roster != nil {
			h.status.RosterVersion = roster.Version
		}
		h.probes = append(h.probes, message.Probe)
		h.status.ClockUs = l.now.Microseconds()
		l.HandleMessage(l.now, h.link, &wire.DispatchMessage{Status: h.status})
	}
}

// listActiveShards returns, by stage, the concatenated names.
func (l *testLeader) listActiveShards() (names []string) {
	for index, status := range l.ListStageStatus() {
		names = append(names, "")
		for _, shard := range status.Shards {
			if shard.IsActive && shard.IsResponsive {
				names[index] += shard.Name
			}
		}
	}
	return names
}

func TestActiveShardIsReplacedOnlyForACause(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*testLeader)
		isReplaced bool
	}{
		"no change":                {func(*testLeader) {}, false},
		"a closed link":            {func(l *testLeader) { l.CloseLink(l.now, l.scripted["x"].link) }, true},
		"a silent host":            {func(l *testLeader) { l.scripted["x"].isSilent = true }, true},
		"a stopping host":          {func(l *testLeader) { l.scripted["x"].status.IsLeaving = true }, true},
		"a host that leads a cell": {func(l *testLeader) { l.scripted["x"].status.IsLeader = true }, true},
		"a host without a cell":    {func(l *testLeader) { l.scripted["y"].status.CellCount = 2 }, true},
		"a host without workers":   {func(l *testLeader) { l.scripted["x"].status.Stages[0].LinkedWorkers = 10 }, true},
		"a short pause": {func(l *testLeader) {
			l.scripted["x"].isSilent = true
			l.runFor(time.Second)
			l.scripted["x"].isSilent = false
		}, false},
		"a stalled leader":              {func(l *testLeader) { l.now += time.Minute }, false},
		"a late hello on a former link": {func(l *testLeader) { l.greet(1, "x"); l.CloseLink(l.now, 1) }, false},
		"links that timed out while the leader was paused": {func(l *testLeader) {
			l.now += time.Minute
			l.CloseLink(l.now, l.scripted["x"].link)
			l.runFor(500 * time.Millisecond)
			l.greet(l.scripted["x"].link, "x")
		}, false},
		"a lower cell coordinates": {func(l *testLeader) { l.scripted["y"].status.LowestCell, l.scripted["x"].status.IsLeader = 0, true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLeader("x", "y")
			require.Equal(t, []string{"x", "y"}, l.listActiveShards())
			test.change(l)
			l.runFor(3 * time.Second)
			require.Equal(t, []string{map[bool]string{false: "x", true: "y"}[test.isReplaced], "y"}, l.listActiveShards())
			require.Equal(t, test.isReplaced, len(l.events) > 0)
		})
	}
}

func TestPausedShardLosesItsTrafficAndItsUnacknowledgedItems(t *testing.T) {
	l := startLeader("x", "y", "z")
	require.Equal(t, []string{"xz", "y"}, l.listActiveShards())
	var sequence uint64
	acceptRequests := func(count int) (x, z int) {
		l.scripted["x"].items, l.scripted["z"].items = nil, nil
		for range count {
			sequence++
			l.Accept(l.now, &Request{ID: RequestID{1, sequence}, Route: []uint32{0, 1}, Deadline: l.now + 150*time.Millisecond})
			l.runFor(time.Millisecond)
		}
		return len(l.scripted["x"].items), len(l.scripted["z"].items)
	}
	x, z := acceptRequests(100)
	require.InDelta(t, 50, x, 5)
	require.Equal(t, 100, x+z)
	l.runFor(10 * time.Millisecond)

	l.scripted["x"].isSilent = true
	x, z = acceptRequests(50)
	require.Less(t, x, 10)
	require.Equal(t, 50, z)
}

func TestOutcomeNeedsTheCapabilityAndAPassedDeadline(t *testing.T) {
	const capability, deadline, transit = 7, 20 * time.Millisecond, 10 * time.Millisecond
	lateness := &pb.Error{Code: pb.CodeDeadlineExceeded}
	for name, test := range map[string]struct {
		report    *wire.Item
		delay     time.Duration
		isOutcome bool
	}{
		"the request's capability":   {&wire.Item{Cell: 1, Capability: capability}, 0, true},
		"another capability":         {&wire.Item{Cell: 1, Capability: capability + 1}, 0, false},
		"another cell":               {&wire.Item{Cell: 0, Capability: capability}, 0, false},
		"late only for the schedule": {&wire.Item{Cell: 1, Capability: capability, Failure: lateness}, deadline + transit, false},
		"late for the client":        {&wire.Item{Cell: 1, Capability: capability, Failure: lateness}, deadline + transit + 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLeader("x")
			l.Accept(l.now, &Request{Route: []uint32{0, 1}, Capability: capability, Deadline: l.now + deadline, Transit: transit})
			l.runFor(test.delay)
			test.report.Kind = wire.ItemKind_ITEM_KIND_COMPLETION
			l.HandleWorkerReports(l.now, []*wire.Item{test.report})
			l.runFor(time.Millisecond)
			require.Equal(t, test.isOutcome, slices.ContainsFunc(l.records, func(record Record) bool { return record.Kind == RecordCompletion }))
		})
	}
}

func TestRepeatedPausesMakeAHostSilentOnlyOnce(t *testing.T) {
	l := startLeader("x", "y")
	l.Accept(l.now, &Request{ID: RequestID{1, 1}, Route: []uint32{0, 1}, Deadline: l.now + time.Minute})
	for pauseIndex := range 4 {
		l.scripted["y"].isSilent = true
		l.runFor(280 * time.Millisecond)
		require.Equal(t, pauseIndex == 0, l.findHost("y").isSilent, "pause %d", pauseIndex)
		l.scripted["y"].isSilent = false
		l.runFor(time.Second)
	}
}

func TestWorkCarriesOnlyADeadlineBelowThatOfItsStream(t *testing.T) {
	for submitted, expected := range map[time.Duration]time.Duration{time.Second / 2: time.Second / 2, time.Second: 0, time.Minute: 0} {
		l := startLeader("x")
		l.Accept(l.now, &Request{Route: []uint32{0, 1}, Deadline: l.now + submitted/2, SubmittedDeadline: submitted})
		l.runFor(10 * time.Millisecond)
		require.Equal(t, expected, readHistory(l.scripted["x"].items[0]).ShorterDeadline)
	}
}

func TestSlowNetworkShortensOnlyTheWaitOfTightWork(t *testing.T) {
	measureWait := func(deadline, minRoundTrip time.Duration) time.Duration {
		l := startLeader("x")
		l.minRoundTrip, l.roundTripCount = minRoundTrip, minRoundTripSamples
		accept := func(sequence uint64) {
			l.Accept(l.now, &Request{ID: RequestID{1, sequence}, Route: []uint32{0, 1}, Deadline: l.now + deadline})
		}
		accept(1)
		accept(2) // only a link whose messages have several items lingers
		l.TakeOutput(l.now)
		accept(3)
		return l.router.getOutbox(0).window.GetDueTime(0) - l.now
	}
	const tight, loose, fast, slow = 150 * time.Millisecond, 2 * time.Second, 100 * time.Microsecond, time.Millisecond
	require.Less(t, measureWait(tight, slow), measureWait(tight, fast)/4)
	require.Equal(t, measureWait(loose, fast), measureWait(loose, slow))
}
