// Package metricsserver serves a node's Prometheus metrics and Go profiles.
//
// The endpoints take no credential, so they are bound to loopback unless the
// operator explicitly allows another interface, and profiles are served to
// loopback clients only.
package metricsserver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const readHeaderTimeout = 5 * time.Second

// Start serves /metrics and /debug/pprof/ at address until the returned server
// is closed. The server's Addr is the bound address.
func Start(ctx context.Context, address string, allowRemote bool, gatherer prometheus.Gatherer) (*http.Server, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !allowRemote && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is not a loopback address; pass --metrics-allow-remote to serve metrics there without TLS", address)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", resolved.String())
	if err != nil {
		return nil, err
	}
	server := &http.Server{Addr: listener.Addr().String(), Handler: newHandler(gatherer), ReadHeaderTimeout: readHeaderTimeout}
	// Serve retries transient accept errors, so it returns only after Close.
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

func newHandler(gatherer prometheus.Gatherer) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	mux.Handle("GET /debug/pprof/", requireLoopback(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", requireLoopback(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", requireLoopback(pprof.Trace))
	return mux
}

func requireLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if peer, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !peer.Addr().IsLoopback() {
			http.Error(response, "profiles are served to loopback clients only", http.StatusForbidden)
			return
		}
		handler(response, request)
	}
}
