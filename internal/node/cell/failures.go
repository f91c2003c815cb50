package cell

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// maxUncheckedInputBytes is the largest input that a failure keeps even on a full disk. Its payload only moves, so it always fits.
const maxUncheckedInputBytes = 1 << 10

// failuresService serves wire.CellFailures to gateways, which have checked the token.
type failuresService struct {
	wire.UnimplementedCellFailuresServer
	node *Node
}

// buildFailureRetention returns nil unless outcome is a failure to keep. Whoever cancels a request does not want it retried.
func (l *leader) buildFailureRetention(r *request, outcome *wire.Item) *wire.FailureRetention {
	if outcome.Failure == nil || outcome.Failure.Code == pb.CodeCancelled || l.chain.Streams[r.Stream].KeepFailedUs == 0 {
		return nil
	}
	stream := l.chain.Streams[r.Stream]
	retention := &wire.FailureRetention{DurationUs: stream.KeepFailedUs, FailedUnixMs: time.Now().UnixMilli(), ResumePoint: outcome.ResumePoint}
	retention.IsInDoubt, retention.ParallelStages = l.isInDoubt(r) || r.IsCancelledInDoubt(), uint32(r.ParallelStages)
	// Retries and backlogs start only while the disk has room, but a backlog cannot foresee the results of its open splits.
	isUnplanned := !r.IsRetry && (!r.IsBackground() || r.PartCounts.Total > 0)
	if isUnplanned && max(len(r.Input), outcome.ResumePoint.SizeVT()) > maxUncheckedInputBytes &&
		(r.ListExceedsDiskSpace || !l.node.ledger.GetKeptSpace().HasRoomForInputs(l.measureFreeBytes())) {
		retention.OmitsContent, retention.DurationUs = true, min(stream.KeepFailedUs, ledger.GetRetention(stream).Microseconds())
		retention.ResumePoint = &wire.Checkpoint{Step: outcome.ResumePoint.GetStep()}
		l.warnOfKeptFailures("kept failures or other data have filled the disk, so new failures with a large input cannot be retried; hold the failing stage, or enlarge the disk", r.Stream)
	}
	return retention
}

// hasRoomToKeep reports whether stream may accept a request.
func (l *leader) hasRoomToKeep(stream *pb.Stream) bool {
	return stream.KeepFailedUs == 0 || l.node.ledger.GetKeptSpace().HasRoom(stream.Name, l.measureFreeBytes())
}

func (l *leader) measureFreeBytes() int64 {
	l.measureSpareDisk()
	return l.background.disk.spareBytes + l.background.disk.reservedBytes
}

func (l *leader) warnOfKeptFailures(message string, stream int) {
	if l.now >= l.disk.keptWarnAt {
		l.disk.keptWarnAt = l.now + diskWarningInterval
		l.node.logger.Warn(message, "stream", l.chain.Streams[stream].Name)
	}
}

func (l *leader) refuseForKeptFailures(caller waiter, stream int) {
	const message = "the stream's kept failures have reached their share of the disk; retry them, enlarge the disk, or turn keep_failed off"
	l.warnOfKeptFailures(message, stream)
	l.streamStatus[stream].Refused++
	l.replyError(caller, pb.Status_STATUS_REFUSED, pb.CodeStorageFull, message)
}

// ListCellFailures sees every failure that a client has heard of before the call.
func (s *failuresService) ListCellFailures(ctx context.Context, request *wire.ListCellFailuresRequest) (*wire.ListCellFailuresResponse, error) {
	index, err := callLeader(ctx, s.node, func(l *leader, finish func(uint64, error)) {
		l.awaitCommit(func() { finish(l.proposals.committedIndex, nil) })
	})
	if err != nil {
		return nil, err
	}
	if err := s.node.ledger.WaitUntilStored(ctx, index); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	failures, nextPosition, err := s.node.ledger.ListFailures(request.Filter, request.CallId, request.Position, int(request.MaxCount))
	if err != nil {
		s.node.stop(err)
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return callLeader(ctx, s.node, func(l *leader, finish func(*wire.ListCellFailuresResponse, error)) {
		response := &wire.ListCellFailuresResponse{NextPosition: nextPosition, CellCount: uint32(l.getPossibleFence().CellCount)}
		for _, stored := range failures {
			hasRetry := l.hasRetry(stored)
			if hasRetry && stored.RetryId == nil && request.CallId != 0 {
				stored.RetryId = l.findRetryID(l.index.find(slot.Hash(stored.Failure.Stream, stored.Failure.Key)), request.CallId)
			}
			if stored.RetryId != nil || !hasRetry {
				response.Failures = append(response.Failures, stored)
			}
		}
		if slices.ContainsFunc(response.Failures, func(stored *wire.StoredFailure) bool { return stored.RetryId != nil }) {
			l.awaitRecords(func() { finish(response, nil) }) // the accept of a retry may not have committed
			return
		}
		finish(response, nil)
	})
}

// hasRetry covers the retries that the store does not hold yet.
func (l *leader) hasRetry(stored *wire.StoredFailure) bool {
	newest := l.index.find(slot.Hash(stored.Failure.Stream, stored.Failure.Key))
	return newest != nil && !newest.id.IsSame(stored.Failure.RequestId)
}

// selectGeneration takes the newest generation of a submission's key, from the index and from the store.
// It returns the one that the submission names in one of those forms, or in neither if it does not exist.
func (l *leader) selectGeneration(submission *wire.Submission, newest *request, stored *ledger.Record) (*request, *ledger.Record) {
	generation := uint32(1)
	if !hasContent(submission) {
		generation = max(submission.Generation, 1)
	}
	switch {
	case newest == nil:
		return nil, stored.SelectGeneration(generation)
	case generation == max(newest.generation, 1):
		return newest, nil
	}
	accept, err := new(wire.AcceptDecoder).Decode(newest.Accept)
	if err != nil {
		l.node.stop(fmt.Errorf("decode the accept of request %s: %w", newest.id.Format(), err))
		return newest, nil
	}
	earlier := ledger.SelectEarlierGeneration(accept, generation)
	if earlier != nil && newest.state == stateAccepting { // the retry may yet be lost
		earlier.LatestGeneration--
		if earlier.LatestGeneration == 1 {
			earlier.Generation, earlier.LatestGeneration = 0, 0
		}
	}
	return nil, earlier
}
