package httpstage

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/stage"
)

func TestFailedHandshakeProvesThatNothingStarted(t *testing.T) {
	for _, timesOut := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		server := httptest.NewUnstartedServer(nil)
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if timesOut {
				cancel()
			}
			return nil, errors.New("no backend")
		}}
		server.StartTLS()
		t.Cleanup(server.Close)
		handler, err := NewHandler(Options{Service: config.Service{HandlerURL: server.URL}, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		results, err := handler.HandleBatch(ctx, make([]stage.Item, 1))
		require.NoError(t, err)
		require.ErrorIs(t, results[0].Err, stage.ErrNotStarted)
	}
}

func TestRefusalBeforeTheBodyFailsTheItem(t *testing.T) {
	handler := startDocumentHandler(t, config.Service{Send: config.SendPayload}, func(response http.ResponseWriter, _ *http.Request) {
		connection, _, _ := http.NewResponseController(response).Hijack()
		_, _ = io.WriteString(connection, "HTTP/1.1 413 Too Large\r\nContent-Length: 5\r\nConnection: close\r\n\r\nlarge")
		_ = connection.Close()
	})
	payload := strings.Repeat("x", 8<<20)
	for range 50 {
		require.Equal(t, []string{"failed: the service answered status 413: large"}, describeResults(t, handler, payload))
	}
}

func TestMalformedResponseIsNotQuoted(t *testing.T) {
	handler := startDocumentHandler(t, config.Service{Send: config.SendPayload}, func(response http.ResponseWriter, _ *http.Request) {
		connection, _, _ := http.NewResponseController(response).Hijack()
		_, _ = io.WriteString(connection, "confidential\r\n\r\n")
		_ = connection.Close()
	})
	description := describeResults(t, handler, "")[0]
	require.Contains(t, description, "in doubt")
	require.NotContains(t, description, "confidential")
}
