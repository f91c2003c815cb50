// Package metrics serves a node's Prometheus metrics, Go profiles, health
// and readiness.
//
// The endpoints have no TLS, so they are bound to loopback unless the operator
// explicitly allows another interface, and profiles are served to loopback
// clients only. Every path but /healthz and /readyz requires the token.
package metrics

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

	"example.com/vireo/internal/protocol/secret"
)

const (
	readHeaderTimeout = 5 * time.Second
	// idleTimeout exceeds any usual scrape interval.
	idleTimeout = 5 * time.Minute
)

// Options says who can reach the endpoints.
type Options struct {
	Address string
	// AllowRemote permits an Address that is not loopback.
	AllowRemote bool
	// Token's zero value refuses every caller.
	Token secret.Token
}

// Start serves the endpoints until the returned server is closed.
// The server's Addr is the bound address.
func Start(ctx context.Context, options Options, gatherer prometheus.Gatherer, readiness *Readiness) (*http.Server, error) {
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
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", ServeHealth)
	mux.Handle("GET /readyz", ReadinessCheck(readiness.runCheck))
	mux.Handle("/", requireToken(options.Token, newPrivateHandler(gatherer)))
	server := &http.Server{Addr: listener.Addr().String(), Handler: mux, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout}
	// Serve retries transient accept errors, so it returns only after Close.
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

func newPrivateHandler(gatherer prometheus.Gatherer) http.Handler {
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
			http.Error(response, `expected the header "Authorization: Bearer TOKEN", with the content of the node's metrics token file`, http.StatusUnauthorized)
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
