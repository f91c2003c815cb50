package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestOnlyNewOutcomesAndTheirAcceptsLinger(t *testing.T) {
	const now, ms = time.Minute, time.Millisecond
	e := &exchange{gateway: &Gateway{getTime: func() time.Duration { return now }}}
	outcome := &pb.Reply{Status: pb.Status_STATUS_FINISHED, Outcome: &pb.Outcome{}, DeadlineUs: 150_000}
	require.Equal(t, 2*ms, e.computeReplyInterval(outcome, now+38*ms, true), "after 112 ms")
	require.Equal(t, ms/2, e.computeReplyInterval(outcome, now+4*ms, true), "shortly before the deadline")
	accept := &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, DeadlineUs: 150_000}
	require.Equal(t, 4*ms, e.computeReplyInterval(accept, 0, false))
	require.Zero(t, e.computeReplyInterval(accept, 0, true), "the caller waits only for the accept")
	require.Zero(t, e.computeReplyInterval(&pb.Reply{Status: pb.Status_STATUS_REFUSED}, 0, true))
	outcome.Duplicate = true
	require.Zero(t, e.computeReplyInterval(outcome, now+38*ms, true), "a read")
}
