package gateway

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/transport"
)

func TestResponseEndsOnlyIfItsReaderMakesNoProgress(t *testing.T) {
	monitor := startMonitor(t)
	synctest.Test(t, func(t *testing.T) {
		const partBytes, partCount = 10 << 10, 30
		near, far := net.Pipe()
		defer far.Close()
		g := New(Options{Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
		s := &splitter{getTime: g.getTime, http: transport.NewQueueListener(t.Context(), near.LocalAddr())}
		server := g.newHTTPServer()
		server.Handler = http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			g.writeBody(response, http.StatusOK, make([]byte, (partCount+1)*partBytes))
		})
		defer server.Close()
		go func() { _ = server.Serve(s.http) }()
		go s.routeConnection(t.Context(), newTimedSocket(near, monitor, g.getTime, func() {}))
		sendText(t, far, requestText)
		response, err := http.ReadResponse(bufio.NewReader(far), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		for range partCount {
			time.Sleep(clientTimeout / 2)
			_, err := io.CopyN(io.Discard, response.Body, partBytes)
			require.NoError(t, err)
		}
		time.Sleep(clientTimeout * 3 / 2)
		_, err = io.ReadAll(response.Body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}

func TestDownloadThatWaitsForFlowControlStallsOnlyWithoutAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureWait := func(bytesPerMillisecond int64) float64 {
			startedAt := time.Now()
			getElapsedMs := func() int64 { return time.Since(startedAt).Milliseconds() }
			require.Error(t, waitForStall(t.Context(), func() int64 { return min(getElapsedMs(), 100_000) }, func() int64 { return getElapsedMs() * bytesPerMillisecond }))
			return time.Since(startedAt).Seconds()
		}
		require.InDelta(t, 110, measureWait(0), 1)
		require.InDelta(t, 160, measureWait(20), 1)
	})
}
