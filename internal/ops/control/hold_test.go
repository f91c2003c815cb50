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
	require.ErrorIs(t, SetStageHold("check", true)(after), ErrUnknownStage)
	require.NoError(t, SetStageHold("scan", true)(after))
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
