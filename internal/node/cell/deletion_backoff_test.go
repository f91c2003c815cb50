package cell

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/objectname"
)

func TestUndeletableObjectIsPostponedUpToALimitAndForgottenOnceDeleted(t *testing.T) {
	backoff, locked := newDeletionBackoff(), objectname.Name{Nonce: 1}
	var attemptedSweeps []int
	for sweep := range 900 {
		backoff.beginSweep()
		require.False(t, backoff.isPostponed(objectname.Name{Nonce: 2}))
		if sweep < 600 && !backoff.isPostponed(locked) {
			attemptedSweeps = append(attemptedSweeps, sweep)
			backoff.recordFailure(locked)
		}
	}
	require.Equal(t, []int{0, 1, 5, 21, 85, 341, 597}, attemptedSweeps)
	require.Empty(t, backoff.postponed)
}
