package metrics

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/secret"
)

func TestServesMetricsOnLoopback(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewCounter(prometheus.CounterOpts{Name: "example_total"}))
	token := secret.Generate()
	server, err := Start(t.Context(), Options{Address: "127.0.0.1:0", Token: token}, registry, new(Readiness))
	require.NoError(t, err)
	defer server.Close()
	response, err := http.Get("http://:" + string(token) + "@" + server.Addr + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), "example_total 0") {
		t.Errorf("body = %q, error = %v", body, err)
	}
}

func TestWithoutATokenOnlyHealthAndReadinessAnswer(t *testing.T) {
	server, err := Start(t.Context(), Options{Address: "127.0.0.1:0"}, prometheus.NewRegistry(), new(Readiness))
	require.NoError(t, err)
	defer server.Close()
	for path, expected := range map[string]int{
		"/metrics": http.StatusUnauthorized, "/debug/pprof/": http.StatusUnauthorized, "/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable,
	} {
		response, err := http.Get("http://" + server.Addr + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, path)
	}
}

func TestOtherInterfacesNeedTheExplicitFlag(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, err := Start(t.Context(), Options{Address: address}, prometheus.NewRegistry(), new(Readiness)); err == nil || !strings.Contains(err.Error(), "--metrics-allow-remote") {
			t.Errorf("address %q: error = %v", address, err)
		}
	}
}

func TestProfilesAreForLoopbackClientsOnly(t *testing.T) {
	for peer, expected := range map[string]int{"127.0.0.1:1": http.StatusOK, "[::1]:1": http.StatusOK, "192.0.2.1:1": http.StatusForbidden} {
		request, response := httptest.NewRequest(http.MethodGet, "/debug/pprof/goroutine", nil), httptest.NewRecorder()
		request.RemoteAddr = peer
		newPrivateHandler(prometheus.NewRegistry()).ServeHTTP(response, request)
		if response.Code != expected {
			t.Errorf("peer %s: status = %d, expected %d", peer, response.Code, expected)
		}
	}
}
