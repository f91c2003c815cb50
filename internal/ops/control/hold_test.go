package control

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

func TestEachStageIsHeldByItself(t *testing.T) {
	before := &pb.Chain{Stages: []*pb.Stage{{Name: "decode"}, {Name: "scan"}}}
	after := proto.CloneOf(before)
	require.ErrorIs(t, SetStageHold(&pb.SetStageHoldRequest{Stage: "check", Held: true})(after), ErrUnknownStage)
	require.NoError(t, SetStageHold(&pb.SetStageHoldRequest{Stage: "scan", Held: true})(after))
	require.Equal(t, []string{`~ stage "scan": held false -> true`}, config.ListChainChanges(before, after))
}

func TestStreamStaysPausedUntilItsLastHoldEnds(t *testing.T) {
	const streams = "[{name: a, deadline: 1h, class: background}, {name: b, deadline: 1s}]"
	chain := parseChain(t, streams)
	for _, edit := range []Edit{
		SetStreamHold("a", "first", true), SetStreamHold("a", "second", true), SetStreamHold("a", "second", true),
		ApplyFile(parseChain(t, streams)), SetStreamHold("a", "first", false),
	} {
		require.NoError(t, edit(chain))
		require.True(t, chain.Streams[0].IsPaused())
	}
	require.NoError(t, SetStreamHold("a", "second", false)(chain))
	require.False(t, chain.Streams[0].IsPaused())
	require.ErrorContains(t, SetStreamHold("b", "first", true)(chain), "class: background")
}

func TestDelayedAttemptUndoesNoLaterHoldOrRelease(t *testing.T) {
	chain := &pb.Chain{Stages: []*pb.Stage{{Name: "scan"}}}
	newCall := func(isHeld bool) Edit {
		return SetStageHold(&pb.SetStageHoldRequest{Stage: "scan", Held: isHeld, HoldVersion: new(chain.Stages[0].HoldVersion)})
	}
	for _, isHeld := range []bool{true, true, false, false} {
		delayed, later := newCall(!isHeld), newCall(isHeld)
		require.NoError(t, later(chain))
		chain.Stages = config.MergeStages(chain, &pb.Chain{Stages: []*pb.Stage{{Name: "scan"}}})
		require.ErrorIs(t, delayed(chain), ErrHoldChanged)
		require.NoError(t, later(chain), "a repetition after a lost reply")
		require.Equal(t, isHeld, chain.Stages[0].Held)
	}
}
