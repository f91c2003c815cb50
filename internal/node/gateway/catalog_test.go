package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

func TestRevocationAppliesAfterTheChainVersionHasFallen(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Version = 5 })
	g := cluster.startGateway(Options{})
	cluster.cell.update(func() { cluster.cell.chain = newTestChain() })
	cluster.cell.electLeader(1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Tokens = chain.Tokens[:1] })
	testwait.Until(t, "the token is refused", func() bool { return g.get("key").statusCode == http.StatusUnauthorized })
}

func TestTokenCannotRevokeItselfInOneOfSeveralCells(t *testing.T) {
	admin := dialClient(t, adminToken, startCluster(t, 2).startGateway(Options{})).Admin()
	tokens := newTestChain().Tokens
	for expectedCode, remaining := range map[codes.Code][]*pb.Token{codes.FailedPrecondition: tokens[1:], codes.Aborted: tokens[:1]} {
		_, err := admin.ApplyChain(t.Context(), &pb.ApplyChainRequest{Chain: &pb.Chain{Tokens: remaining}})
		require.Equal(t, expectedCode, status.Code(err), "the fake cell answers Aborted")
	}
}

func TestGatewayWithoutALeaderDeniesNothingThatItMayHaveMissed(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	sdk := dialClient(t, everyStreamToken, g)
	cluster.cell.electLeader(-1)
	g.waitForState(pb.GatewayState_GATEWAY_STATE_NO_LEADER)
	for _, token := range []string{"new-token", everyStreamToken} {
		for _, method := range []string{http.MethodGet, http.MethodDelete} {
			answer := g.send(method, "/v1/streams/new/requests/key", token, "", nil).expect(t, http.StatusGatewayTimeout, "unknown")
			require.Contains(t, answer.body, staleCatalogMessage, "the call must end at the check of its token and stream")
		}
	}
	require.Equal(t, "refused", g.post("", "key", strings.Repeat("x", pb.MaxPayloadBytes+1)).Status)
	answer, _ := sdk.Submit(t.Context(), client.Request{Stream: "new"})
	require.Equal(t, client.StatusRefused, answer.Status)
	_, err := pb.NewFeedClient(sdk.Conn()).GetFeedStatus(t.Context(), &pb.GetFeedStatusRequest{Stream: "new"})
	require.Equal(t, codes.Unavailable, status.Code(err))
	download, err := pb.NewObjectsClient(sdk.Conn()).Download(t.Context(), &pb.DownloadRequest{Stream: "new"})
	require.NoError(t, err)
	_, err = download.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestDenialIsFinalOnlyAfterAGrantForARecentDemand(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	r := g.listRoutes()[0]
	getDenialCode := func() string { return g.catalogs.current.Load().confirmDenial(pb.CodeUnknownStream, "").Code }
	func() {
		// As in a pause, the route handles neither ticks nor messages.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		pausedAt := g.getTime()
		demand := r.gate.NextDemand(pausedAt)
		r.leader.openDemands = append(r.leader.openDemands, sentDemand{demand.Sequence, pausedAt})
		testwait.Until(t, "the demand is old", func() bool { return g.getTime()-pausedAt > 3*livenessTimeout })
		require.Equal(t, pb.CodeUnavailable, getDenialCode())
		r.confirmChainLocked(demand.Sequence)
		r.installGrantLocked(newAmpleGrant(demand.Sequence, ""), g.getTime())
		require.Equal(t, pb.CodeUnavailable, getDenialCode())
	}()
	testwait.Until(t, "the denial is final", func() bool { return getDenialCode() == pb.CodeUnknownStream })
}

func TestReplacedCatalogConfirmsNoDenial(t *testing.T) {
	replaced := &catalog{replaced: make(chan struct{}), hasLiveCell: func() bool { return true }}
	close(replaced.replaced)
	require.Equal(t, pb.CodeUnavailable, replaced.confirmDenial(pb.CodeUnknownStream, "").Code)
}

func TestCancelWaitsForAConfirmedChainAndEndsIfItsTokenIsRevoked(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	r := g.listRoutes()[0]
	token, cause := g.catalogs.authenticate("Bearer " + teamToken)
	require.Nil(t, cause)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	resumedAt := g.getTime() + chainConfirmationLifetime
	c, cause := g.newCall(token, &pb.Call{Cancel: true, Request: &pb.Request{Stream: "team-a", Key: "key"}}, resumedAt)
	require.Nil(t, cause)
	replies := make(replyChannel, 2)
	c.responder = replies
	r.isLive.Store(true)
	r.startLocked(c, resumedAt, nil)
	r.sendLookupsLocked(resumedAt)
	require.False(t, c.isSent)

	chain := newTestChain()
	chain.Tokens = chain.Tokens[:1]
	g.catalogs.install(0, chain, g.hasLiveCell)
	r.chainConfirmedUntil.Store(int64(resumedAt + chainConfirmationLifetime))
	r.sendLookupsLocked(resumedAt)
	require.False(t, c.isSent)
	require.Len(t, replies, 1)
	require.Equal(t, pb.CodeUnauthenticated, (<-replies).Error.GetCode())
}

func TestSubmissionIsRefusedIfItsTokenIsRevokedBeforeItEntersItsRoute(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	token, cause := g.catalogs.authenticate("Bearer " + teamToken)
	require.Nil(t, cause)
	c, cause := g.newCall(token, &pb.Call{Request: &pb.Request{Stream: "team-a", Key: "key"}}, g.getTime())
	require.Nil(t, cause)
	replies := make(replyChannel, 2)
	c.responder = replies
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Tokens = chain.Tokens[:1] })
	testwait.Until(t, "the token is refused", func() bool { return g.get("key").statusCode == http.StatusUnauthorized })
	c.route.startCalls(c)
	require.Equal(t, pb.Status_STATUS_REFUSED, (<-replies).Status)
}

func TestWaitingResendIsNotSentIfItsTokenIsRevoked(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	r := g.listRoutes()[0]
	token, cause := g.catalogs.authenticate("Bearer " + teamToken)
	require.Nil(t, cause)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c, cause := g.newCall(token, &pb.Call{Resend: true, ElapsedUs: 1000, Request: &pb.Request{Stream: "team-a", Key: "key"}}, g.getTime())
	require.Nil(t, cause)
	replies := make(replyChannel, 2)
	c.responder = replies
	r.openLocked(c, g.getTime())
	r.queueLookupLocked(c, true)

	chain := newTestChain()
	chain.Tokens = chain.Tokens[:1]
	g.catalogs.install(0, chain, g.hasLiveCell)
	r.isLive.Store(true)
	r.sendLookupsLocked(g.getTime())
	require.False(t, c.isSent)
	require.Len(t, replies, 1)
	require.Equal(t, pb.Status_STATUS_UNKNOWN, (<-replies).Status)
}

func TestUnconfirmedCancelBlocksNoReadAndKeepsItsCommitTimeout(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	r := g.listRoutes()[0]
	token, cause := g.catalogs.authenticate("Bearer " + teamToken)
	require.Nil(t, cause)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	receivedAt := g.getTime() + chainConfirmationLifetime
	startCall := func(message *pb.Call) *call {
		message.Request = &pb.Request{Stream: "team-a", Key: "key"}
		c, cause := g.newCall(token, message, receivedAt)
		require.Nil(t, cause)
		c.responder = make(replyChannel, 2)
		r.startLocked(c, receivedAt, nil)
		return c
	}
	r.isLive.Store(true)
	cancel, read := startCall(&pb.Call{Cancel: true}), startCall(&pb.Call{Get: true})
	r.sendLookupsLocked(receivedAt)
	require.False(t, cancel.isSent)
	require.True(t, read.isSent)

	confirmedAt := receivedAt + g.options.CommitTimeout/2
	r.chainConfirmedUntil.Store(int64(receivedAt + 1))
	r.sendLookupsLocked(confirmedAt)
	require.True(t, cancel.isSent)
	require.Zero(t, r.waitingLookupBytes.usedAmount)
	r.expireCallsLocked(receivedAt + g.options.CommitTimeout)
	require.True(t, read.isFinished)
	require.False(t, cancel.isFinished)
	r.expireCallsLocked(confirmedAt + g.options.CommitTimeout)
	require.True(t, cancel.isFinished)
}

// controlCallStream is a Feed.RemoveSink call that runs onReceive when its request is read.
type controlCallStream struct {
	grpc.ServerStream
	onReceive func()
}

type removeSinkTransport struct{ grpc.ServerTransportStream }

func (removeSinkTransport) Method() string { return pb.Feed_RemoveSink_FullMethodName }

func (controlCallStream) Context() context.Context {
	ctx := metadata.NewIncomingContext(context.Background(), metadata.Pairs("authorization", "Bearer "+adminToken))
	return grpc.NewContextWithServerTransportStream(ctx, removeSinkTransport{})
}

// RecvMsg names a cell that does not exist, so a call that reaches the forwarding step gets another code than Unauthenticated.
func (s controlCallStream) RecvMsg(message any) (err error) {
	s.onReceive()
	*message.(*encodedMessage), err = proto.Marshal(&pb.RemoveSinkRequest{Cell: 1})
	return err
}

func TestControlCallWaitsForAConfirmedChainAndTestsItsTokenAgain(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	r := g.listRoutes()[0]
	err := g.forwardControlCall(nil, controlCallStream{onReceive: func() {
		// As after a pause, the chain is unconfirmed and the route has yet to read the revocation.
		r.mutex.Lock()
		r.chainConfirmedUntil.Store(0)
		time.AfterFunc(20*time.Millisecond, func() {
			defer r.mutex.Unlock()
			chain := newTestChain()
			chain.Tokens = nil
			g.catalogs.install(0, chain, func() bool { return true })
		})
	}})
	require.Equal(t, codes.Unauthenticated, status.Code(err), err)
}
