package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/vireo/internal/protocol/pki"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startMux(tb testing.TB, authority *pki.Authority, address string) *Mux {
	tb.Helper()
	mux := mustSucceed(Listen(address, mustSucceed(authority.Issue(pki.RoleLog)), slog.New(slog.DiscardHandler)))
	tb.Cleanup(func() { _ = mux.Close() })
	return mux
}

func TestOnlyTheChannelsRoleMayOpenIt(t *testing.T) {
	authority := mustSucceed(pki.NewAuthority())
	mux := startMux(t, authority, "127.0.0.1:0")
	allowedChannels := map[pki.Role][]Channel{
		pki.RoleLog:        {ChannelRaft, ChannelSnapshot, ChannelDispatch, ChannelTransfer, ChannelSpare},
		pki.RoleGateway:    {ChannelGateway, ChannelControl},
		pki.RoleWorker:     {ChannelWorker},
		pki.RoleDispatcher: {ChannelDispatch, ChannelTransfer},
	}
	for _, role := range pki.ListRoles() {
		dialer := Dialer{Credentials: mustSucceed(authority.Issue(role))}
		for _, channel := range listChannels() {
			connection, err := dialer.Dial(t.Context(), mux.Addr().String(), channel)
			if isAllowed := slices.Contains(allowedChannels[role], channel); (err == nil) != isAllowed {
				t.Fatalf("role %s, channel %s: error = %v, expected allowed = %t", role, channel, err, isAllowed)
			}
			if err != nil {
				continue
			}
			accepted := mustSucceed(mux.Listener(channel).Accept())
			if accepted.RemoteAddr().String() != connection.LocalAddr().String() {
				t.Errorf("channel %s accepted another connection than role %s's", channel, role)
			}
			_, _ = connection.Close(), accepted.Close()
		}
	}
}

func TestMuxRefusesWrongOrMissingCredentials(t *testing.T) {
	authority := mustSucceed(pki.NewAuthority())
	mux := startMux(t, authority, "127.0.0.1:0")
	worker := mustSucceed(authority.Issue(pki.RoleWorker))
	foreign := mustSucceed(mustSucceed(pki.NewAuthority()).Issue(pki.RoleWorker))
	serverPEM := mustSucceed(authority.IssueServer([]string{"localhost"}))
	protocols := []string{ChannelWorker.formatProtocol()}
	cases := map[string]struct {
		certificates []tls.Certificate
		protocols    []string
		isAccepted   bool
	}{
		"valid":                        {[]tls.Certificate{worker.Certificate}, protocols, true},
		"no certificate":               {nil, protocols, false},
		"another cluster":              {[]tls.Certificate{foreign.Certificate}, protocols, false},
		"gateway's server certificate": {[]tls.Certificate{mustSucceed(tls.X509KeyPair(serverPEM, serverPEM))}, protocols, false},
		"no channel":                   {[]tls.Certificate{worker.Certificate}, nil, false},
		"another wire version":         {[]tls.Certificate{worker.Certificate}, []string{"vireo/3/worker"}, false},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			connection := tls.Client(mustSucceed(net.Dial("tcp", mux.Addr().String())), &tls.Config{
				Certificates: test.certificates, NextProtos: test.protocols, RootCAs: worker.Roots, ServerName: pki.RoleLog.DNSName(),
			})
			defer connection.Close()
			if _, err := connection.Read(make([]byte, 1)); (err == nil) != test.isAccepted {
				t.Errorf("error = %v, expected accepted = %t", err, test.isAccepted)
			}
		})
	}
	t.Run("plaintext", func(t *testing.T) {
		connection := mustSucceed(net.Dial("tcp", mux.Addr().String()))
		defer connection.Close()
		mustSucceed(connection.Write([]byte("\x00\x00\x00\x01a")))
		if reply, _ := io.ReadAll(connection); len(reply) > 0 {
			t.Errorf("reply = %q, expected a closed connection", reply)
		}
	})
}

// serveHandshake answers one connection with config.
func serveHandshake(t *testing.T, config *tls.Config) string {
	listener := mustSucceed(tls.Listen("tcp", "127.0.0.1:0", config))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = connection.Write([]byte{0}) // an empty greeting
			_ = connection.Close()
		}
	}()
	return listener.Addr().String()
}

func TestDialNamesWhatIsWrongWithThePeer(t *testing.T) {
	authority := mustSucceed(pki.NewAuthority())
	dialer := Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleWorker))}
	cases := map[string]struct {
		credentials        *pki.Credentials
		protocol, expected string
	}{
		"other wire version": {mustSucceed(authority.Issue(pki.RoleLog)), "vireo/3/worker", "does not support wire version 5"},
		"not a log node":     {dialer.Credentials, ChannelWorker.formatProtocol(), "may not serve"},
		"another cluster":    {mustSucceed(mustSucceed(pki.NewAuthority()).Issue(pki.RoleLog)), ChannelWorker.formatProtocol(), "unknown authority"},
	}
	for name, test := range cases {
		address := serveHandshake(t, &tls.Config{Certificates: []tls.Certificate{test.credentials.Certificate}, NextProtos: []string{test.protocol}})
		if _, err := dialer.Dial(t.Context(), address, ChannelWorker); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error = %v, expected it to contain %q", name, err, test.expected)
		}
	}
}

func TestStalledHandshakeDelaysNeitherOthersNorClose(t *testing.T) {
	authority := mustSucceed(pki.NewAuthority())
	mux := startMux(t, authority, "127.0.0.1:0")
	stalled := mustSucceed(net.Dial("tcp", mux.Addr().String()))
	defer stalled.Close()
	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout-time.Second)
	defer cancel()
	dialer := Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleWorker))}
	defer mustSucceed(dialer.Dial(ctx, mux.Addr().String(), ChannelWorker)).Close()
	if err := mux.Close(); err != nil || ctx.Err() != nil {
		t.Fatalf("Close = %v, context = %v", err, ctx.Err())
	}
	if _, err := mux.Listener(ChannelWorker).Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept after Close = %v", err)
	}
}

func TestPeerSetReconnectsAndFollowsAddresses(t *testing.T) {
	authority := mustSucceed(pki.NewAuthority())
	first, second := startMux(t, authority, "127.0.0.1:0"), startMux(t, authority, "127.0.0.1:0")
	serve := func(_ context.Context, _ string, link *Link) error { return link.Receive(new(rawMessage)) }
	dialer := Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleWorker))}
	set := NewPeerSet(dialer, ChannelWorker, []string{first.Addr().String()}, serve, slog.New(slog.DiscardHandler))
	go set.Run(t.Context())

	_ = mustSucceed(first.Listener(ChannelWorker).Accept()).Close()
	reconnected := NewLink(mustSucceed(first.Listener(ChannelWorker).Accept()))
	set.SetAddresses([]string{second.Addr().String()})
	defer mustSucceed(second.Listener(ChannelWorker).Accept()).Close()
	if err := reconnected.Receive(new(rawMessage)); err == nil || errors.Is(err, ErrPeerSilent) {
		t.Errorf("link to the removed address: Receive = %v, expected the peer to close it", err)
	}
}

func TestWorkerDelaysItsDialToANodeThatHasRestarted(t *testing.T) {
	authority := mustSucceed(pki.NewAuthority())
	mux := startMux(t, authority, "127.0.0.1:0")
	logReader, logWriter := io.Pipe()
	serve := func(_ context.Context, _ string, link *Link) error { return link.Receive(new(rawMessage)) }
	dialer := Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleWorker))}
	logger := slog.New(slog.NewTextHandler(logWriter, &slog.HandlerOptions{Level: slog.LevelDebug}))
	go NewPeerSet(dialer, ChannelWorker, []string{mux.Addr().String()}, serve, logger).Run(t.Context())
	connection := mustSucceed(mux.Listener(ChannelWorker).Accept())
	time.Sleep(maxReconnectDelay + minReconnectDelay)

	stoppedAt := time.Now()
	require.NoError(t, errors.Join(mux.Close(), connection.Close()))
	for lines := bufio.NewScanner(logReader); !strings.Contains(lines.Text(), syscall.ECONNREFUSED.Error()); {
		require.True(t, lines.Scan())
	}
	require.NoError(t, logReader.Close())
	defer mustSucceed(startMux(t, authority, mux.Addr().String()).Listener(ChannelWorker).Accept()).Close()
	require.GreaterOrEqual(t, time.Since(stoppedAt), maxReconnectDelay/2)
}

func TestDialsToAnOptionalPeerAreSpreadUntilItIsNeeded(t *testing.T) {
	for neededAfter, expected := range map[time.Duration]time.Duration{
		0: maxAdditionDelay, time.Second: time.Second + maxAdditionDelay, time.Hour: maxOptionalDelay,
	} {
		synctest.Test(t, func(t *testing.T) {
			var longest time.Duration
			for range 1000 {
				startTime := time.Now()
				set := PeerSet{IsOptional: func(string) bool { return time.Since(startTime) < neededAfter }}
				set.waitBeforeFirstDial(t.Context(), "leader")
				longest = max(longest, time.Since(startTime))
			}
			require.InEpsilon(t, expected, longest, 0.05)
		})
	}
}

func TestTryFlushNeverBlocksAndKeepsOrder(t *testing.T) {
	authority := mustSucceed(pki.NewAuthority())
	mux := startMux(t, authority, "127.0.0.1:0")
	dialer := Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleLog))}
	sender := NewLink(mustSucceed(dialer.Dial(t.Context(), mux.Addr().String(), ChannelRaft)))
	defer sender.Close()
	receiver := NewLink(mustSucceed(mux.Listener(ChannelRaft).Accept()))
	defer receiver.Close()
	// The receiver reads nothing until all 40 MB, more than the socket holds, are queued.
	const messageCount = 800
	buildMessage := func(index int) rawMessage { return bytes.Repeat([]byte{byte(index)}, 1+index*127) }
	for index := range messageCount {
		require.NoError(t, sender.Queue(buildMessage(index)))
		sender.TryFlush()
	}
	for index := range messageCount {
		var message rawMessage
		require.NoError(t, receiver.Receive(&message))
		require.True(t, bytes.Equal(buildMessage(index), message), "message %d", index)
	}
}
