package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/rawio"
)

const (
	// maxPendingConnections bounds the connections that are in their handshake
	// or waiting for Accept. Further ones wait in the kernel's backlog.
	maxPendingConnections = 4096
	acceptRetryDelay      = 50 * time.Millisecond
	// A handshake takes about 0.4 ms of CPU time here, so a fleet that starts together gets under half of a core.
	// A worker that would wait longer than maxHandshakeWait is refused before that work, and dials again.
	workerHandshakesPerSecond, workerHandshakeBurst = 1000, 32
	maxHandshakeWait                                = handshakeTimeout / 2
)

type channelListener struct {
	*QueueListener
	channel Channel
	traffic *Traffic
}

// Mux serves every channel of a node on one port.
type Mux struct {
	listener  net.Listener
	tlsConfig *tls.Config
	logger    *slog.Logger
	// listeners is keyed by ALPN identifier and immutable after Listen.
	listeners map[string]channelListener
	callers   callerTable
	// logNode is nil in a dedicated dispatcher.
	logNode    *wire.LogNodeIdentity
	zone       string
	isStopping atomic.Bool
	// warnings keeps a misconfigured fleet from flooding the log.
	warnings         rate.Sometimes
	workerHandshakes *rate.Limiter
	cancel           context.CancelFunc
	goroutines       sync.WaitGroup
}

// Listen starts to accept connections at address.
func Listen(address string, credentials *pki.Credentials, logger *slog.Logger) (*Mux, error) {
	return ListenAsNode(nil, "", address, credentials, logger)
}

// ListenAsNode is Listen for a node that may have a zone. A log node tells each caller its identity, which is otherwise nil.
func ListenAsNode(identity *wire.LogNodeIdentity, zone, address string, credentials *pki.Credentials, logger *slog.Logger) (*Mux, error) {
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		cancel()
		return nil, err
	}
	mux := &Mux{
		listener:  listener,
		logger:    logger,
		logNode:   identity,
		zone:      zone,
		listeners: make(map[string]channelListener),
		callers:   callerTable{callers: make(map[net.Conn]identifiedCaller)},
		warnings:  rate.Sometimes{Interval: time.Second},
		cancel:    cancel,

		workerHandshakes: rate.NewLimiter(workerHandshakesPerSecond, workerHandshakeBurst),
	}
	mux.tlsConfig = &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{credentials.Certificate},
		ClientCAs:                   credentials.Roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		GetConfigForClient:          func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, mux.paceHandshake(ctx, hello) },
		VerifyConnection:            mux.verifyRole,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	for _, channel := range listChannels() {
		if credentials.Role == pki.RoleDispatcher && !channel.allowsServer(credentials.Role) {
			continue
		}
		mux.listeners[channel.formatProtocol()] = channelListener{NewQueueListener(ctx, listener.Addr()), channel, &Traffic{}}
		mux.tlsConfig.NextProtos = append(mux.tlsConfig.NextProtos, channel.formatProtocol())
	}
	mux.goroutines.Go(func() { mux.acceptConnections(ctx) })
	return mux, nil
}

// Listener returns the authenticated connections of channel. Closing it closes
// no other channel.
func (mux *Mux) Listener(channel Channel) net.Listener {
	return mux.listeners[channel.formatProtocol()]
}

// ServeLinks runs serve on a link for each connection of channel, until ctx ends or
// the mux is closed. It then closes the links, and waits for every call of serve.
func (mux *Mux) ServeLinks(ctx context.Context, channel Channel, serve func(*Link) error) error {
	return mux.ServeHostLinks(ctx, channel, nil, serve)
}

// ServeHostLinks is ServeLinks, but closes the link of a log node whenever loadHistoryID, which may be nil, names another history than its own.
func (mux *Mux) ServeHostLinks(ctx context.Context, channel Channel, loadHistoryID func(cell int) uint64, serve func(*Link) error) error {
	checker := Dialer{LoadHistoryID: loadHistoryID}
	var links sync.WaitGroup
	defer links.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listener := mux.Listener(channel)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("accept a %s connection: %w", channel, err)
		}
		caller := mux.IdentifyCaller(connection)
		if err := checker.checkLogNode(caller.GetLogNode()); err != nil {
			mux.warnings.Do(func() { mux.logger.Warn("connection refused", "peer", connection.RemoteAddr(), "error", err) })
			_ = connection.Close()
			continue
		}
		links.Go(func() {
			ctx, cancel := checker.watchHistory(ctx, caller.GetLogNode())
			defer cancel()
			link := NewLink(connection)
			defer link.Close()
			defer context.AfterFunc(ctx, func() { _ = link.Close() })()
			err := serve(link)
			mux.logger.Debug("a link closed", "channel", channel, "address", connection.RemoteAddr().String(), "error", err)
		})
	}
}

// Addr returns the address that the mux is bound to.
func (mux *Mux) Addr() net.Addr { return mux.listener.Addr() }

// Close closes the port and every Listener. Accepted connections stay open.
func (mux *Mux) Close() error {
	mux.cancel()
	err := mux.listener.Close()
	mux.goroutines.Wait()
	return err
}

func (mux *Mux) acceptConnections(ctx context.Context) {
	pending := make(chan struct{}, maxPendingConnections)
	for ctx.Err() == nil {
		connection, err := mux.listener.Accept()
		if err != nil {
			if ctx.Err() == nil {
				// Typically the descriptor limit, which clears when connections close.
				mux.warnings.Do(func() { mux.logger.Warn("accept failed", "error", err) })
				time.Sleep(acceptRetryDelay)
			}
			continue
		}
		pending <- struct{}{}
		mux.goroutines.Go(func() {
			defer func() { <-pending }()
			if err := mux.routeConnection(ctx, rawio.Wrap(connection)); err != nil {
				_ = connection.Close()
				if ctx.Err() == nil {
					mux.warnings.Do(func() { mux.logger.Warn("connection refused", "peer", connection.RemoteAddr(), "error", err) })
				}
			}
		})
	}
}

// routeConnection authenticates connection and hands it to its channel.
func (mux *Mux) routeConnection(ctx context.Context, connection net.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket := &corkedConnection{Conn: connection, onClose: mux.callers.removeCaller}
	secure := tls.Server(socket, mux.tlsConfig)
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	// The first write runs the TLS handshake.
	err := mux.callers.greetCaller(secure, connection, mux.BuildGreeting())
	stopClosing()
	if err != nil {
		// crypto/tls has no type for this error, which lists the caller's protocols.
		if strings.Contains(err.Error(), "unsupported application protocols") {
			err = fmt.Errorf("caller does not support wire version %d: %w", WireVersion, err)
		}
		return err
	}
	listener := mux.listeners[secure.ConnectionState().NegotiatedProtocol]
	socket.traffic, socket.isCrossZone = listener.traffic, wire.AreZonesDifferent(mux.zone, mux.IdentifyCaller(secure).GetZone())
	if !listener.Offer(ctx, secure) {
		mux.callers.removeCaller(connection)
		return fmt.Errorf("channel %q is not accepting connections", listener.channel)
	}
	return nil
}

// paceHandshake delays only workers, so the links between the nodes of the platform never queue behind a fleet.
func (mux *Mux) paceHandshake(ctx context.Context, hello *tls.ClientHelloInfo) error {
	if !slices.Contains(hello.SupportedProtos, ChannelWorker.formatProtocol()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxHandshakeWait)
	defer cancel()
	if err := mux.workerHandshakes.Wait(ctx); err != nil {
		return fmt.Errorf("over %d workers per second are connecting: %w", workerHandshakesPerSecond, err)
	}
	return nil
}

func (mux *Mux) verifyRole(state tls.ConnectionState) error {
	listener, found := mux.listeners[state.NegotiatedProtocol]
	if !found {
		return fmt.Errorf("peer selected no channel of wire version %d", WireVersion)
	}
	if role := pki.ReadRole(state.PeerCertificates[0]); !listener.channel.allowsCaller(role) {
		return fmt.Errorf("role %q may not open channel %q", role, listener.channel)
	}
	return nil
}
