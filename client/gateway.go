package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/pki"
)

const (
	reconnectDelay = 100 * time.Millisecond
	// successorDelay allows several tries within a gateway's default drain delay.
	successorDelay = 25 * time.Millisecond
	// leaderlessDelay exceeds a usual election, and limits the connections while no gateway has a leader.
	leaderlessDelay = time.Second
	// Fixed windows replace gRPC's window estimation, which costs a ping per message. Without its copy, a refusal can wait behind a full callWindowBytes.
	callWindowBytes, transferWindowBytes = 1 << 20, 4 << 20
	// maxMessageBytes admits control-plane replies, such as a page of effects.
	maxMessageBytes = 64 << 20
)

// gateway keeps one session open to one address.
type gateway struct {
	target      string
	usesTLS     bool
	credentials credentials.TransportCredentials
	dialOptions []grpc.DialOption
	// session is the newest open one that the gateway has answered, or nil.
	session     atomic.Pointer[session]
	lastFailure atomic.Pointer[Error]
	// maxStreamBytes is how much one stream may carry; 0 until a proxy has reset one.
	maxStreamBytes atomic.Int64
	health         gatewayHealth
}

func newGateway(address string, config Config) (*gateway, error) {
	target, usesTLS, err := parseAddress(address)
	if err != nil {
		return nil, err
	}
	if host, _, _ := net.SplitHostPort(target); !usesTLS && !config.AllowPlaintext && !pki.IsLoopbackHost(host) {
		return nil, fmt.Errorf("the token would reach %s unencrypted; use https, or set Config.AllowPlaintext or --allow-plaintext-token", target)
	}
	transportCredentials := insecure.NewCredentials()
	if usesTLS {
		transportCredentials = credentials.NewTLS(config.TLS)
	}
	return &gateway{target: target, usesTLS: usesTLS, credentials: transportCredentials, dialOptions: []grpc.DialOption{
		grpc.WithPerRPCCredentials(bearerToken(config.Token)),
		grpc.WithStaticConnWindowSize(4 * transferWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
	}}, nil
}

func parseAddress(address string) (target string, usesTLS bool, err error) {
	text := address
	if !strings.Contains(text, "://") {
		text = "//" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" {
		return "", false, fmt.Errorf("gateway address %q: expected https://HOST:PORT, http://HOST:PORT or HOST:PORT", address)
	}
	host, port := parsed.Hostname(), parsed.Port()
	switch parsed.Scheme {
	case "http":
	case "https":
		usesTLS = true
	case "":
		usesTLS = !pki.IsLoopbackHost(host)
	default:
		return "", false, fmt.Errorf("gateway address %q: scheme %q is neither http nor https", address, parsed.Scheme)
	}
	if port == "" && usesTLS {
		port = "443"
	} else if port == "" {
		port = "80"
	}
	return net.JoinHostPort(host, port), usesTLS, nil
}

// run opens a new session when the last one has ended, or its gateway drains or has no leader.
// Behind a load balancer the address then leads to another gateway.
func (g *gateway) run(ctx context.Context, client *Client) {
	for {
		replaceable := make(chan struct{})
		requestSuccessor := sync.OnceFunc(func() { close(replaceable) })
		client.tasks.Go(func() {
			defer requestSuccessor()
			g.lastFailure.Store(g.describeFailure(g.runSession(ctx, client, requestSuccessor)))
		})
		<-replaceable
		if g.waitUntilSessionIsNeeded(ctx) != nil {
			return
		}
	}
}

func (g *gateway) waitUntilSessionIsNeeded(ctx context.Context) error {
	for leaderlessSince := time.Now(); time.Since(leaderlessSince) < leaderlessDelay; {
		delay := reconnectDelay
		if g.session.Load() != nil {
			delay = successorDelay
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay + rand.N(delay)):
		}
		if current := g.session.Load(); current == nil || current.isDraining() {
			break
		} else if !current.isLeaderless() {
			leaderlessSince = time.Now()
		}
	}
	return nil
}

// runSession uses a new connection, because the previous one may lead to a
// host that has vanished.
func (g *gateway) runSession(ctx context.Context, client *Client, requestSuccessor func()) error {
	conn, err := g.newConn(callWindowBytes)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	s := newSession(client, g, conn)
	s.requestSuccessor = requestSuccessor
	defer s.transfers.close()
	return s.run(ctx)
}

func (g *gateway) describeFailure(err error) *Error {
	cause := &Error{pb.CodeUnavailable, fmt.Sprintf("gateway %s: %s", g.target, status.Convert(err).Message())}
	// A TLS gateway answers plaintext in HTTP/1.0, which gRPC reads as a broken preface.
	if !g.usesTLS && strings.Contains(cause.Message, "server preface") {
		cause.Message += "; if the gateway serves TLS, its address must start with https://"
	}
	if status.Code(err) == codes.Unauthenticated {
		cause.Code = pb.CodeUnauthenticated
	}
	return cause
}

type bearerToken string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

// RequireTransportSecurity is false because parseAddress has made that decision.
func (bearerToken) RequireTransportSecurity() bool { return false }
