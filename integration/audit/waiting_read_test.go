package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderWithoutAMajorityDoesNotEndAWaitingReadAsAccepted(t *testing.T) {
	t.Parallel()
	h, g := startGatedCluster(t, []string{modeNone, modeNone}, streamBulk, document{}.encode(), 1)
	readStatus := func() string {
		return h.sendHTTP(attempt{keyName: g.name, isGet: true, waitMs: "50"}, "wait=outcome").Status
	}
	h.waitUntil("the request reads as accepted", func() bool { return readStatus() == "accepted" })
	defer h.pauseFollowers()()
	require.Equal(t, "unknown", readStatus())
}
