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
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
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

func TestNewCellGetsAnyVersionOfTheChainWithOneEntry(t *testing.T) {
	cells, entryCount := newFakeCells(t), 0
	first := cells.chains[2]
	cells.chains[0] = proto.CloneOf(first)
	cells.chains[0].Version, cells.chains[0].Tokens = 2500, nil
	cells.intercept = func(_ *pb.ApplyChainRequest, hasCommitted bool) error {
		if hasCommitted {
			entryCount++
		}
		return nil
	}
	require.NoError(t, (&cellAddition{admin: cells, cell: 2}).copyChain(t.Context()))
	require.True(t, proto.Equal(cells.chains[0], cells.chains[2]))
	require.Equal(t, 1, entryCount)

	stale := proto.CloneOf(first)
	stale.Version = 2501
	_, err := raiseChain(t.Context(), cells, 2, first, stale)
	require.Equal(t, codes.Aborted, status.Code(err))
}

func TestNewTopologyKeepsTheSparesThatTheClusterFileLacks(t *testing.T) {
	inFile := config.Member{Name: "in-file", Address: "new:1"}
	cells := []config.Cell{{Members: []config.Member{{Name: "listed-as-member", Address: "a:1"}, {Name: "added", Address: "b:1"}}}}
	cell := &pb.CellStatus{
		Members: []*pb.MemberStatus{{Name: "founder", Address: "c:1"}, {Name: "listed-as-member", Address: "a:1", IsSpare: true}, {Name: "joined", Address: "d:1", IsSpare: true}},
		ListedSpares: []*pb.SpareStatus{
			{Name: "in-file", Address: "old:1"}, {Name: "joined", Address: "d:1"}, {Name: "reused", Address: "b:1"}, {Name: "stopped", Address: "e:1", Zone: "z"},
		},
	}
	expected := []config.Member{inFile, {Name: "joined", Address: "d:1"}, {Name: "stopped", Address: "e:1", Zone: "z"}}
	require.Equal(t, expected, mergeSpares([]config.Member{inFile}, cells, []*pb.CellStatus{cell, cell}))
}
