package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/protocol/wire"
)

// Each resend has 600 ms left of its deadline of 1 s.
func TestEarlyResendsThatEndLateLimitTheirStream(t *testing.T) {
	for runTime, isLimitExpected := range map[time.Duration]bool{500 * time.Millisecond: false, 700 * time.Millisecond: true} {
		l := startLeader("x")
		var grant *wire.Grant
		for round := range uint64(10) {
			grant = l.GrantCredit(l.now, 0, &wire.Demand{NeedsCompleteGrant: true}, admission.State{})
			requests := make([]Request, 20)
			for index := range requests {
				requests[index] = Request{ID: RequestID{round, uint64(index)}, Route: []uint32{0}, Deadline: l.now + 600*time.Millisecond}
				l.track(l.now, &requests[index])
			}
			l.now += runTime
			for index := range requests {
				l.finish(l.now, &requests[index], &wire.Item{})
			}
		}
		require.Equal(t, isLimitExpected, len(grant.Streams) > 0 && grant.Streams[0].LatenessRate > 0, "run time %v", runTime)
	}
}
