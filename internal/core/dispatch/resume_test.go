package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func keepFailures(chain *pb.Chain) { chain.Streams[0].KeepFailedUs = time.Hour.Microseconds() }

func TestLeaderThatEndsALateRequestKeepsTheInputThatFollowsItsEffects(t *testing.T) {
	earlyExpiry := newProgress("first", wire.ItemKind_ITEM_KIND_COMPLETION)
	earlyExpiry.Failure, earlyExpiry.Timings = &pb.Error{Code: pb.CodeDeadlineExceeded}, wire.SetTiming(earlyExpiry.Timings, 1, &pb.StageTiming{Attempts: 1})
	earlyExpiry.ResumePoint, earlyExpiry.Input = wire.NewResumePoint(1, earlyExpiry.Input), nil
	for name, report := range map[string]*wire.Item{"postponed": newProgress("first", postponementKind), "expired by a host's clock": earlyExpiry} {
		l, request := startLeaderWithRequest(true)
		l.editChain(keepFailures)
		l.handleReport(l.now, nil, report)
		l.resend(l.now+time.Minute, request)
		require.Equal(t, []string{"first"}, l.listLoggedEffects(), name)
		point := l.records[len(l.records)-1].Item.GetResumePoint()
		require.Equal(t, []any{uint32(1), "first"}, []any{point.GetStep(), point.GetInputObject().GetName()}, name)
	}
}

func TestKeptFailureCannotUseTheDiskSpaceOfItsPayload(t *testing.T) {
	for _, isKept := range []bool{false, true} {
		l := startLeader("x")
		if isKept {
			l.editChain(keepFailures)
		}
		request := &Request{Route: []uint32{0, 1}, PayloadBytes: pb.MaxPayloadBytes, Deadline: l.now + time.Minute}
		l.Recover(l.now, request)
		l.SetDiskSpace(0, 3<<10)
		failure := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Failure: &pb.Error{Code: pb.CodeStageError, Message: "broken"}}
		require.Equal(t, !isKept, l.claimDiskSpace(request, failure))
	}
}
