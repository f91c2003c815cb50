package cell

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// readBounds returns the offsets and the gaps of stream's feed, recent enough to judge the cursor by them.
func (s *feedService) readBounds(ctx context.Context, stream string, historyID, offset uint64) (*pb.FeedStatus, error) {
	feed := s.node.ledger.GetFeedStatus(stream)
	bounds := &pb.FeedStatus{StartOffset: feed.StartOffset, EndOffset: feed.EndOffset, Gaps: feed.Gaps}
	if feed.Exists && offset <= feed.EndOffset && bounds.FindDivergence(historyID, offset) == nil {
		return bounds, nil
	}
	// A newer leader may have served the cursor, or this one may not have stored its gap yet. Only a commit rules that out.
	return s.commitChanges(ctx, stream)
}

func (s *feedService) RewindPosition(ctx context.Context, request *wire.RewindPositionRequest) (*wire.FeedPosition, error) {
	feed, err := s.commitChanges(ctx, request.Stream)
	if err != nil {
		return nil, err
	}
	if request.EndOffset > feed.EndOffset || feed.FindDivergence(request.HistoryId, request.EndOffset) != nil {
		return &wire.FeedPosition{HistoryId: request.HistoryId, Offset: request.EndOffset}, nil
	}
	offset, err := s.node.ledger.FindOutcomeOffset(request.Stream, request.ClockUs, request.EndOffset)
	if err != nil {
		s.node.stop(err)
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &wire.FeedPosition{HistoryId: feed.FindHistoryID(offset), Offset: offset}, nil
}

func newDivergenceError(historyID, offset uint64, divergence *pb.FeedDivergence) error {
	result := status.Newf(codes.OutOfRange, "offset %d with history_id %d is not a cursor of this feed: it comes from another restore or recovery of the cell, "+
		"or was stored without its effect's history_id. The feed may differ from offset %d on", offset, historyID, divergence.Offset)
	if gap := divergence.Gap; gap != nil {
		result = status.Newf(codes.OutOfRange, "offset %d is in a gap that a restore or a recovery of the cell left at offset %d; continue at offset %d with history_id %d",
			offset, gap.StartOffset, gap.EndOffset, gap.GetNextHistoryID())
	}
	detailed, err := result.WithDetails(divergence)
	if err != nil {
		return err
	}
	return detailed.Err()
}
