package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteOrQueueWaitsForASilentPeerInsteadOfOverflowing(t *testing.T) {
	t.Parallel()
	link, _ := newLinkAndConnection(t)
	message, queuedBytes := rawMessage(make([]byte, 1<<20)), 0
	var err error
	for err = link.WriteOrQueue(message); err == nil; err = link.WriteOrQueue(message) {
		queuedBytes += len(message)
	}
	require.ErrorIs(t, err, ErrPeerSilent)
	require.GreaterOrEqual(t, queuedBytes, MaxFrameBytes)
}
