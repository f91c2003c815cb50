package gateway

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneStreamCannotTakeTheWholeTransferBudget(t *testing.T) {
	budget := newTransferBudget(100)
	var releases []func()
	for release := budget.reserve("flood", 1); release != nil; release = budget.reserve("flood", 1) {
		releases = append(releases, release)
	}
	require.Len(t, releases, 75)
	require.Nil(t, budget.reserve("other", 26))
	budget.reserve("other", 25)()
	for _, release := range releases {
		release()
	}
	require.NotNil(t, budget.reserve("flood", 100))
}

func TestUploadFailsOnlyBelowTheMinimumRate(t *testing.T) {
	for bytesPerSecond, isExpectedToFail := range map[int]bool{minUploadBytesPerSecond / 2: true, minUploadBytesPerSecond: false} {
		synctest.Test(t, func(t *testing.T) {
			sender, receiver := net.Pipe()
			go func() {
				defer sender.Close()
				for range 100 {
					time.Sleep(time.Second)
					_, _ = sender.Write(make([]byte, bytesPerSecond))
				}
			}()
			_, err := io.Copy(io.Discard, &uploadBody{source: receiver, setDeadline: receiver.SetReadDeadline, declaredBytes: -1, maxBytes: 1 << 30})
			require.Equal(t, isExpectedToFail, err != nil, "%d bytes/s: %v", bytesPerSecond, err)
			_, _ = io.Copy(io.Discard, receiver)
		})
	}
}
