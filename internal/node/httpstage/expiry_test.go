package httpstage

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/internal/sys/testxfail"
	"example.com/vireo/stage"
)

type delayedConnection struct {
	net.Conn
	writeAt time.Time
}

func (c delayedConnection) Write(data []byte) (int, error) {
	time.Sleep(time.Until(c.writeAt))
	return c.Conn.Write(data)
}

// runExpiringItem delays the connection, or with delaysWrite the request, until its item has expired.
func runExpiringItem(t *testing.T, delaysWrite bool) (wasCalled bool, itemError error) {
	var hasCall, hasDialed atomic.Bool
	service := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		hasCall.CompareAndSwap(false, request.Method == http.MethodPost)
	})
	h := startReadyHandler(t, config.Service{HandlerURL: "/", Protocol: config.ProtocolDocument, Send: config.SendPayload}, service)
	testwait.Until(t, "the item had not expired before the handler dialed", func() bool {
		expiresAt := time.Now().Add(200 * time.Millisecond)
		h.transport = &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if hasDialed.Store(true); !delaysWrite {
				time.Sleep(time.Until(expiresAt))
			}
			connection, err := dialService(ctx, network, address)
			return delayedConnection{connection, expiresAt}, err
		}}
		results, err := h.HandleBatch(t.Context(), []stage.Item{{Payload: []byte("mail"), IsFirstStage: true, ExpiresAt: expiresAt}})
		require.NoError(t, err)
		itemError = results[0].Err
		return hasDialed.Load() && (!delaysWrite || hasCall.Load())
	})
	h.Close()
	return hasCall.Load(), itemError
}

func TestItemThatExpiresWhileTheWorkerConnectsIsNotSent(t *testing.T) {
	wasCalled, err := runExpiringItem(t, false)
	require.False(t, wasCalled)
	require.ErrorIs(t, err, stage.ErrNotStarted)
	require.NotErrorIs(t, err, stage.ErrUnavailable)
}

func TestItemThatExpiresAfterTheLastCheckIsNotStarted(t *testing.T) {
	wasCalled, _ := runExpiringItem(t, true)
	testxfail.ExpectFailure(t, "KN17", func(t assert.TestingT) { assert.False(t, wasCalled) })
}
