package transport

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/rawio"
	"example.com/vireo/internal/sys/testwait"
)

// shrinkSocketBuffers makes a write of writeChunkBytes wait for many reads of the peer.
func shrinkSocketBuffers(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		for _, option := range []int{syscall.SO_RCVBUF, syscall.SO_SNDBUF} {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, option, 4<<10) // it fails for no open socket
		}
	})
}

// The test adds ticks by calling checkLiveness.
func TestWriteIsStalledOnlyWhileThePeerAcknowledgesNothing(t *testing.T) {
	listener := mustSucceed((&net.ListenConfig{Control: shrinkSocketBuffers}).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := rawio.Wrap(mustSucceed((&net.Dialer{Control: shrinkSocketBuffers}).DialContext(t.Context(), "tcp", listener.Addr().String())))
	peer := mustSucceed(listener.Accept())
	defer peer.Close()
	link := NewLink(socket)
	defer link.Close()
	mustSucceed(peer.Write(make([]byte, headerBytes)))
	require.NoError(t, link.Receive(new(rawMessage)))
	if _, isKnown := rawio.ReadTCPState(socket); !isKnown {
		t.Skip("the kernel does not report the state of a TCP connection")
	}

	require.NoError(t, link.Send(make(rawMessage, writeChunkBytes)))
	for range 2 * maxStalledTicks {
		_, err := io.ReadFull(peer, make([]byte, 16<<10)) // more than the peer's buffer holds
		require.NoError(t, err)
		link.checkLiveness()
	}
	require.NoError(t, link.Queue(rawMessage{}))
	testwait.Until(t, "the stalled write has closed the link", func() bool {
		link.checkLiveness()
		return link.Queue(rawMessage{}) != nil
	})
	require.ErrorIs(t, link.Queue(rawMessage{}), ErrPeerSilent)
}
