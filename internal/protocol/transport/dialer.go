package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"strings"

	"golang.org/x/net/proxy"

	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/rawio"
)

// SocketDialFunc has the signature of net.Dialer.DialContext.
type SocketDialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// DialContext implements proxy.ContextDialer.
func (dial SocketDialFunc) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return dial(ctx, network, address)
}

// Dial implements proxy.Dialer.
func (dial SocketDialFunc) Dial(network, address string) (net.Conn, error) {
	return dial(context.Background(), network, address)
}

// Dialer opens connections to log nodes and dispatchers.
type Dialer struct {
	Credentials *pki.Credentials
	// Name, Address and Zone describe the caller to the server, as in wire.NodeInfo.
	Name, Address, Zone string
	// LogNode is set for the host in a log node, so that a server can refuse a member that a recovery has given up.
	LogNode *wire.LogNodeIdentity
	// FeatureLevel defaults to feature.Supported. A test lowers it to act as an older build.
	FeatureLevel uint32
	// Proxy is the URL of a SOCKS5 proxy, or "" to connect directly.
	Proxy string
	// DialSocket, if set, replaces rawio.Dial.
	DialSocket SocketDialFunc
	// LoadAddresses, if set, returns the addresses that the topology now lists for cell, or nil. A MemberSet without a link dials them.
	LoadAddresses func(cell int) []string
	// LoadHistoryID, if set, returns the history that the topology now has for cell. The log nodes of any other history are refused.
	LoadHistoryID func(cell int) uint64
	// CountActiveCells is set for a gateway, so that a recovery can detect a cell that its files lack.
	CountActiveCells func() int
	// cell is nil unless RestrictToCell has set it.
	cell *uint32
}

// RestrictToCell returns a dialer that refuses the log nodes of other cells, to which an address may lead by mistake or by reuse.
func (dialer Dialer) RestrictToCell(cell uint32) Dialer {
	dialer.cell = &cell
	return dialer
}

// Dial returns a connection on which both sides have verified each other's
// role. Cancelling ctx after Dial has returned does not affect the connection.
func (dialer Dialer) Dial(ctx context.Context, address string, channel Channel) (net.Conn, error) {
	connection, _, err := dialer.openChannel(ctx, address, channel)
	return connection, err
}

// FetchOldestNode returns the node with the lowest feature level among the log node or
// dispatcher at address, for which Name is empty, and its callers.
func (dialer Dialer) FetchOldestNode(ctx context.Context, address string) (*wire.NodeInfo, error) {
	greeting, err := dialer.FetchGreeting(ctx, address)
	if err != nil {
		return nil, err
	}
	return cmp.Or(greeting.OldestNode, &wire.NodeInfo{}), nil
}

// FetchGreeting returns what the log node or dispatcher at address says about itself.
func (dialer Dialer) FetchGreeting(ctx context.Context, address string) (*wire.ServerGreeting, error) {
	connection, greeting, err := dialer.openChannel(ctx, address, ChannelTransfer)
	if err == nil {
		_ = connection.Close()
	}
	return greeting, err
}

func (dialer Dialer) openChannel(ctx context.Context, address string, channel Channel) (net.Conn, *wire.ServerGreeting, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, err := dialer.DialTCP(ctx, address)
	if err != nil {
		return nil, nil, err
	}
	secure := tls.Client(&corkedConnection{Conn: connection}, &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{dialer.Credentials.Certificate},
		InsecureSkipVerify:          true, // the standard check takes one name, and two roles serve some channels
		VerifyConnection:            func(state tls.ConnectionState) error { return dialer.verifyServer(state, channel) },
		NextProtos:                  []string{channel.formatProtocol()},
		DynamicRecordSizingDisabled: true,
	})
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	self := &wire.NodeInfo{Name: dialer.Name, Address: dialer.Address, Zone: dialer.Zone, LogNode: dialer.LogNode, FeatureLevel: cmp.Or(dialer.FeatureLevel, feature.Supported)}
	if dialer.CountActiveCells != nil {
		self.ActiveCellCount = uint32(dialer.CountActiveCells())
	}
	// The first read runs the TLS handshake.
	greeting, err := greetServer(secure, self)
	if !stopClosing() {
		err = ctx.Err()
	}
	if err == nil {
		err = dialer.checkLogNode(greeting.LogNode)
	}
	if err != nil {
		_ = connection.Close()
		// crypto/tls does not export the type of a received alert.
		if strings.HasSuffix(err.Error(), "no application protocol") {
			err = fmt.Errorf("peer does not support wire version %d: %w", WireVersion, err)
		}
		return nil, nil, fmt.Errorf("open channel %q to %s as role %q: %w", channel, address, dialer.Credentials.Role, err)
	}
	return secure, greeting, nil
}

func (dialer Dialer) verifyServer(state tls.ConnectionState, channel Channel) error {
	certificate := state.PeerCertificates[0] // a TLS 1.3 server always sends one
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: dialer.Credentials.Roots}); err != nil {
		return err
	}
	if role := pki.ReadRole(certificate); !channel.allowsServer(role) {
		return fmt.Errorf("role %q may not serve channel %q", role, channel)
	}
	return nil
}

// DialTCP opens an unauthenticated connection, through the proxy if one is set.
func (dialer Dialer) DialTCP(ctx context.Context, address string) (net.Conn, error) {
	direct := dialer.DialSocket
	if direct == nil {
		direct = rawio.Dial
	}
	if dialer.Proxy == "" {
		return direct.DialContext(ctx, "tcp", address)
	}
	proxyURL, err := url.Parse(dialer.Proxy)
	if err != nil {
		return nil, fmt.Errorf("proxy URL: %w", err)
	}
	proxyDialer, err := proxy.FromURL(proxyURL, direct)
	if err != nil {
		return nil, err
	}
	return proxyDialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
}
