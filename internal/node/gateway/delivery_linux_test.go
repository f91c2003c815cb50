package gateway

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.com/vireo/internal/sys/rawio"
	"example.com/vireo/internal/sys/testwait"
)

func TestOnTimeResponseThatIsLostInTheNetworkIsReset(t *testing.T) {
	p := newSocketPair(t, func(p *socketPair) { p.sendText(requestText) })
	p.readRequest()
	rawClient, err := p.client.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawClient.Control(func(descriptor uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
	p.server.verdict = &verdict{dueAt: p.getTime() + 50*time.Millisecond, margin: -time.Hour} // on time after any stall
	sendText(t, p.server, "{"+verdictTail)
	testwait.Until(t, "the descriptor is closed", func() bool {
		_, isKnown := rawio.ReadTCPState(p.server.socket.Conn)
		return !isKnown
	})
}
