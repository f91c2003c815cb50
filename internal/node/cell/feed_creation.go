package cell

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func (s *feedService) CreateFeed(ctx context.Context, request *pb.CreateFeedRequest) (*pb.FeedStatus, error) {
	feed, err := s.commitChanges(ctx, request.Stream, &wire.SinkChange{Kind: wire.SinkChange_KIND_CREATE_FEED, Stream: request.Stream})
	if status.Code(err) == codes.FailedPrecondition {
		return nil, status.Errorf(codes.NotFound, "stream %.128q does not exist in cell %d", request.Stream, request.Cell)
	}
	return feed, err
}
