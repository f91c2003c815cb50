package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/ledger"
)

// A leader of 05b570c takes ClockLost as the end of every earlier deadline.
func TestMeasuredDelayOfACommitIsNotLoggedAsALostClock(t *testing.T) {
	var anchors clockAnchors
	anchors.observe(0, 1, 100*time.Second, true)
	anchors.observe(time.Minute, 1, 101*time.Second, false)
	entry := startTestTerm(2, time.Minute, &anchors, ledger.ClockState{LastClock: 101 * time.Second}).proposals.uncommitted[0].entry
	require.NotEmpty(t, entry.ClockLags)
	require.False(t, entry.ClockLost)
}
