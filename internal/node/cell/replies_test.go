package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcceptForAWaiterSaysHowMuchOfTheDeadlineHasPassed(t *testing.T) {
	l, session := &leader{}, &gatewaySession{}
	l.now = time.Minute
	l.answerWaiter(waiter{gateway: session, waitForOutcome: true}, &request{state: stateAccepted, deadline: 20 * time.Second, dueAt: 40 * time.Second})
	require.Equal(t, (40 * time.Second).Microseconds(), session.replies[0].ElapsedUs)
}
