package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func (h *scriptedHost) countRosters() (count int) {
	for _, probe := range h.probes {
		if probe.Roster != nil {
			count++
		}
	}
	return count
}

// replaceLeader starts the next term, which the hosts with names greet.
func (l *testLeader) replaceLeader(names ...string) {
	config := l.config
	config.Term++
	l.Leader, l.events = NewLeader(l.now, config), nil
	for _, h := range l.scripted {
		h.probes = nil
	}
	for _, name := range names {
		l.greet(l.scripted[name].link, name)
	}
}

func TestRosterIsSentOnlyByTheCoordinatorAndOnAChange(t *testing.T) {
	l := startLeader("x", "y")
	x, y := l.scripted["x"], l.scripted["y"]
	require.Equal(t, l.roster.Version, x.status.RosterVersion)
	l.replaceLeader("x", "y")
	l.runFor(time.Second)
	require.Zero(t, x.countRosters())

	y.status.LowestCell = 0
	l.runFor(time.Second)
	x.status.Stages[0].LinkedWorkers = 0
	l.runFor(time.Second)
	require.Equal(t, 1, x.countRosters())
	require.Zero(t, y.countRosters())
}

func TestNewCoordinatorWaitsForTheHostsOfTheRoster(t *testing.T) {
	l := startLeader("x", "y", "z")
	for _, h := range l.scripted {
		h.status.RosterHostCount = 3
	}
	l.replaceLeader("x")
	l.runFor(400 * time.Millisecond)
	require.False(t, slices.ContainsFunc(l.scripted["x"].probes, func(probe *wire.Probe) bool { return probe.Assignment != nil || probe.Roster != nil }))
	l.greet(l.scripted["y"].link, "y")
	l.runFor(time.Second)
	require.Equal(t, []string{"x", "y"}, l.listActiveShards(), "z is lost")
}

func TestDefectsOfManyHostsMoveRolesLater(t *testing.T) {
	l := startLeader("v", "w", "x", "y", "z")
	for _, name := range []string{"v", "x", "y"} { // the shards of the first stage
		l.scripted[name].isSilent = true
	}
	l.runFor(commonFaultDelay - time.Second)
	require.Empty(t, l.events)
	l.runFor(2 * time.Second)
	require.NotEmpty(t, l.events)
}

func TestHostsThatFallSilentInTurnKeepTheirRoles(t *testing.T) {
	l := startLeader("v", "w", "x", "y", "z")
	for _, name := range []string{"w", "x", "y"} {
		l.scripted[name].isSilent = true
	}
	l.runFor(time.Second)
	for _, name := range []string{"w", "x", "y"} {
		l.scripted[name].isSilent = false
	}
	l.scripted["v"].isSilent = true
	l.runFor(faultDelay + time.Second)
	require.Empty(t, l.events)
	l.runFor(commonDefectWindow)
	require.NotEmpty(t, l.events, "v is now the only host with a defect")
}

func TestStallsOfTheLeaderDoNotCountAsADefectOfAHost(t *testing.T) {
	l := startLeader("x", "y")
	l.scripted["x"].status.Stages[0].LinkedWorkers = 10
	for range 10 {
		l.runFor(200 * time.Millisecond)
		l.now += time.Second
	}
	require.Empty(t, l.events)
}

func TestShardKeepsItsRoleWhileItsWorkersConnect(t *testing.T) {
	l := startLeader("x", "y")
	for linkedCount := range uint32(40) {
		l.scripted["x"].status.Stages[0].LinkedWorkers = linkedCount
		l.runFor(100 * time.Millisecond)
	}
	require.Empty(t, l.events)
}

func TestStageWithoutAShardGetsTwoFallbackHosts(t *testing.T) {
	l := startLeader("u", "v", "w", "x", "y", "z")
	for _, h := range l.scripted {
		h.status.LowestCell, h.status.Stages[1].Role = 0, wire.ShardRole_SHARD_ROLE_NONE
	}
	l.runFor(2 * faultDelay)
	require.Len(t, l.router.shards.ListShards(1), maxFallbackHosts)
}

func TestShardThatDoesNotHearSomeCellLosesItsTraffic(t *testing.T) {
	l := startLeader("x", "y", "z")
	l.scripted["y"].status.CellCount, l.scripted["z"].status.CellCount = 2, 2
	l.runFor(2 * lastingDefectTime)
	shards := l.router.shards.ListShards(0)
	require.Equal(t, "z", shards[0].Address)
	require.Greater(t, shards[0].Rank, shards[1].Rank)
}

func TestLogNodesLeaveTheReserveWhileACellIsMissing(t *testing.T) {
	l := startLeader("x", "y")
	x := l.scripted["x"]
	for _, cellCount := range []uint32{2, 1} {
		x.status.CellCount, l.scripted["y"].status.CellCount = cellCount, cellCount
		l.runFor(2 * reserveDelay)
		require.Equal(t, cellCount == 2, x.probes[len(x.probes)-1].HasDedicatedHosts)
	}
}

func TestStageLosesAShardOnlyAfterALastingLackOfWorkers(t *testing.T) {
	l := startLeader("x", "y", "z")
	for _, h := range l.scripted {
		h.status.Stages[0].LinkedWorkers = 4
	}
	l.runFor(shrinkDelay - time.Second)
	require.Equal(t, []string{"xz", "y"}, l.listActiveShards())
	l.runFor(2 * time.Second)
	require.Len(t, l.listActiveShards()[0], 1)
}
