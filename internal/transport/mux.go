package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/vireo/internal/pki"
)

const (
	// maxPendingConnections bounds the connections that are in their handshake
	// or waiting for Accept. Further ones wait in the kernel's backlog.
	maxPendingConnections = 4096
	acceptRetryDelay      = 50 * time.Millisecond
)

// Mux serves every channel of a log node on one port.
type Mux struct {
	listener  net.Listener
	tlsConfig *tls.Config
	logger    *slog.Logger
	// listeners is keyed by ALPN identifier and immutable after Listen.
	listeners map[string]*channelListener
	// warnings keeps a misconfigured fleet from flooding the log.
	warnings   rate.Sometimes
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Listen starts to accept connections at address.
func Listen(address string, credentials *pki.Credentials, logger *slog.Logger) (*Mux, error) {
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		cancel()
		return nil, err
	}
	mux := &Mux{
		listener:  listener,
		logger:    logger,
		listeners: make(map[string]*channelListener),
		warnings:  rate.Sometimes{Interval: time.Second},
		cancel:    cancel,
	}
	mux.tlsConfig = &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{credentials.Certificate},
		ClientCAs:                   credentials.Roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		VerifyConnection:            mux.verifyRole,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	for _, channel := range listChannels() {
		mux.listeners[channel.formatProtocol()] = newChannelListener(ctx, channel, listener.Addr())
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
			if err := mux.routeConnection(ctx, connection); err != nil {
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
	secure := tls.Server(&corkedConnection{Conn: connection}, mux.tlsConfig)
	if err := secure.HandshakeContext(ctx); err != nil {
		return err
	}
	if _, err := secure.Write([]byte{handshakeAccepted}); err != nil {
		return err
	}
	listener := mux.listeners[secure.ConnectionState().NegotiatedProtocol]
	select {
	case listener.connections <- secure:
		return nil
	case <-listener.closed:
	case <-ctx.Done():
	}
	return fmt.Errorf("channel %q is not accepting connections", listener.channel)
}

func (mux *Mux) verifyRole(state tls.ConnectionState) error {
	listener, found := mux.listeners[state.NegotiatedProtocol]
	if !found {
		return fmt.Errorf("peer selected no channel of wire version %d", WireVersion)
	}
	if role := pki.ReadRole(state.PeerCertificates[0]); role != listener.channel.getCallerRole() {
		return fmt.Errorf("role %q may not open channel %q", role, listener.channel)
	}
	return nil
}

// channelListener is the net.Listener of one channel.
type channelListener struct {
	channel     Channel
	address     net.Addr
	connections chan net.Conn
	closed      <-chan struct{}
	cancel      context.CancelFunc
}

func newChannelListener(ctx context.Context, channel Channel, address net.Addr) *channelListener {
	ctx, cancel := context.WithCancel(ctx)
	return &channelListener{channel: channel, address: address, connections: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
}

func (listener *channelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.connections:
		return connection, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

func (listener *channelListener) Close() error {
	listener.cancel()
	return nil
}

func (listener *channelListener) Addr() net.Addr { return listener.address }
