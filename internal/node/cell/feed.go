package cell

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/sys/bytebudget"
)

const (
	maxFeedWait = 30 * time.Second
	// feedPageBytes leaves room for a last block below gRPC's default limit of 4 MiB.
	feedPageBytes = 1 << 20
)

// feedService serves pb.Feed and wire.CellFeeds to gateways, which have checked the token.
type feedService struct {
	pb.UnimplementedFeedServer
	wire.UnimplementedCellFeedsServer
	node   *Node
	budget *bytebudget.Budget
}

// ReadFeed needs no read barrier for the effects that it returns, because they
// are committed and immutable.
func (s *feedService) ReadFeed(ctx context.Context, request *pb.ReadFeedRequest) (*pb.ReadFeedResponse, error) {
	l, store := s.node.leader.Load(), s.node.ledger
	if l == nil {
		return nil, status.Error(codes.Unavailable, errNotLeader.Error())
	}
	clock := s.node.getTime() + l.clockOffset
	bounds, err := s.readBounds(ctx, request.Stream, request.HistoryId, request.Offset)
	if err != nil {
		return nil, err
	}
	if divergence := bounds.FindDivergence(request.HistoryId, request.Offset); divergence != nil {
		return nil, newDivergenceError(request.HistoryId, request.Offset, divergence)
	}
	if request.Offset == store.GetFeedStatus(request.Stream).EndOffset {
		waitContext, cancel := context.WithTimeout(ctx, wire.FromMicroseconds(min(request.WaitUs, maxFeedWait.Microseconds())))
		defer cancel()
		defer context.AfterFunc(l.ctx, cancel)()
		// A timeout gives an empty page, and ReadFeed reports a storage error.
		_ = store.WaitForEffect(waitContext, request.Stream, request.Offset)
	}
	if request.OmitEffects {
		return &pb.ReadFeedResponse{EndOffset: store.GetFeedStatus(request.Stream).EndOffset, ClusterId: s.node.identity.ClusterID}, nil
	}
	reservation, err := s.budget.Reserve(ctx, request.Stream, 2*feedPageBytes)
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer reservation.Release()
	effects, expiredRange, err := readPage(store, request)
	if errors.Is(err, ledger.ErrOffsetOutOfRange) {
		return nil, status.Error(codes.OutOfRange, err.Error())
	} else if err != nil {
		s.node.stop(err)
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	for _, effect := range effects {
		effect.HistoryId = bounds.FindHistoryID(effect.Offset)
	}
	if expiredRange != nil {
		expiredRange.HistoryId = bounds.FindHistoryID(expiredRange.EndOffset)
	}
	// The level is read after the records, since it may have risen during the wait.
	readerLevel := feature.ComputeReaderLevel(store.Chain().FeatureLevel)
	if request.Stream != "" && slices.ContainsFunc(effects, func(outcome *pb.Effect) bool { return outcome.GetCompletion().GetGeneration() > 1 }) {
		readerLevel = max(readerLevel, feature.HoldsAndRetries)
	}
	if err := feature.CheckSupport("the reader of the feed", request.FeatureLevel, readerLevel); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &pb.ReadFeedResponse{
		Effects: effects, EndOffset: store.GetFeedStatus(request.Stream).EndOffset, ClusterId: s.node.identity.ClusterID,
		ClockUs: clock.Microseconds(), Term: l.term, ExpiredRange: expiredRange,
	}, nil
}

// readPage returns nil as the range unless it has skipped expired records.
func readPage(store *ledger.Ledger, request *pb.ReadFeedRequest) (effects []*pb.Effect, expiredRange *pb.FeedGap, err error) {
	targetBytes, maxCount := min(cmp.Or(int(request.MaxBytes), feedPageBytes), feedPageBytes), cmp.Or(int(request.MaxCount), math.MaxInt)
	for offset := request.Offset; ; {
		effects, err = store.ReadFeedPage(request.Stream, offset, targetBytes, maxCount)
		if !request.SkipExpired || !errors.Is(err, ledger.ErrOffsetOutOfRange) {
			return effects, expiredRange, err
		}
		nextOffset := offset
		if deleted, isDeleted := errors.AsType[*ledger.DeletedRangeError](err); isDeleted {
			nextOffset = deleted.EndOffset
		}
		nextOffset = store.GetFeedStatus(request.Stream).SkipExpired(nextOffset)
		if nextOffset == offset && expiredRange != nil {
			return nil, expiredRange, nil // a gap follows
		} else if nextOffset == offset {
			return nil, nil, err
		}
		offset, expiredRange = nextOffset, &pb.FeedGap{StartOffset: request.Offset, EndOffset: nextOffset}
	}
}

func (s *feedService) GetFeedStatus(ctx context.Context, request *pb.GetFeedStatusRequest) (*pb.FeedStatus, error) {
	return s.commitChanges(ctx, request.Stream)
}

// commitChanges returns the status of stream's feed after an entry with changes has committed.
// Without changes it is a linearizable read.
func (s *feedService) commitChanges(ctx context.Context, stream string, changes ...*wire.SinkChange) (*pb.FeedStatus, error) {
	var clockOffset time.Duration
	var lags clockLags
	index, err := callLeader(ctx, s.node, func(l *leader, finish func(uint64, error)) {
		for _, change := range changes {
			if !l.claimParkingSpace(change) {
				// Sinks repeat a call after this code.
				finish(0, status.Errorf(codes.Unavailable, "the disk has no room to park %d outcomes", len(change.Parked)))
				return
			}
		}
		clockOffset, lags = l.clockOffset, l.clockLags
		entry := l.awaitCommit(func() { finish(l.proposals.committedIndex, nil) })
		entry.SinkChanges = append(entry.SinkChanges, changes...)
		for _, change := range changes {
			l.proposals.open(l.now, change.SizeVT())
		}
	})
	if err != nil {
		return nil, err
	}
	if err := s.node.ledger.WaitUntilStored(ctx, index); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	id, feed := s.node.identity, s.node.ledger.GetFeedStatus(stream)
	if !feed.Exists {
		return nil, status.Errorf(codes.FailedPrecondition, "stream %.128q has no outcome feed; set outcome_feed: true for it in the cluster file", stream)
	}
	var outcomeStreams []string
	if stream == ledger.EffectFeed {
		outcomeStreams = slices.DeleteFunc(slices.Sorted(maps.Keys(s.node.ledger.ListFeeds()))[1:], pb.IsParkedFeed)
	}
	return &pb.FeedStatus{
		OutcomeStreams: outcomeStreams, ClusterId: id.ClusterID, Cell: uint32(id.Cell), CellCount: uint32(id.countCells(s.node.ledger.Chain())),
		StartOffset: feed.StartOffset, EndOffset: feed.EndOffset, Sinks: s.node.listSinks(stream, feed), Gaps: feed.Gaps,
		ExpiredRanges: feed.ExpiredRanges, ClockUs: (s.node.getTime() + clockOffset).Microseconds(), ClockPauses: lags.listPauses(),
	}, nil
}
