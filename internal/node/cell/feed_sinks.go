package cell

import (
	"context"
	"regexp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

const maxSinkTextBytes = 512

var sinkNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

func (s *feedService) RegisterSink(ctx context.Context, request *pb.RegisterSinkRequest) (*pb.FeedStatus, error) {
	change := &wire.SinkChange{Kind: wire.SinkChange_KIND_REGISTER, Stream: request.Stream, Name: request.Name, Destination: request.Destination}
	feed, err := s.changeSink(ctx, change)
	if err == nil && feed.FindSink(request.Name) == nil {
		return nil, status.Errorf(codes.ResourceExhausted, "cell %d has %d sinks and the limit is %d", feed.Cell, len(feed.Sinks), ledger.MaxSinkCount)
	}
	return feed, err
}

func (s *feedService) AcknowledgeSink(ctx context.Context, request *pb.AcknowledgeSinkRequest) (*pb.FeedStatus, error) {
	if clusterID := s.node.identity.ClusterID; request.ClusterId != clusterID {
		return nil, status.Errorf(codes.FailedPrecondition, "cluster_id is %q, but this cluster is %q", request.ClusterId, clusterID)
	}
	bounds, err := s.readBounds(ctx, request.Stream, request.HistoryId, request.Offset)
	if err != nil {
		return nil, err
	}
	// A sink that is ahead of its history's end has every effect before the gap.
	if divergence := bounds.FindDivergence(request.HistoryId, request.Offset); divergence != nil && divergence.Gap == nil {
		return nil, newDivergenceError(request.HistoryId, request.Offset, divergence)
	}
	if err := s.checkPreviousOffset(ctx, request); err != nil {
		return nil, err
	}
	parked, err := s.readRejectedRecords(ctx, request)
	if err != nil {
		return nil, err
	}
	feed, err := s.changeSink(ctx, &wire.SinkChange{
		Kind: wire.SinkChange_KIND_ACKNOWLEDGE, Stream: request.Stream, Name: request.Name, Destination: request.Destination,
		Offset: request.Offset, Parked: parked, Instance: request.Instance,
	})
	if err != nil {
		return nil, err
	}
	switch sink := feed.FindSink(request.Name); {
	case sink == nil:
		return nil, newUnknownSinkError(request.Name, feed)
	// Another process can have lowered the offset of an instance since.
	case sink.FindHighestOffset() < request.Offset && (request.Instance == nil || feed.EndOffset < request.Offset):
		return nil, status.Errorf(codes.OutOfRange, "offset %d is after the end of the feed", request.Offset)
	default:
		return feed, nil
	}
}

// checkPreviousOffset keeps an acknowledgement from passing records whose parking a recovery or a restore has lost.
func (s *feedService) checkPreviousOffset(ctx context.Context, request *pb.AcknowledgeSinkRequest) error {
	local := &pb.FeedStatus{Sinks: s.node.ledger.GetFeedStatus(request.Stream).Sinks}
	if local.FindSink(request.Name).GetOffset() >= request.PreviousOffset {
		return nil
	}
	// A new leader may not have stored the previous acknowledgement yet.
	feed, err := s.commitChanges(ctx, request.Stream)
	if sink := feed.FindSink(request.Name); sink != nil && sink.Offset < request.PreviousOffset {
		return status.Errorf(codes.OutOfRange, "sink %q is at offset %d, before previous_offset %d", sink.Name, sink.Offset, request.PreviousOffset)
	}
	return err
}

func newUnknownSinkError(name string, feed *pb.FeedStatus) error {
	return status.Errorf(codes.NotFound, "sink %q is not registered in cell %d", name, feed.Cell)
}

// readRejectedRecords omits the records that the sink has already acknowledged.
func (s *feedService) readRejectedRecords(ctx context.Context, request *pb.AcknowledgeSinkRequest) (records []*pb.Effect, _ error) {
	switch count := len(request.Rejections); {
	case count == 0:
		return nil, nil
	case request.Stream == ledger.EffectFeed:
		return nil, status.Error(codes.InvalidArgument, "only the sink of an outcome feed can park records")
	case count > pb.MaxRejectionsPerCall:
		return nil, status.Errorf(codes.InvalidArgument, "the call has %d rejections and the limit is %d", count, pb.MaxRejectionsPerCall)
	}
	// A new leader may not have stored the records yet.
	feed, err := s.commitChanges(ctx, request.Stream)
	if err != nil {
		return nil, err
	}
	if feed.FindSink(request.Name) == nil {
		return nil, newUnknownSinkError(request.Name, feed)
	}
	for _, rejection := range request.Rejections {
		if len(rejection.Reason) > maxSinkTextBytes {
			return nil, status.Errorf(codes.InvalidArgument, "a reason has %d bytes and the limit is %d", len(rejection.Reason), maxSinkTextBytes)
		}
		if rejection.Offset < feed.FindSink(request.Name).GetOffset() {
			continue
		}
		block, err := s.node.ledger.ReadFeed(request.Stream, rejection.Offset, 1)
		if len(block) == 0 {
			return nil, status.Errorf(codes.OutOfRange, "the feed has no record to park at offset %d: %v", rejection.Offset, err)
		}
		block[0].Rejection = rejection
		records = append(records, block[0])
	}
	return records, nil
}

func (s *feedService) RemoveSink(ctx context.Context, request *pb.RemoveSinkRequest) (*pb.FeedStatus, error) {
	return s.changeSink(ctx, &wire.SinkChange{Kind: wire.SinkChange_KIND_REMOVE, Stream: request.Stream, Name: request.Name})
}

func (s *feedService) UnbindSink(ctx context.Context, request *pb.UnbindSinkRequest) (*pb.FeedStatus, error) {
	change := &wire.SinkChange{Kind: wire.SinkChange_KIND_UNBIND, Stream: request.Stream, Name: request.Name}
	if request.InstanceId != "" {
		change.Instance = &pb.SinkInstance{Id: request.InstanceId}
	}
	return s.changeSink(ctx, change)
}

func (s *feedService) changeSink(ctx context.Context, change *wire.SinkChange) (*pb.FeedStatus, error) {
	if !sinkNamePattern.MatchString(change.Name) {
		return nil, status.Errorf(codes.InvalidArgument, "sink name %.80q must have 1 to 64 ASCII letters, digits, '.', '_' or '-'", change.Name)
	}
	if len(change.Destination) > maxSinkTextBytes {
		return nil, status.Errorf(codes.InvalidArgument, "destination has %d bytes and the limit is %d", len(change.Destination), maxSinkTextBytes)
	}
	if instance := change.Instance; instance != nil && (instance.Id == "" || max(len(instance.Id), len(instance.Address)) > maxSinkTextBytes) {
		return nil, status.Errorf(codes.InvalidArgument, "instance needs an id, and its id and address may have %d bytes each", maxSinkTextBytes)
	}
	if change.Instance != nil && len(change.Parked) > 0 {
		return nil, status.Error(codes.InvalidArgument, "a call with an instance cannot have rejections")
	}
	feed, err := s.commitChanges(ctx, change.Stream, change)
	if sink := feed.FindSink(change.Name); sink != nil && !sink.AllowsDestination(change.Destination) {
		return nil, status.Errorf(codes.FailedPrecondition, "sink %q is bound to the destination %q, and this process delivers to %q. "+
			"Give a second destination its own --name. If the destination has moved, stop its sink and run \"vireo sink unbind\"",
			sink.Name, sink.Destination, change.Destination)
	}
	return feed, err
}

// listSinks returns the sinks of stream's feed, with their counts of parked records.
func (n *Node) listSinks(stream string, feed ledger.FeedStatus) (sinks []*pb.Sink) {
	for _, sink := range feed.Sinks {
		parked := n.ledger.GetFeedStatus(pb.FormatParkedFeedName(stream, sink.Name))
		parkedCount := parked.CountFrom(parked.StartOffset)
		sinks = append(sinks, &pb.Sink{
			Name: sink.Name, FirstOffset: sink.FirstOffset, Offset: sink.Offset, Destination: sink.Destination, ParkedCount: parkedCount, Instances: sink.Instances,
		})
	}
	return sinks
}
