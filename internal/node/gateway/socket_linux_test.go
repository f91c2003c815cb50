package gateway

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/rawio"
)

func TestGRPCSocketHoldsLittleDataAheadOfAPing(t *testing.T) {
	socket := newSocketPair(t, func(*socketPair) {}).server.socket
	socket.stopTiming()
	require.NoError(t, socket.raw.(*net.TCPConn).SetWriteBuffer(4<<20))
	unsentBytes := 0
	for unsentBytes == 0 { // the client reads nothing
		require.NoError(t, socket.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		_, err := socket.Write(make([]byte, 16<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		unsentBytes = rawio.CountUnsentBytes(socket.raw.(*net.TCPConn))
	}
	require.Less(t, unsentBytes, 256<<10)
}
