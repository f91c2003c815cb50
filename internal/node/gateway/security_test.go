package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/sys/testwait"
)

func TestWrongTokenIsRejectedAtDial(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	_, err := client.Dial(t.Context(), client.Config{Addresses: []string{g.url}, Token: "wrong"})
	if cause, ok := errors.AsType[*client.Error](err); !ok || cause.Code != pb.CodeUnauthenticated {
		t.Errorf("Dial returned %v, expected unauthenticated", err)
	}
}

func TestRevocationTakesEffectOnOpenCalls(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	sdk := dialClient(t, teamToken, g)
	cell.update(func() { cell.holdsOutcomes = true })
	calls := submitRequests(sdk, "k", 1)
	calls.waitForCounts(t, 1, 0)
	waitForHTTP := g.postAsync("", "http", "x")
	g.waitForAcceptedCalls(2)

	cell.changeChain(func(chain *pb.Chain) { chain.Tokens = chain.Tokens[:2] })
	if answer := calls.waitForCounts(t, 1, 1)[0]; answer.Status != client.StatusAccepted || answer.Error.Code != pb.CodeUnauthenticated {
		t.Errorf("the open call got %+v, expected accepted and unauthenticated", answer)
	}
	cell.finishRequests()
	require.Nil(t, waitForHTTP().expect(t, 202, "accepted").Outcome)
	g.get("http").expect(t, 401, "")
	if answer, _ := sdk.Submit(t.Context(), client.Request{Stream: "team-a"}); answer.Status != client.StatusError {
		t.Errorf("a new call got %+v, expected an error", answer)
	}
}

func TestControlCallsNeedAnAdminTokenAndGoToTheirCell(t *testing.T) {
	cluster := startCluster(t, 2)
	g := cluster.startGateway(Options{})
	sdk := dialClient(t, adminToken, g)
	admin := sdk.Admin()
	for cell := range uint32(sdk.CountCells()) {
		if reply, err := admin.GetStatus(t.Context(), &pb.GetStatusRequest{Cell: cell}); err != nil || reply.Cell != cell {
			t.Errorf("GetStatus of cell %d returned %v, %v", cell, reply, err)
		}
	}
	expectCode := func(expected codes.Code) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if status.Code(err) != expected {
				t.Errorf("got %v, expected %v", err, expected)
			}
		}
	}
	expectCode(codes.PermissionDenied)(dialClient(t, everyStreamToken, g).Admin().GetStatus(t.Context(), &pb.GetStatusRequest{}))
	expectCode(codes.InvalidArgument)(admin.GetStatus(t.Context(), &pb.GetStatusRequest{Cell: 2}))
	expectCode(codes.Aborted)(admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{}))
	expectCode(codes.Unimplemented)(nil, sdk.Conn().Invoke(t.Context(), "/vireo.v1.Absent/Method", &pb.GetStatusRequest{}, &pb.CellStatus{}))
	cluster.cell.electLeader(-1)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_NO_LEADER)
	expectCode(codes.Unavailable)(admin.GetStatus(t.Context(), &pb.GetStatusRequest{}))
}

func TestTLSServesBothProtocolsAndRejectsPlaintext(t *testing.T) {
	cluster := startCluster(t, 1)
	bundle, err := cluster.authority.IssueServer([]string{"127.0.0.1"})
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(bundle, bundle)
	require.NoError(t, err)
	g := cluster.startGateway(Options{GetCertificate: func() *tls.Certificate { return &certificate }})
	if answer := g.post("", "k", "x"); answer.statusCode != http.StatusBadRequest || !strings.Contains(answer.body, "https://") {
		t.Errorf("plaintext got %d %s", answer.statusCode, answer.body)
	}

	testwait.Until(t, "the SDK names the scheme", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := client.Dial(ctx, client.Config{Addresses: []string{g.url}, Token: teamToken})
		return err != nil && strings.Contains(err.Error(), "https://")
	})

	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(cluster.authority.EncodeCertificate())
	g.url = strings.Replace(g.url, "http:", "https:", 1)
	// The client offers HTTP/2 as well, as browsers and curl do.
	g.http.Transport = &http.Transport{TLSClientConfig: trust.Clone(), ForceAttemptHTTP2: true}
	g.post("", "k", "x").expect(t, 200, "succeeded")
	sdk, err := client.Dial(t.Context(), client.Config{Addresses: []string{g.url}, Token: teamToken, TLS: trust})
	require.NoError(t, err)
	defer sdk.Close()
	_, err = sdk.Submit(t.Context(), client.Request{Stream: "team-a"})
	require.NoError(t, err)
}

func TestPlaintextOnAPublicAddressNeedsAnExplicitOption(t *testing.T) {
	listener := transport.NewQueueListener(t.Context(), &net.TCPAddr{IP: net.IPv4zero, Port: 8080})
	err := New(Options{Registerer: prometheus.NewRegistry()}).Serve(t.Context(), listener)
	if err == nil || !strings.Contains(err.Error(), "needs TLS") {
		t.Errorf("Serve returned %v, expected a demand for TLS", err)
	}
}
