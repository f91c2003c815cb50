package control

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

// parseCanaryFile returns a chain with the stage "model", the stream "team", and the given ones.
func parseCanaryFile(t *testing.T, policy, stage, stream string) *pb.Chain {
	file, err := config.Parse([]byte("policy: " + policy +
		"\nstages: [{name: model, effect: none}, " + stage + "]\nstreams: [{name: team, deadline: 1s}, " + stream + "]"))
	require.NoError(t, err)
	return file.Chain()
}

func TestRemovedStageKeepsItsCanaryUntilThePolicyChanges(t *testing.T) {
	chain := parseCanaryFile(t, "deadline", "{name: ocr, effect: none, canary: {version: v2, share: 0.1}}", "")
	draining, err := PreviewFile(chain, parseCanaryFile(t, "deadline", "", ""))
	require.NoError(t, err)
	require.True(t, proto.Equal(chain.Stages[1].Canary, draining.Stages[1].Canary))
	for _, current := range []*pb.Chain{chain, draining} {
		_, err = PreviewFile(current, parseCanaryFile(t, "fifo", "", ""))
		require.NoError(t, err)
	}
}

func TestCanaryOfANewStageMayDependOnTheRestOfTheFile(t *testing.T) {
	file := parseCanaryFile(t, "deadline", "{name: ocr, effect: none, canary: {version: v2, streams: [pilot]}}", "{name: pilot, deadline: 1s}")
	for policy, expectedCanary := range map[string]*pb.Canary{"deadline": {Version: "v2"}, "fifo": nil} {
		chain := parseCanaryFile(t, policy, "", "")
		registered := proto.CloneOf(chain)
		require.NoError(t, RegisterStages(file)(registered))
		require.NoError(t, config.ValidateChainChange(chain, registered), policy)
		require.True(t, proto.Equal(expectedCanary, registered.Stages[1].Canary), policy)
		applied, err := PreviewFile(registered, file)
		require.NoError(t, err)
		require.Equal(t, []string{"pilot"}, applied.Stages[1].Canary.GetStreams())
	}
}
