package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestPostponedRequestDoesNotStopABacklogOnAShortDisk(t *testing.T) {
	l := startLeader("x")
	r := &Request{ID: RequestID{1, 1}, Route: []uint32{0, 1}, AdmissionKind: wire.AdmissionKind_ADMISSION_KIND_BACKGROUND}
	l.Recover(l.now, r)
	l.AddWaiting(l.now, 0, 10, 1000)
	require.Empty(t, l.ListStartLimits(l.now, true))
	l.excludeFromWindow(r)
	limits := l.ListStartLimits(l.now, true)
	require.Len(t, limits, 1)
	require.Equal(t, 1, limits[0].Count)
}

func TestCancellationFitsWhereOutputsHaveFilledTheDisk(t *testing.T) {
	l, r := startLeader("x"), &Request{Accept: make([]byte, 1000), Route: []uint32{0}}
	l.SetDiskSpace(0, testMarginBytes)
	l.SetDiskSpace(l.disk.computeMargin(r, len(r.Route)), testMarginBytes)
	require.False(t, l.ClaimAcceptSpace(r))
	require.True(t, l.ClaimCancellationSpace(r))
}
