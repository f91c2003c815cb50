package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestWaitingCallReportsItsAcceptIfItsOutcomeExpiresUnread(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	cell.update(func() { cell.holdsOutcomes = true })
	waitForAnswer := g.postAsync("", "k", "x")
	g.waitForAcceptedCalls(1)
	requestID := g.get("k").expect(t, 202, "accepted").RequestID
	cell.update(func() { clear(cell.requests) })
	cell.electLeader(1)
	answer := waitForAnswer().expect(t, 202, "accepted")
	require.Equal(t, requestID, answer.RequestID)
	require.Equal(t, pb.CodeNotFound, answer.Error.Code)
}
