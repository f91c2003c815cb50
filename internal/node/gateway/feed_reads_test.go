package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

// fakeFeeds gives every stream a feed of endOffset records with results of resultBytes.
type fakeFeeds struct {
	pb.UnimplementedFeedServer
	endOffset, resultBytes atomic.Uint64
	// sentCount counts the records that it has returned.
	sentCount atomic.Int64
}

func (f *fakeFeeds) GetFeedStatus(context.Context, *pb.GetFeedStatusRequest) (*pb.FeedStatus, error) {
	return &pb.FeedStatus{EndOffset: f.endOffset.Load(), ClockUs: 1}, nil
}

func (f *fakeFeeds) ReadFeed(_ context.Context, request *pb.ReadFeedRequest) (*pb.ReadFeedResponse, error) {
	for endsAt := time.Now().Add(wire.FromMicroseconds(request.WaitUs)); f.endOffset.Load() == request.Offset && time.Now().Before(endsAt); {
		time.Sleep(10 * time.Millisecond)
	}
	page := &pb.ReadFeedResponse{EndOffset: f.endOffset.Load()}
	if request.OmitEffects {
		return page, nil
	}
	completion := &pb.Completion{DeadlineUs: 1000, Outcome: &pb.Outcome{Result: make([]byte, f.resultBytes.Load())}}
	for offset := request.Offset; offset < min(page.EndOffset, request.Offset+uint64(cmp.Or(request.MaxCount, 10_000))); offset++ {
		page.Effects = append(page.Effects, &pb.Effect{Offset: offset, RequestId: &pb.RequestID{}, Completion: completion})
	}
	f.sentCount.Add(int64(len(page.Effects)))
	return page, nil
}

// countOutcomes reads one page from the oldest outcome.
func (g *testGateway) countOutcomes(stream, query string) int {
	answer := g.send(http.MethodGet, "/v1/streams/"+stream+"/outcomes?"+query, everyStreamToken, "", nil)
	require.Equal(g.t, http.StatusOK, answer.statusCode, answer.body)
	var page struct{ Outcomes []json.RawMessage }
	require.NoError(g.t, json.Unmarshal([]byte(answer.body), &page))
	return len(page.Outcomes)
}

func TestGRPCReadersThatTakeNoPageHoldOnlyTheShareOfTheirStream(t *testing.T) {
	const readerCount = 200
	cluster := startCluster(t, 1)
	g, feeds := cluster.startGateway(Options{}), &cluster.cell.feeds
	conn, err := grpc.NewClient(strings.TrimPrefix(g.url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+teamToken)
	var streams []grpc.ClientStream
	for range readerCount {
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{}, pb.Feed_ReadFeed_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&pb.ReadFeedRequest{Stream: "team-a", WaitUs: testTimeout.Microseconds()}))
		streams = append(streams, stream)
	}
	feeds.resultBytes.Store(1 << 20)
	feeds.endOffset.Store(1)
	testwait.Until(t, "the readers have woken", func() bool { return feeds.sentCount.Load() > 50 })
	require.Equal(t, 1, g.countOutcomes("team-b", ""))
	time.Sleep(time.Second) // without a limit, the other reads would follow
	require.Less(t, feeds.sentCount.Load(), int64(readerCount/2))

	var readers sync.WaitGroup
	var recordCount atomic.Int64
	for _, stream := range streams {
		readers.Go(func() {
			var page pb.ReadFeedResponse
			_ = stream.RecvMsg(&page) // a failure lowers the count
			recordCount.Add(int64(len(page.Effects)))
		})
	}
	readers.Wait()
	require.EqualValues(t, readerCount, recordCount.Load())
}

func TestWaitingHTTPReadersReadOnlyWithinTheShareOfTheirStream(t *testing.T) {
	const readerCount = 20
	cluster := startCluster(t, 1)
	g, feeds := cluster.startGateway(Options{}), &cluster.cell.feeds
	var readers sync.WaitGroup
	var outcomeCount atomic.Int64
	for range readerCount {
		readers.Go(func() { outcomeCount.Add(int64(g.countOutcomes("team-a", ""))) })
	}
	time.Sleep(200 * time.Millisecond) // most readers wait by then
	share, err := g.readBudget.Reserve(t.Context(), "team-a", readBudgetBytes)
	require.NoError(t, err)
	feeds.endOffset.Store(1)
	require.Equal(t, 1, g.countOutcomes("team-b", ""))
	time.Sleep(200 * time.Millisecond)
	require.EqualValues(t, 1, feeds.sentCount.Load())

	share.Release()
	readers.Wait()
	require.EqualValues(t, readerCount, outcomeCount.Load())
	share, err = g.readBudget.Reserve(t.Context(), "team-a", readBudgetBytes)
	require.NoError(t, err, "no reader has kept its reservation")
	share.Release()
}

func TestPageOfABacklogReadsLittleMoreThanItsLimit(t *testing.T) {
	const limit = 100
	for _, busyCount := range []int{1, 4} {
		cluster := startCluster(t, 4)
		for _, cell := range cluster.cells[:busyCount] {
			cell.feeds.endOffset.Store(5000)
		}
		require.Equal(t, limit, cluster.startGateway(Options{}).countOutcomes("team-a", "limit=100"))
		var sentCount int64
		for _, cell := range cluster.cells {
			sentCount += cell.feeds.sentCount.Load()
		}
		require.LessOrEqual(t, sentCount, int64(2*limit))
	}
}

func TestPageOfFailuresEndsAtItsSizeLimit(t *testing.T) {
	cluster := startCluster(t, 3)
	stored := &wire.StoredFailure{Failure: &pb.Failure{Error: &pb.Error{Message: strings.Repeat("x", 1<<20)}}}
	for _, cell := range cluster.cells {
		cell.update(func() { cell.failures = []*wire.StoredFailure{stored} })
	}
	request := &pb.ListFailuresRequest{Filter: &pb.FailureFilter{Stream: "team-a"}}
	page, cause := cluster.startGateway(Options{}).listFailures(t.Context(), "Bearer "+teamToken, request)
	require.Nil(t, cause)
	require.Equal(t, 1, len(page.Failures))
	require.NotEmpty(t, page.NextPageToken)
}
