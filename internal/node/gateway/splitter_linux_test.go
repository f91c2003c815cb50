package gateway

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIdleTimeOfANewConnectionCountsFromItsSYN(t *testing.T) {
	const flagsOffset, synFlag = 13, 2
	passSYN := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET, K: synFlag, Jf: 1},
		{Code: unix.BPF_RET, K: 1 << 16},
		{Code: unix.BPF_RET},
	}
	// The kernel repeats its SYN-ACK after 1 s.
	for _, partitionDuration := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		var config net.ListenConfig
		config.SetMultipathTCP(false) // such a listener takes no filter
		listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		rawListener, err := listener.(*net.TCPListener).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, rawListener.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(passSYN)), Filter: &passSYN[0]}))
		}))
		sendText(t, dialAddress(t, listener.Addr().String()), requestText)
		sentAt := time.Now()
		time.Sleep(partitionDuration)
		require.NoError(t, rawListener.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		}))

		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = accepted.Close() })
		s := splitter{getTime: func() time.Duration { return time.Since(sentAt) }}
		connection, err := s.readPrefix(t.Context(), newTimedSocket(accepted, startMonitor(t), s.getTime, func() {}))
		require.NoError(t, err)
		require.Less(t, connection.idleSince, partitionDuration/2)
	}
}
