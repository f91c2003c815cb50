package gateway

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/sys/testwait"
)

func (g *testGateway) countWatchedExchanges() (count int) {
	for _, e := range g.exchanges.Range {
		if e.(*exchange).refusalCopies.Load() != nil {
			count++
		}
	}
	return count
}

func TestRefusalReachesTheSDKWhileItsResultsWait(t *testing.T) {
	const readCount = 20
	cluster := startCluster(t, 1)
	g := cluster.startGateway(Options{})
	sdk, large := dialClient(t, teamToken, g), client.Request{Stream: "team-a", Key: "large", Payload: make([]byte, pb.MaxPayloadBytes)}
	_, err := sdk.Submit(t.Context(), large)
	require.NoError(t, err)
	require.Zero(t, g.countWatchedExchanges(), "a lone result needs no further connection")
	g.setRefusal(cluster.cell, pb.CodeOverloaded)

	// The handler stops the exchange's receiver, as a slow link would.
	released, results, refusals := make(chan struct{}), &recorder{}, &recorder{}
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	for range readCount {
		sdk.GetAsync(large, client.HandlerFunc(func(answer client.Answer) {
			if g.countWatchedExchanges() > 0 || len(results.waitForCounts(t, 0, 0)) >= readCount/2 {
				<-released
			}
			results.HandleAnswer(answer)
		}))
	}
	testwait.Until(t, "the client watches its refusals", func() bool { return g.countWatchedExchanges() == 1 })
	sdk.SubmitAsync(client.Request{Stream: "team-a"}, refusals)
	expectStatus(t, refusals.waitForCounts(t, 0, 1), client.StatusRefused)
	require.Less(t, len(results.waitForCounts(t, 0, 0)), readCount)

	release()
	expectStatus(t, results.waitForCounts(t, 0, readCount), client.StatusSucceeded)
	sdk.Close()
	require.Len(t, refusals.waitForCounts(t, 0, 1), 1, "the original of the copy is no second answer")
	testwait.Until(t, "the gateway has forgotten the exchange", func() bool { return g.countWatchedExchanges() == 0 })
}

func TestOnlyTheTokenOfAnExchangeWatchesItsRefusals(t *testing.T) {
	g := startCluster(t, 1).startGateway(Options{})
	owner, other := pb.NewRequestsClient(dialClient(t, teamToken, g).Conn()), pb.NewRequestsClient(dialClient(t, everyStreamToken, g).Conn())
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), pb.ExchangeIDKey, "id"))
	defer cancel()
	exchange, err := owner.Exchange(ctx)
	require.NoError(t, err)
	require.NoError(t, exchange.Send(&pb.CallBatch{Ping: 1}))
	_, err = exchange.Recv()
	require.NoError(t, err)

	foreign, err := other.WatchRefusals(t.Context(), &pb.WatchRefusalsRequest{ExchangeId: "id"})
	require.NoError(t, err)
	_, err = foreign.Recv()
	require.Equal(t, codes.NotFound, status.Code(err))
	own, err := owner.WatchRefusals(t.Context(), &pb.WatchRefusalsRequest{ExchangeId: "id"})
	require.NoError(t, err)
	testwait.Until(t, "the exchange is watched", func() bool { return g.countWatchedExchanges() == 1 })
	cancel()
	_, err = own.Recv()
	require.ErrorContains(t, err, "EOF")
}
