package metricsserver

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestServesMetricsOnLoopback(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewCounter(prometheus.CounterOpts{Name: "example_total"}))
	server, err := Start(t.Context(), Options{Address: "127.0.0.1:0"}, registry)
	require.NoError(t, err)
	defer server.Close()
	response, err := http.Get("http://" + server.Addr + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), "example_total 0") {
		t.Errorf("body = %q, error = %v", body, err)
	}
}

func TestOtherInterfacesNeedTheExplicitFlag(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, err := Start(t.Context(), Options{Address: address}, prometheus.NewRegistry()); err == nil || !strings.Contains(err.Error(), "--metrics-allow-remote") {
			t.Errorf("address %q: error = %v", address, err)
		}
	}
}

func TestProfilesAreForLoopbackClientsOnly(t *testing.T) {
	for peer, expected := range map[string]int{"127.0.0.1:1": http.StatusOK, "[::1]:1": http.StatusOK, "192.0.2.1:1": http.StatusForbidden} {
		request, response := httptest.NewRequest(http.MethodGet, "/debug/pprof/goroutine", nil), httptest.NewRecorder()
		request.RemoteAddr = peer
		newHandler(prometheus.NewRegistry()).ServeHTTP(response, request)
		if response.Code != expected {
			t.Errorf("peer %s: status = %d, expected %d", peer, response.Code, expected)
		}
	}
}
