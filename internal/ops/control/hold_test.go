package control

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
)

func TestGroupIsHeldUnderItsOwnName(t *testing.T) {
	before := &pb.Chain{Stages: []*pb.Stage{{Name: "decode"}, {Name: "scan", Group: "check"}, {Name: "classify", Group: "check"}}}
	after := proto.CloneOf(before)
	require.ErrorContains(t, SetStageHold("classify", true)(after), `in group "check"`)
	require.NoError(t, SetStageHold("check", true)(after))
	require.True(t, route.ListUnits(after)[1].Stage.Held)
	require.Equal(t, []string{`~ stage "scan": held false -> true`}, config.ListChainChanges(before, after))
}
