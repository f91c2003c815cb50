package cell

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// A retry is accepted by the rule for any key: the leader's index must lack the key, and a store that
// holds all that the index has dropped must name the failure as its newest generation. The term's
// entries commit in order or not at all, so the log has at most one successor of each failure.

// retryCandidate is a retry on its way to the event loop.
type retryCandidate struct {
	*wire.AdmittedRetry
	callID  uint64
	content ledger.FailureContent
	// Either request or skipReason is set once the store has been read.
	request    *request
	skipReason *pb.Error
	// retryID is set if this call has started the retry, in this attempt or an earlier one. It overrides skipReason.
	retryID *pb.RequestID
}

// StartRetries answers only after a commit, also for a retry that another call has proposed. Its results end before the first retry that does not fit on the disk.
func (s *failuresService) StartRetries(ctx context.Context, request *wire.StartRetriesRequest) (*wire.StartRetriesResponse, error) {
	l := s.node.leader.Load()
	if l == nil {
		return nil, status.Error(codes.Unavailable, errNotLeader.Error())
	}
	candidates := make([]retryCandidate, len(request.Retries))
	for index, retry := range request.Retries {
		content, err := s.node.ledger.ReadFailureContent(retry.Stored)
		if err != nil {
			s.node.stop(err)
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		candidates[index] = retryCandidate{AdmittedRetry: retry, callID: request.CallId, content: content}
	}
	if len(candidates) > 0 {
		handledCount, err := l.commitRetries(ctx, candidates)
		if err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		candidates = candidates[:handledCount]
	}
	response := &wire.StartRetriesResponse{}
	for _, candidate := range candidates {
		result := &pb.RetryResult{RequestId: candidate.retryID}
		if candidate.retryID == nil {
			result.SkipReason = candidate.skipReason
		}
		response.Results = append(response.Results, result)
	}
	return callLeader(ctx, s.node, func(l *leader, finish func(*wire.StartRetriesResponse, error)) {
		stream := l.streamIndexes[request.Stream]
		response.AvailableCount = uint32(min(l.getRetryWindow(stream).countAvailable(l.now), l.core.CountAllowedRetries(l.now, stream)))
		finish(response, nil)
	})
}

// commitRetries returns the length of the prefix of candidates that it has started or skipped.
func (l *leader) commitRetries(ctx context.Context, candidates []retryCandidate) (handledCount int, _ error) {
	const mustRepeat = -1
	select {
	case <-l.storeIsCurrent:
	case <-l.ctx.Done():
		return 0, errNotLeader
	}
	for {
		storedIndex := l.node.ledger.StoredIndex()
		if err := l.prepareRetries(candidates); err != nil {
			return 0, err
		}
		handledCount, err := call(ctx, l, func(finish func(int, error)) {
			if storedIndex < l.index.floor || slices.ContainsFunc(candidates, l.isFailureIndexed) {
				finish(mustRepeat, nil)
				return
			}
			count := 0
			for count < len(candidates) && l.acceptRetry(&candidates[count]) {
				count++
			}
			l.awaitRecords(func() { finish(count, nil) })
		})
		if handledCount != mustRepeat || err != nil {
			return handledCount, err
		}
		if l.sleep(evictionDelay/2) != nil {
			return 0, errNotLeader
		}
	}
}

// isFailureIndexed holds for about evictionDelay after the failure, during which the index has no room for another generation.
func (l *leader) isFailureIndexed(candidate retryCandidate) bool {
	return candidate.request != nil && l.index.find(candidate.request.digest) != nil && !l.hasRetry(candidate.Stored)
}

// prepareRetries compares each candidate with the store. It runs beside the event loop.
func (l *leader) prepareRetries(candidates []retryCandidate) error {
	names := make([]*pb.Request, len(candidates))
	for index, candidate := range candidates {
		names[index] = &pb.Request{Stream: candidate.Stored.Failure.Stream, Key: candidate.Stored.Failure.Key}
	}
	records, err := l.node.ledger.Lookup(names)
	if err != nil {
		return err
	}
	for index, record := range records {
		candidate := &candidates[index]
		candidate.request, candidate.skipReason, candidate.retryID = nil, nil, nil
		switch {
		case record != nil && !record.RefersTo(candidate.Stored):
			candidate.skipReason, candidate.retryID = newAlreadyRetriedError(), record.FindRetryID(candidate.callID)
		case record == nil || candidate.content.Accept == nil:
			candidate.skipReason = newExpiredFailureError()
		default:
			candidate.request = l.buildRetry(candidate, record)
		}
	}
	return nil
}

func newExpiredFailureError() *pb.Error {
	return &pb.Error{Code: pb.CodeNotFound, Message: "its keep_failed period has ended"}
}

func newAlreadyRetriedError() *pb.Error {
	return &pb.Error{Code: pb.CodeAlreadyRetried, Message: "another call has retried it"}
}

// buildRetry returns the generation after failed. Its deadline begins now.
func (l *leader) buildRetry(candidate *retryCandidate, failed *ledger.Record) *request {
	table, point := l.publishedTable.Load(), candidate.content.ResumePoint
	stageIDs, origin := ledger.GetRoute(candidate.content.Accept, table.Chain), failed.BuildOrigin(candidate.callID)
	origin.ResumeStep, origin.AtMostOnceStarted = point.Step, candidate.Stored.Failure.AtMostOnceStarted

	var capability [8]byte
	_, _ = rand.Read(capability[:]) // it never fails
	dueAt := l.getTime() + wire.FromMicroseconds(candidate.DeadlineUs)
	dueClockUS := (dueAt + l.clockOffset).Microseconds()
	accept := &wire.Accept{
		Id:      &pb.RequestID{Cell: uint32(l.node.identity.Cell), Term: l.term, Sequence: l.lastSequence.Add(1)},
		Request: candidate.content.Accept.Request, StreamOptions: candidate.content.Accept.StreamOptions, Route: stageIDs, Origin: origin,
		Splits:     table.ListSplits(stageIDs, candidate.content.Accept.Splits),
		DeadlineUs: candidate.DeadlineUs, DueClockUs: dueClockUS, MinDueClockUs: dueClockUS,
		Capability: binary.LittleEndian.Uint64(capability[:]), AdmissionKind: candidate.AdmissionKind,
	}
	if accept.AdmissionKind == wire.AdmissionKind_ADMISSION_KIND_BACKGROUND {
		accept.DueBound = l.node.readClocks().buildDueBound(dueAt)
	}
	r := newRequest(accept, wire.EncodeAccept(accept), stageIDs)
	r.dueAt, r.LoggedState = dueAt, dispatch.LoggedState{Step: point.Step, Input: point.EncodeInput(), PartCounts: dispatch.ReadPartCounts(point)}
	if point.PartCounts == nil && len(point.PartList) == 0 { // an earlier release kept the counts only in the outcome
		r.PartCounts = dispatch.ReadPartCounts(&wire.Checkpoint{PartCounts: failed.Outcome.GetPartCounts()})
	}
	return r
}

// acceptRetry returns false if the disk has no room for candidate.
func (l *leader) acceptRetry(candidate *retryCandidate) (isHandled bool) {
	switch r, routeError := candidate.request, candidate.Stored.CheckRemainingRoute(l.chain); {
	case r == nil:
	case l.index.find(r.digest) != nil:
		candidate.skipReason, candidate.retryID = newAlreadyRetriedError(), l.findRetryID(l.index.find(r.digest), candidate.callID)
	case l.now+l.clockOffset >= wire.FromMicroseconds(candidate.Stored.ExpiryClockUs): // a sweep may be removing its objects
		candidate.skipReason = newExpiredFailureError()
	case routeError != nil: // the gateway may have checked an earlier chain
		candidate.skipReason = routeError
	case !l.core.ClaimAcceptSpace(&r.Request):
		return false
	default:
		if l.node.identity.getFence(l.chain).Excludes(r.digest) {
			l.reopenMovedKeys()
		}
		r.assignStream(l.streamIndexes[candidate.Stored.Failure.Stream], r.dueAt, 0)
		l.getRetryWindow(r.Stream).unfinishedCount++
		l.index.insert(r)
		l.core.AcceptRetry(l.now, &r.Request)
		candidate.retryID = &r.id
	}
	return true
}

// findRetryID returns the ID of the generation that the call callID has started for the key of newest, or nil.
func (l *leader) findRetryID(newest *request, callID uint64) *pb.RequestID {
	accept, err := new(wire.AcceptDecoder).Decode(newest.Accept)
	if err != nil {
		l.node.stop(fmt.Errorf("decode the accept of request %s: %w", newest.id.Format(), err))
		return nil
	}
	return ledger.FindRetryID(accept, callID)
}

// reopenMovedKeys precedes the retry of a key that an added cell has taken. The retry stays in
// this cell, which gateways must therefore ask for longer than trackMovedKeys may have logged.
func (l *leader) reopenMovedKeys() {
	expiredCellCount := l.movedKeys.Load().GetExpiredCellCount()
	reopened := &wire.MovedKeys{FinishedCellCount: expiredCellCount, ExpiredCellCount: expiredCellCount}
	l.proposals.open(l.now, 0).entry.MovedKeys = reopened
	l.movedKeys.Store(reopened)
}
