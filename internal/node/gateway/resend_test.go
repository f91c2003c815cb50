package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

func TestResendIsAcceptedOnlyWithTheTimeOfItsFirstAttempt(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, sdk := cluster.cell, dialClient(t, teamToken, cluster.startGateway(Options{}))
	cell.update(func() { cell.dropsSubmissions = true })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request := client.Request{Stream: "team-a", Key: "k"}
	answers := make(chan client.Answer, 1)
	go func() {
		answer, _ := sdk.Submit(ctx, request)
		answers <- answer
	}()
	testwait.Until(t, "the first attempt is dropped", func() bool { return cell.countSubmissions() > 0 })
	cancel()
	first := <-answers
	cell.update(func() { cell.dropsSubmissions = false })

	request.Resend = true
	untimed, err := sdk.Submit(t.Context(), request)
	require.ErrorContains(t, err, pb.CodeResendExpired)
	require.Equal(t, client.StatusUnknown, untimed.Status)
	require.Zero(t, untimed.StartedAt)
	require.Zero(t, cell.countRequests())

	for _, request.StartedAt = range []time.Time{first.StartedAt, {}} {
		_, err = sdk.Submit(t.Context(), request)
		require.NoError(t, err)
	}
}

func TestAgeOfAFirstAttemptCountsFromItsSendTime(t *testing.T) {
	c := &call{startedAt: 4 * time.Second, receivedAt: 10 * time.Second}
	c.applySendTime(&pb.ClockInterval{EarliestUs: 7e6, LatestUs: 8e6})
	require.Equal(t, 4*time.Second, c.getMaxAge(11*time.Second))
	c.isResend = true
	require.Equal(t, 10*time.Second, c.getMaxAge(11*time.Second))
}
