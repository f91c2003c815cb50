package rawio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerNeverWakesEarly(t *testing.T) {
	timer, err := NewTimer()
	require.NoError(t, err)
	defer timer.Close()
	for step := -1; step < 100; step++ {
		deadline := time.Now().Add(time.Duration(step) * 10 * time.Microsecond)
		if err := timer.SleepUntil(deadline); err != nil || time.Now().Before(deadline) {
			t.Fatalf("step %d: woke %s early, error = %v", step, time.Until(deadline), err)
		}
	}
}

func TestConnectionBehavesLikeTCP(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// The data exceeds the socket buffers, so both directions must wait.
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent)
	go func() {
		if peer, err := listener.Accept(); err == nil {
			_, _ = io.CopyN(peer, peer, int64(len(sent)))
			_ = peer.Close()
		}
	}()
	connection, err := Dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)

	_ = connection.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read past the deadline returned %v", err)
	}
	_ = connection.SetReadDeadline(time.Time{})
	go func() { _, _ = connection.Write(sent) }()
	if received, err := io.ReadAll(connection); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("received %d of %d bytes, error = %v", len(received), len(sent), err)
	}
	_ = connection.Close()
	if _, err := connection.Write(sent); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Write after Close returned %v", err)
	}
}
