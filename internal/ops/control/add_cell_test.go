package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/feature"
)

// UpdateChain omits a cell until it is active, and its traffic begins with the first fence.
func TestNewCellHasEveryEarlierChangeAtTheFirstFence(t *testing.T) {
	const newCell = 2
	cells := newFakeCells(t)
	registered := cells.chains[0] // all cells share it
	registered.AddedCells = []*pb.AddedCell{{Addresses: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}}}
	registered.FeatureLevel = feature.ComputeLevel(registered, registered)
	_, err := UpdateChain(t.Context(), cells, false, RevokeToken("team"))
	require.NoError(t, err)
	require.Len(t, cells.chains[newCell].Tokens, 1)

	var chainsAtFence []*pb.Chain
	cells.intercept = func(request *pb.ApplyChainRequest, hasCommitted bool) error {
		if hasCommitted && request.Chain.AddedCells[0].Active && chainsAtFence == nil {
			chainsAtFence = slices.Clone(cells.chains)
		}
		return nil
	}
	addition := cellAddition{admin: cells, cell: newCell}
	require.NoError(t, addition.activateCell(t.Context()))
	require.Empty(t, chainsAtFence[newCell].Tokens)
}

// After a recovery, cell 0 registers the cell again if that does not answer in time.
func TestRepeatedAdditionAdoptsTheChainOfACellThatAnswersLate(t *testing.T) {
	const addedCell = 2
	cells := newFakeCells(t)
	registered := cells.chains[0] // all cells share it
	registered.AddedCells = []*pb.AddedCell{{Addresses: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}}}
	registered.FeatureLevel = feature.ComputeLevel(registered, registered)
	activated := proto.CloneOf(registered)
	activated.AddedCells[0].Active = true
	activated.Version++
	cells.chains[addedCell] = activated

	addition := cellAddition{admin: cells, cell: addedCell}
	require.NoError(t, addition.reconcileChains(t.Context()))
	cells.requireAll(t, "the added cell is active", func(chain *pb.Chain) bool { return chain.AddedCells[0].Active })
}

// slowFeeds has one sink for each feed, and takes 20 ms to commit a call.
type slowFeeds struct {
	pb.FeedClient
	streams           []string
	registeredStreams sync.Map
}

func (f *slowFeeds) GetFeedStatus(ctx context.Context, _ *pb.GetFeedStatusRequest, _ ...grpc.CallOption) (*pb.FeedStatus, error) {
	time.Sleep(20 * time.Millisecond)
	return &pb.FeedStatus{OutcomeStreams: f.streams, Sinks: []*pb.Sink{{Name: "webhook"}}}, ctx.Err()
}

func (f *slowFeeds) RegisterSink(ctx context.Context, request *pb.RegisterSinkRequest, _ ...grpc.CallOption) (*pb.FeedStatus, error) {
	f.registeredStreams.Store(request.Stream, true)
	return f.GetFeedStatus(ctx, nil)
}

func (f *slowFeeds) CreateFeed(ctx context.Context, _ *pb.CreateFeedRequest, _ ...grpc.CallOption) (*pb.FeedStatus, error) {
	return f.GetFeedStatus(ctx, nil)
}

func TestSinksOfThousandsOfFeedsAreCopiedInSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feeds := &slowFeeds{}
		for index := range 10_000 {
			feeds.streams = append(feeds.streams, fmt.Sprint("customer-", index))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, (&cellAddition{feeds: feeds, cell: 1}).copySinks(ctx))
		for _, stream := range append(feeds.streams, "") {
			_, isRegistered := feeds.registeredStreams.Load(stream)
			require.True(t, isRegistered, stream)
		}
	})
}
