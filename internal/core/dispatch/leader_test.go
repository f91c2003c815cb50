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

// scriptedHost answers each probe at once with status, unless that is nil.
type scriptedHost struct {
	link   LinkID
	status *wire.HostStatus
}

type testLeader struct {
	*Leader
	now       time.Duration
	scripted  map[string]*scriptedHost
	moveCount int
}

// startLeader leads cell 1 of 2. It returns once a chain of two stages is placed on the dedicated hosts with names.
func startLeader(names ...string) *testLeader {
	return startLeaderOfCell(LeaderConfig{Cell: 1, CellCount: 2}, 1, names...)
}

// startLeaderOfCell takes the cell, the cell count and MinVersion from config. The hosts hear heardCellCount cells.
func startLeaderOfCell(config LeaderConfig, heardCellCount uint32, names ...string) *testLeader {
	l := &testLeader{scripted: map[string]*scriptedHost{}, Leader: NewLeader(0, LeaderConfig{
		Name: "leader", Cell: config.Cell, CellCount: config.CellCount, MinVersion: config.MinVersion, Term: 1, ParsePolicy: scheduler.ParsePolicy,
		Chain: newTestChain(pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_NONE),
	})}
	for index, name := range names {
		l.scripted[name] = &scriptedHost{LinkID(10 + index), &wire.HostStatus{CellCount: heardCellCount, LowestCell: uint32(config.Cell)}}
		l.greet(l.scripted[name].link, name)
	}
	l.runFor(time.Second)
	return l
}

func (l *testLeader) greet(link LinkID, name string) {
	l.HandleMessage(l.now, link, &wire.DispatchMessage{Hello: &wire.HostHello{Name: name, Address: name, IsDedicated: true}})
}

func (l *testLeader) runFor(duration time.Duration) {
	for end := l.now + duration; l.now < end; l.now += scheduler.ExchangeInterval {
		output := l.TakeOutput(l.now)
		l.moveCount += len(output.Events)
		for _, send := range slices.Clone(output.Sends) {
			for _, h := range l.scripted {
				if h.link == send.Link && h.status != nil && send.Message.Probe != nil {
					h.status.ClockUs = l.now.Microseconds()
					l.HandleMessage(l.now, h.link, &wire.DispatchMessage{Status: h.status})
				}
			}
		}
	}
}

func (l *testLeader) listDispatchers() (names []string) {
	for _, status := range l.ListStageStatus() {
		names = append(names, status.Dispatcher)
	}
	return names
}

func TestStageMovesOnlyForACause(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*testLeader)
		expected []string
	}{
		"no change":                {func(*testLeader) {}, []string{"x", "y"}},
		"a closed link":            {func(l *testLeader) { l.CloseLink(l.now, l.scripted["x"].link) }, []string{"z", "y"}},
		"a silent host":            {func(l *testLeader) { l.scripted["x"].status = nil }, []string{"z", "y"}},
		"a stopping host":          {func(l *testLeader) { l.scripted["x"].status.IsLeaving = true }, []string{"z", "y"}},
		"a host that leads a cell": {func(l *testLeader) { l.scripted["x"].status.IsLeader = true }, []string{"z", "y"}},
		"a host that is cut off":   {func(l *testLeader) { l.scripted["y"].status.BlockedAddresses = []string{"x"} }, []string{"z", "y"}},
		"a host that cannot run":   {func(l *testLeader) { l.scripted["x"].status.StallRatio = 0.3 }, []string{"z", "y"}},
		"a machine on which no busy host can run": {func(l *testLeader) {
			l.scripted["x"].status.StallRatio, l.scripted["y"].status.StallRatio, l.scripted["z"].status.StallRatio = 0.3, 0.2, 0
		}, []string{"x", "y"}},
		"a stalled leader":              {func(l *testLeader) { l.now += time.Minute }, []string{"x", "y"}},
		"a late hello on a former link": {func(l *testLeader) { l.greet(1, "x"); l.CloseLink(l.now, 1) }, []string{"x", "y"}},
		"links that timed out while the leader was paused": {func(l *testLeader) {
			l.now += time.Minute
			l.CloseLink(l.now, l.scripted["x"].link)
			l.runFor(500 * time.Millisecond)
			l.greet(l.scripted["x"].link, "x")
		}, []string{"x", "y"}},
		"a lower cell coordinates": {func(l *testLeader) {
			l.scripted["y"].status.LowestCell, l.scripted["x"].status = 0, nil
		}, []string{"x", "y"}},
		"a leader that commits nothing": {func(l *testLeader) {
			l.Accept(l.now, &Request{Route: []uint32{0, 1}})
			l.scripted["x"].status = nil
		}, []string{"x", "y"}},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLeader("x", "y", "z")
			require.Equal(t, []string{"x", "y"}, l.listDispatchers())
			test.change(l)
			l.runFor(3 * time.Second)
			require.Equal(t, test.expected, l.listDispatchers())
			require.Equal(t, test.expected[0] != "x", l.moveCount > 0)
		})
	}
}

func TestStageAvoidsASpareThatStalls(t *testing.T) {
	for _, stalling := range []string{"x", "y", "z"} {
		l := startLeader("v", "w", "x", "y", "z")
		l.scripted[stalling].status.StallRatio = 0.05
		l.runFor(10 * time.Second)
		require.Equal(t, []string{"v", "w"}, l.listDispatchers())
		l.CloseLink(l.now, l.scripted["v"].link)
		l.runFor(time.Second)
		require.NotContains(t, l.listDispatchers(), "v")
		require.NotContains(t, l.listDispatchers(), stalling)
	}
}

func TestPlacementsMergeToTheSameInAnyOrder(t *testing.T) {
	received := placements{{Version: 1, Epoch: 1, Address: "z"}, {Version: 2, Epoch: 2, Address: "y"}, {Version: 2, Epoch: 2, Address: "x"}}
	var forward, backward placements
	require.True(t, forward.merge(received))
	slices.Reverse(received)
	require.True(t, backward.merge(received))
	require.Equal(t, placements{received[1]}, forward)
	require.Equal(t, forward, backward)
	require.False(t, forward.merge(received))
}

// Each dispatcher takes as long to absorb the backlog as made its predecessor look silent.
func TestMovesOfABacklogComeToAnEnd(t *testing.T) {
	l := startLeader("x", "y", "z")
	for range 20 {
		busy := l.scripted[l.listDispatchers()[0]]
		status := busy.status
		busy.status, l.moveCount = nil, 0
		l.runFor(time.Second)
		busy.status = status
		l.runFor(100 * time.Millisecond)
		if l.scripted[l.listDispatchers()[0]] != busy {
			continue
		}
		l.runFor(time.Minute)
		l.scripted[l.listDispatchers()[0]].status, l.moveCount = nil, 0
		l.runFor(200 * time.Millisecond)
		require.Positive(t, l.moveCount, "a silent host is soon found again, once the backlog is gone")
		return
	}
	t.Fatal("the stage still moves")
}

// Each side loses the host of another stage, so each draws the newest epoch of one stage.
func TestOneSideOfAPartitionHasTheNewestClaimOnEveryStage(t *testing.T) {
	for name, test := range map[string]struct {
		winner, loser                   LeaderConfig
		winnerCellCount, loserCellCount uint32
	}{
		"the lower cell":           {LeaderConfig{Cell: 0, CellCount: 2}, LeaderConfig{Cell: 1, CellCount: 2}, 1, 1},
		"a clock that is behind":   {LeaderConfig{Cell: 0, CellCount: 2}, LeaderConfig{Cell: 1, CellCount: 2, MinVersion: 60e6}, 1, 1},
		"the side with more cells": {LeaderConfig{Cell: 1, CellCount: 3}, LeaderConfig{Cell: 0, CellCount: 3}, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			winner := startLeaderOfCell(test.winner, test.winnerCellCount, "x", "y", "z")
			loser := startLeaderOfCell(test.loser, test.loserCellCount, "x", "y", "z")
			winner.scripted["x"].status, loser.scripted["y"].status = nil, nil
			winner.runFor(3 * time.Second)
			loser.runFor(3 * time.Second)
			for _, placement := range winner.placements {
				require.Greater(t, placement.Epoch, loser.placements.find(placement.Stage).Version)
			}
			settled := winner.placements
			winner.runFor(time.Minute)
			require.Equal(t, settled, winner.placements)
		})
	}
}
