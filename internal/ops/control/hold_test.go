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
