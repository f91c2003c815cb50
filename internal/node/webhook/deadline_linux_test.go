package webhook

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// connectClient returns a client with one connection, and the receiver's end of it.
func connectClient(t *testing.T) (*http.Client, *net.TCPConn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return dialed, nil }}
	return &http.Client{Transport: transport, Timeout: 20 * time.Second}, accepted.(*net.TCPConn)
}

func postBeforeDeadline(ctx context.Context, t *testing.T, client *http.Client, timeLeft time.Duration) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://127.0.0.1/", strings.NewReader("x"))
	require.NoError(t, err)
	response, err := sendBeforeDeadline(client, request, time.Now().Add(timeLeft))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestUnacknowledgedMessageIsAbortedAtItsDeadline(t *testing.T) {
	client, accepted := connectClient(t)
	raw, err := accepted.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		dropFilter := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropFilter))
	}))
	require.ErrorIs(t, postBeforeDeadline(t.Context(), t, client, 100*time.Millisecond), errDeadlinePassed)
}

func TestAbandonedAttemptResetsItsConnection(t *testing.T) {
	client, accepted := connectClient(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	readErrors := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			_, err = accepted.Read(make([]byte, 1024))
			cancel()
		}
		readErrors <- err
	}()
	require.ErrorIs(t, postBeforeDeadline(ctx, t, client, time.Hour), context.Canceled)
	require.ErrorIs(t, <-readErrors, unix.ECONNRESET)
}
