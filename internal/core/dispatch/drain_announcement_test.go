package dispatch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

// An idle host exits after closingTime, which is shorter than idleProbeInterval.
func TestHostAnnouncesItsDrainWithoutAProbe(t *testing.T) {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.Leave(d.now)
	isAnnouncement := func(send Send) bool {
		return send.Link == testLeaderLink && send.Message.IsDraining && send.Message.Term == 1
	}
	require.True(t, slices.ContainsFunc(d.TakeOutput(d.now).Sends, isAnnouncement))
}
