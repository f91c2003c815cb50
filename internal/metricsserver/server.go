// Package metricsserver serves a node's Prometheus metrics and Go profiles.
//
// The endpoints have no TLS, so they are bound to loopback unless the operator
// explicitly allows another interface, and profiles are served to loopback
// clients only. With a token, every path requires it.
package metricsserver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/vireo/internal/secret"
)

const readHeaderTimeout = 5 * time.Second

// Options says who can reach the endpoints.
type Options struct {
	Address string
	// AllowRemote permits an Address that is not loopback.
	AllowRemote bool
	Token       secret.Token
}

// Start serves /metrics and /debug/pprof/ until the returned server is closed.
// The server's Addr is the bound address.
func Start(ctx context.Context, options Options, gatherer prometheus.Gatherer) (*http.Server, error) {
	resolved, err := net.ResolveTCPAddr("tcp", options.Address)
	if err != nil {
		return nil, err
	}
	if !options.AllowRemote && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is not a loopback address; pass --metrics-allow-remote to serve metrics there without TLS", options.Address)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", resolved.String())
	if err != nil {
		return nil, err
	}
	server := &http.Server{Addr: listener.Addr().String(), Handler: newHandler(gatherer), ReadHeaderTimeout: readHeaderTimeout}
	if options.Token != "" {
		server.Handler = requireToken(options.Token, server.Handler)
	}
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

// requireToken also takes the token as a basic password, which is the only
// credential that `go tool pprof` can send.
func requireToken(token secret.Token, handler http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		_, presented, isBasic := request.BasicAuth()
		if !isBasic {
			_, presented, _ = strings.Cut(request.Header.Get("Authorization"), " ")
		}
		if !token.Matches(presented) {
			response.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(response, `expected the header "Authorization: Bearer TOKEN", with the content of --metrics-token-file`, http.StatusUnauthorized)
			return
		}
		handler.ServeHTTP(response, request)
	}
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
