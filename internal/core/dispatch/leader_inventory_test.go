package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestOnlyPostponementsDelayAResend(t *testing.T) {
	l := startLeader("x", "y")
	l.Accept(l.now, &Request{ID: RequestID{1, 1}, Route: []uint32{0, 1}, Deadline: l.now + time.Second})
	// reports follow each resend.
	countResends := func(duration time.Duration, reports ...*wire.Item) (count int) {
		for end := l.now + duration; l.now < end; l.now += inventoryInterval {
			previousCount := l.CountResentRequests()
			l.inventory.round++
			l.finishInventory(l.now)
			if l.CountResentRequests() > previousCount {
				count++
				l.HandleMessage(l.now, l.scripted["x"].link, &wire.DispatchMessage{Transfer: &wire.Transfer{Items: reports}})
			}
		}
		return count
	}
	postponement := &wire.Item{Kind: wire.ItemKind_ITEM_KIND_POSTPONEMENT, Term: 1, Sequence: 1}
	require.Equal(t, 20, countResends(20*time.Second))
	require.Equal(t, 3, countResends(3*time.Second, postponement))
	countResends(time.Minute, postponement)
	require.InDelta(t, 10, countResends(110*time.Second, postponement), 1)
	countResends(11 * time.Second)
	require.Equal(t, 20, countResends(20*time.Second), "a loss after the outage")
}

func TestRequestInItsLastRetryIsResentAsPromptlyAsAnyOther(t *testing.T) {
	// maxResendDelay is the documented 150 ms of silence and 0.1 s for the inventories.
	const maxResendDelay = 250 * time.Millisecond
	for name, injectFault := range map[string]func(*testLeader){
		"a silent host":          func(l *testLeader) { l.scripted["x"].isSilent = true },
		"a host that has exited": func(l *testLeader) { l.CloseLink(l.now, l.scripted["x"].link) },
	} {
		measureResendDelay := func(failedAttempts uint32, wasListed bool) time.Duration {
			l := startLeader("x", "y")
			l.editChain(func(chain *pb.Chain) { chain.Stages[0].MaxAttempts = 3 })
			l.Recover(l.now, &Request{Route: []uint32{0}, LoggedState: LoggedState{Retry: &wire.Retry{LostAttempts: 1, FailedAttempts: failedAttempts}}})
			if l.runFor(idleProbeInterval); wasListed {
				l.markHeld(RequestID{}, 0, 0)
			}
			injectFault(l)
			faultAt := l.now
			for l.CountResentRequests() == 0 && l.now < faultAt+time.Minute {
				l.runWithEmptyInventories(time.Millisecond)
			}
			return l.now - faultAt
		}
		for _, wasListed := range []bool{false, true} {
			require.Equal(t, measureResendDelay(0, wasListed), measureResendDelay(2, wasListed), "%s, wasListed=%t", name, wasListed)
			require.LessOrEqual(t, measureResendDelay(2, wasListed), maxResendDelay, "%s, wasListed=%t", name, wasListed)
		}
	}
}
