package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
)

// fakeFeed holds the offsets in [start, end), and has no leader for its first call.
type fakeFeed struct {
	pb.FeedClient
	start, end    uint64
	getPageLength func() uint64
	callCount     atomic.Int64
}

func (f *fakeFeed) ReadFeed(_ context.Context, request *pb.ReadFeedRequest, _ ...grpc.CallOption) (*pb.ReadFeedResponse, error) {
	if f.callCount.Add(1) == 1 {
		return nil, status.Error(codes.Unavailable, "no leader")
	}
	if request.Offset < f.start || request.Offset > f.end {
		return nil, status.Error(codes.OutOfRange, "out of range")
	}
	page := &pb.ReadFeedResponse{EndOffset: f.end}
	for index := range min(f.getPageLength(), f.end-request.Offset) {
		page.Effects = append(page.Effects, &pb.Effect{Offset: request.Offset + index})
	}
	return page, nil
}

func (f *fakeFeed) GetFeedStatus(context.Context, *pb.GetFeedStatusRequest, ...grpc.CallOption) (*pb.FeedStatus, error) {
	return &pb.FeedStatus{StartOffset: f.start, EndOffset: f.end}, nil
}

func TestReadRangeYieldsEachOffsetOnceWhateverThePageLengths(t *testing.T) {
	for name, getPageLength := range map[string]func() uint64{
		"single":   func() uint64 { return 1 },
		"constant": func() uint64 { return 100 },
		"erratic":  func() uint64 { return rand.Uint64N(1 << rand.IntN(10)) },
	} {
		t.Run(name, func(t *testing.T) {
			const start, end = 7, 9_950
			expected := uint64(start)
			for effect, err := range (Feed{service: &fakeFeed{end: 10_000, getPageLength: getPageLength}}).ReadRange(t.Context(), start, end) {
				if err != nil || effect.Offset != expected {
					t.Fatalf("ReadRange yielded %v, %v; expected offset %d", effect, err, expected)
				}
				expected++
			}
			if expected != end {
				t.Fatalf("ReadRange ended at offset %d, expected %d", expected, end)
			}
		})
	}
}

func TestReadRangeReportsATrimmedOffset(t *testing.T) {
	var received []codes.Code
	for _, err := range (Feed{service: &fakeFeed{start: 5, end: 10}}).ReadRange(t.Context(), 4, 10) {
		received = append(received, status.Code(err))
	}
	if len(received) != 1 || received[0] != codes.OutOfRange {
		t.Fatalf("ReadRange yielded %v, expected one OutOfRange", received)
	}
}

// largeResultFeed gives each record a result in the object store.
type largeResultFeed struct {
	fakeFeed
	hasExpired atomic.Bool
}

func (f *largeResultFeed) ReadFeed(_ context.Context, request *pb.ReadFeedRequest, _ ...grpc.CallOption) (*pb.ReadFeedResponse, error) {
	if f.hasExpired.Load() && request.SkipExpired {
		return &pb.ReadFeedResponse{EndOffset: 2, ExpiredRange: &pb.FeedGap{EndOffset: 1}, Effects: []*pb.Effect{{Offset: 1}}}, nil
	} else if f.hasExpired.Load() {
		return nil, status.Error(codes.OutOfRange, "out of range")
	}
	record := &pb.Effect{Completion: &pb.Completion{Outcome: &pb.Outcome{ResultObject: &pb.Object{SizeBytes: 1}}}}
	return &pb.ReadFeedResponse{EndOffset: 1, Effects: []*pb.Effect{record}}, nil
}

func TestResultThatExpiresBeforeItsDownloadIsNoDataLoss(t *testing.T) {
	for hasExpired, expected := range map[bool][]codes.Code{true: {codes.OutOfRange, codes.OK}, false: {codes.DataLoss}} {
		g, service := startGateway(t, newOutcomeReply), new(largeResultFeed)
		g.download = func(pb.Objects_DownloadServer) error {
			service.hasExpired.Store(hasExpired)
			return status.Error(codes.DataLoss, "missing")
		}
		var received []codes.Code
		for _, err := range (Feed{client: dialGateways(t, 0, g), service: service}).ReadRange(newTimeoutContext(t), 0, 2) {
			require.Equal(t, status.Code(err) == codes.OutOfRange, errors.As(err, new(*ExpiredError)))
			received = append(received, status.Code(err))
		}
		require.Equal(t, expected, received)
	}
}
