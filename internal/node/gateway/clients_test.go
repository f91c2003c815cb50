package gateway

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

func (g *testGateway) openExchange(token string) pb.Requests_ExchangeClient {
	conn, err := grpc.NewClient(strings.TrimPrefix(g.url, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(g.t, err)
	g.t.Cleanup(func() { _ = conn.Close() })
	stream, err := pb.NewRequestsClient(conn).Exchange(metadata.AppendToOutgoingContext(g.t.Context(), "authorization", "Bearer "+token))
	require.NoError(g.t, err)
	return stream
}

func TestAbandonedCallsReleaseEverything(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	cell.update(func() { cell.holdsOutcomes = true })
	remaining := submitRequests(dialClient(t, teamToken, g), "remaining-", 20)
	vanishing := dialClient(t, teamToken, g)
	abandoned := submitRequests(vanishing, "abandoned-", 60)
	ctx, abandonHTTP := context.WithCancel(t.Context())
	var httpCalls sync.WaitGroup
	for index := range 20 {
		httpCalls.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, g.url+"/v1/streams/team-a/requests", strings.NewReader("x"))
			request.Header.Set("Authorization", "Bearer "+teamToken)
			request.Header.Set("Idempotency-Key", "http-"+strconv.Itoa(index))
			if response, err := g.http.Do(request); err == nil {
				t.Errorf("got %s, expected the call to be cancelled", response.Status)
				_ = response.Body.Close()
			}
		})
	}
	g.waitForOpenCalls(100)
	abandoned.waitForCounts(t, 60, 0)

	abandonHTTP()
	httpCalls.Wait()
	vanishing.Close()
	expectStatus(t, abandoned.waitForCounts(t, 60, 60), client.StatusAccepted)
	g.waitForOpenCalls(20)
	cell.finishRequests()
	expectStatus(t, remaining.waitForCounts(t, 20, 20), client.StatusSucceeded)
	g.post("", "after", "x").expect(t, 200, "succeeded")
	g.waitForOpenCalls(0)
	testwait.Until(t, "no bytes are buffered", func() bool { return g.bufferedBytes.Load() == 0 })
}

func TestClientThatStopsReadingIsDisconnected(t *testing.T) {
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	g.post("", "large", strings.Repeat("x", pb.MaxPayloadBytes)).expect(t, 200, "succeeded")
	g.bufferedBytes.Add(maxBufferedBytes) // as if other clients had filled the buffers
	g.post("", "other", "x").expect(t, 429, "refused")

	stream, batch := g.openExchange(teamToken), &pb.CallBatch{}
	_, err := stream.Header() // blocks unless the gateway sends the headers before any reply
	require.NoError(t, err)
	for tag := range uint64(40) {
		batch.Calls = append(batch.Calls, &pb.Call{Tag: tag, Get: true, Request: &pb.Request{Stream: "team-a", Key: "large"}})
	}
	require.NoError(t, stream.Send(batch))
	testwait.Until(t, "the reads reach the leader", func() bool { return cluster.cell.countSubmissions() > 40 })
	g.waitForOpenCalls(0)
	testwait.Until(t, "the replies are released", func() bool { return g.bufferedBytes.Load() == maxBufferedBytes })
	for err == nil {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.ResourceExhausted {
		t.Errorf("the stream ended with %v, expected ResourceExhausted", err)
	}
}

func TestReadsBeyondTheLookupWindowWaitTheirTurn(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	g.post("", "k", "x").expect(t, 200, "succeeded")
	cell.update(func() { cell.dropsSubmissions = true })
	sdk, calls := dialClient(t, teamToken, g), &recorder{}
	const readCount = 3 * maxLookupsInFlight
	for range readCount {
		sdk.GetAsync(client.Request{Stream: "team-a", Key: "k"}, calls)
	}
	g.waitForOpenCalls(readCount)
	testwait.Until(t, "the window is full", func() bool { return cell.countSubmissions() > maxLookupsInFlight })
	if count := cell.countSubmissions() - 1; count != maxLookupsInFlight {
		t.Errorf("the leader received %d reads, expected %d", count, maxLookupsInFlight)
	}
	cell.electLeader(1)
	expectStatus(t, calls.waitForCounts(t, readCount, readCount), client.StatusSucceeded)
}

func TestExchangeAnswersEachCallOfABatchAndEndsAfterHalfClose(t *testing.T) {
	stream := startCluster(t, 1).startGateway(Options{}).openExchange(teamToken)
	require.NoError(t, stream.Send(&pb.CallBatch{Calls: []*pb.Call{
		{Tag: 1},
		{Tag: 2, Request: &pb.Request{Stream: "team-b", Key: "k"}},
		{Tag: 3, Request: &pb.Request{Stream: "team-a", Key: "k"}, ElapsedUs: -1},
		{Tag: 4, Request: &pb.Request{Stream: "team-a", Key: "k"}, WaitForOutcome: true},
	}}))
	require.NoError(t, stream.CloseSend())
	var replies []string
	for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
		for _, reply := range batch.Replies {
			replies = append(replies, strconv.FormatUint(reply.Tag, 10)+" "+reply.Status.String()+" "+reply.Error.GetCode())
		}
	}
	expected := "1 STATUS_ERROR invalid_request,2 STATUS_ERROR forbidden,3 STATUS_ERROR invalid_request,4 STATUS_ACCEPTED ,4 STATUS_FINISHED "
	if got := strings.Join(replies, ","); got != expected {
		t.Errorf("got %q, expected %q", got, expected)
	}
}

func TestUnknownFieldsOfARequestDoNotBypassThePayloadLimit(t *testing.T) {
	cluster := startCluster(t, 1)
	stream := cluster.startGateway(Options{}).openExchange(teamToken)
	request := &pb.Request{Stream: "team-a", Key: "k"}
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 3<<20)))
	require.NoError(t, stream.Send(&pb.CallBatch{Calls: []*pb.Call{{Request: request}}}))
	testwait.Until(t, "the request commits", func() bool { return cluster.cell.countRequests() == 1 })
	cluster.cell.update(func() {
		if sizeBytes := cluster.cell.requests[[2]string{"team-a", "k"}].submission.SizeVT(); sizeBytes > submissionOverheadSize {
			t.Errorf("the leader received %d bytes for an empty payload", sizeBytes)
		}
	})
}
