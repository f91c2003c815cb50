package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

const (
	// minRetryRate bounds the wait before a page's first retry.
	minRetryRate = 0.5
	// The admitted retries leave for their leader at either limit, or before a wait.
	maxPendingRetries, maxPendingRetryBytes = 128, 4 << 20
	// refusalPause is the time between two offers of a retry that admission refuses.
	refusalPause = 10 * time.Millisecond
	// diskPause follows a retry that did not fit on the disk. The members measure their disks again meanwhile.
	diskPause = 100 * time.Millisecond
	// maxPacingLag is how far the retries may catch up with their rate after a wait.
	maxPacingLag = 50 * time.Millisecond
)

// retryPage is one call of RetryFailures.
type retryPage struct {
	*failureScan
	request  *pb.RetryFailuresRequest
	response *pb.RetryFailuresResponse
	// startAt is the earliest time for the next retry.
	startAt time.Duration
	// handled is the position before the failure that is being retried.
	handled failureCursor
	// pending have been admitted by the gate of the cell of handled, and not sent to its leader. Each has its element of savepoints.
	pending      []*wire.AdmittedRetry
	savepoints   []pageSavepoint
	pendingBytes int64
	// availableCount is how many retries that leader has last said may start, or 0 before it has.
	availableCount int
}

// pageSavepoint is the state of a retryPage before one failure.
type pageSavepoint struct {
	cursor               failureCursor
	resultCount          int
	otherGenerationCount uint32
}

func (g *Gateway) retryFailures(ctx context.Context, authorization string, request *pb.RetryFailuresRequest) (*pb.RetryFailuresResponse, *pb.Error) {
	scan, cause := g.startFailureScan(ctx, authorization, request)
	if cause == nil {
		defer scan.reservation.Release()
		cause = checkRetryOptions(request, scan.stream.Stream)
	}
	if cause != nil {
		return nil, cause
	}
	scan.filter = proto.CloneOf(scan.filter)
	scan.filter.Generation = 0 // the others are counted
	if !request.DryRun {
		scan.callID = request.CallId
	}
	if request.Rate > 0 && !request.DryRun {
		scan.remainingCount = int(min(float64(scan.remainingCount), math.Ceil(request.Rate*failurePageTime.Seconds())))
	}
	page := &retryPage{failureScan: scan, request: request, response: &pb.RetryFailuresResponse{}, startAt: g.getTime()}
	ctx, cancel := context.WithTimeout(ctx, pb.MaxRetryPageTime)
	defer cancel()
	for !page.isPageComplete() {
		cause := page.retryNextFailures(ctx)
		if cause.GetCode() == pb.CodeStorageFull {
			page.response.Refusal = cause
			time.Sleep(diskPause)
			break
		}
		if cause != nil {
			return nil, cause
		}
	}
	page.response.NextPageToken = page.cursor.formatPageToken()
	return page.response, scan.checkKeepsFailures(request, len(page.response.Results)+int(page.response.OtherGenerationCount))
}

func checkRetryOptions(request *pb.RetryFailuresRequest, stream *pb.Stream) *pb.Error {
	switch {
	case request.Rate != 0 && (request.Rate < minRetryRate || math.IsNaN(request.Rate)):
		return newInvalidError("rate is %v; expected at least %v retries per second, or 0 for no limit", request.Rate, minRetryRate)
	case request.DeadlineUs != 0 && (request.DeadlineUs < stream.MinDeadlineUs || request.DeadlineUs > getMaxDeadline(stream).Microseconds()):
		return newInvalidError("the deadline is %d ms; expected %d to %d ms", request.DeadlineUs/1000, stream.MinDeadlineUs/1000, getMaxDeadline(stream).Milliseconds())
	}
	return nil
}

// retryNextFailures reads from one cell. If the page ends among those failures, it moves the cursor back.
func (p *retryPage) retryNextFailures(ctx context.Context) *pb.Error {
	p.handled, p.availableCount = *p.cursor, 0
	var failures []*wire.StoredFailure
	cause := p.repeatCall(ctx, func(ctx context.Context) (cause *pb.Error) {
		failures, cause = p.readFailures(ctx)
		return cause
	})
	if cause != nil {
		return cause
	}
	// Pacing or admission can take seconds, in which other calls should not wait for memory that this one does not use.
	if p.isPageComplete() {
		p.reservation.Resize(int64(pageCopyCount * (ledger.FailurePageBytes - p.remainingBytes)))
	}
	for _, stored := range failures {
		isHandled, cause := p.retryFailure(ctx, stored)
		if cause != nil {
			return cause
		}
		if !isHandled {
			p.cursor = new(p.handled)
			break
		}
		p.handled.position = ledger.GetFailurePosition(stored)
	}
	return p.startPending(ctx)
}

// retryFailure returns false if the page's time has ended first.
func (p *retryPage) retryFailure(ctx context.Context, stored *wire.StoredFailure) (isHandled bool, _ *pb.Error) {
	if stored.Failure.Generation != max(p.request.Filter.Generation, 1) {
		p.response.OtherGenerationCount++
		return true, nil
	}
	if stored.RetryId != nil { // an earlier attempt of this page has started it
		p.response.Results = append(p.response.Results, &pb.RetryResult{Failure: stored.Failure, RequestId: stored.RetryId})
		return true, nil
	}
	skipReason := findSkipReason(stored, p.gateway.catalogs.current.Load().chain, p.request.RepeatAtMostOnce)
	if skipReason != nil || p.request.DryRun {
		p.response.Results = append(p.response.Results, &pb.RetryResult{Failure: stored.Failure, SkipReason: skipReason})
		return true, nil
	}
	if p.gateway.getTime() >= p.endsAt && len(p.response.Results) > 0 {
		return false, nil
	}
	if p.request.Rate > 0 {
		p.startAt = max(p.startAt, p.gateway.getTime()-maxPacingLag) + time.Duration(float64(time.Second)/p.request.Rate)
		if cause := p.waitUntil(ctx, p.startAt); cause != nil {
			return false, cause
		}
	}
	return p.admitRetry(ctx, &wire.AdmittedRetry{Stored: stored, DeadlineUs: cmp.Or(p.request.DeadlineUs, stored.Failure.DeadlineUs)})
}

// findSkipReason returns nil if stored may be retried.
func findSkipReason(stored *wire.StoredFailure, chain *pb.Chain, repeatsAtMostOnce bool) *pb.Error {
	switch failure, routeError := stored.Failure, stored.CheckRemainingRoute(chain); {
	case stored.OmitsContent:
		return &pb.Error{Code: pb.CodeNotKept, Message: "its payload was not kept, because the kept failures had reached their share of the disk"}
	case failure.ResumeStage == "":
		return &pb.Error{Code: pb.CodeEffectCommitted, Message: "a stage's transactional effect has committed but its output is not kept, so a retry would repeat it"}
	case failure.Generation >= pb.MaxGeneration:
		return &pb.Error{Code: pb.CodeGenerationLimit, Message: fmt.Sprintf("the key has reached the limit of %d generations", pb.MaxGeneration)}
	case routeError != nil:
		return routeError
	case failure.AtMostOnceStarted && !repeatsAtMostOnce && ledger.IsRestoreError(failure.Error):
		return &pb.Error{Code: pb.CodeAtMostOnceStarted, Message: "the original cluster may have applied its effects after the backup; only repeat_at_most_once runs it"}
	case failure.AtMostOnceStarted && !repeatsAtMostOnce:
		return &pb.Error{Code: pb.CodeAtMostOnceStarted, Message: fmt.Sprintf(
			"an at_most_once stage has started and may have had its effect; only repeat_at_most_once resumes the request at stage %q", failure.ResumeStage)}
	}
	return nil
}

// admitRetry offers retry until it is admitted or the page's time has ended.
func (p *retryPage) admitRetry(ctx context.Context, retry *wire.AdmittedRetry) (isHandled bool, _ *pb.Error) {
	for {
		if len(p.pending) >= p.availableCount {
			if cause := p.callLeader(ctx); cause != nil {
				return false, cause
			}
		}
		refusal := p.offerRetry(retry)
		if refusal == nil {
			break
		}
		if refusal.Code == pb.CodeDeadlineInfeasible { // waiting would not help, and would delay the others
			p.response.Results = append(p.response.Results, &pb.RetryResult{Failure: retry.Stored.Failure, SkipReason: refusal})
			return true, nil
		}
		if p.gateway.getTime() >= p.endsAt {
			p.response.Refusal = refusal
			return false, nil
		}
		if cause := p.waitUntil(ctx, p.gateway.getTime()+refusalPause); cause != nil {
			return false, cause
		}
	}
	p.pending, p.pendingBytes = append(p.pending, retry), p.pendingBytes+retry.Stored.ContentBytes
	p.savepoints = append(p.savepoints, pageSavepoint{p.handled, len(p.response.Results), p.response.OtherGenerationCount})
	if len(p.pending) >= maxPendingRetries || p.pendingBytes >= maxPendingRetryBytes {
		return true, p.startPending(ctx)
	}
	return true, nil
}

// offerRetry returns nil if retry is admitted.
func (p *retryPage) offerRetry(retry *wire.AdmittedRetry) *pb.Error {
	if p.availableCount == 0 {
		return &pb.Error{Code: pb.CodeOverloaded, Message: "the stream's earlier retries have not finished, or have reached its max_rate"}
	}
	route := p.gateway.listRoutes()[p.handled.cell]
	refusal := route.admitRetry(p.stream, retry)
	if refusal.Code == "" {
		return nil
	}
	offer := &call{route: route, stream: p.stream, deadline: wire.FromMicroseconds(retry.DeadlineUs), gateRefusal: refusal}
	return &pb.Error{Code: refusal.Code, Message: offer.describeRefusal(refusal.Code)}
}

// admitRetry sets the admission kind of retry unless it returns a refusal.
func (r *route) admitRetry(stream *streamEntry, retry *wire.AdmittedRetry) (refusal admission.Refusal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leader == nil {
		return admission.Refusal{Code: pb.CodeUnavailable}
	}
	failure, deadline := retry.Stored.Failure, wire.FromMicroseconds(retry.DeadlineUs)
	retry.AdmissionKind, refusal = r.gate.Admit(r.gateway.getTime(), admission.Request{
		Stream: stream.index, SizeBytes: failure.SizeBytes, Type: failure.Type, PayloadBytes: int(retry.Stored.ContentBytes),
		Deadline: deadline, Remaining: deadline, IsSurplus: true,
	})
	return refusal
}

// waitUntil first starts the pending retries, whose admission holds only now.
func (p *retryPage) waitUntil(ctx context.Context, wakeAt time.Duration) *pb.Error {
	if p.gateway.getTime() >= wakeAt {
		return nil
	}
	if cause := p.startPending(ctx); cause != nil {
		return cause
	}
	select {
	case <-time.After(wakeAt - p.gateway.getTime()):
		return nil
	case <-ctx.Done():
		return &pb.Error{Code: pb.CodeUnavailable, Message: "the call has ended"}
	}
}

func (p *retryPage) startPending(ctx context.Context) *pb.Error {
	if len(p.pending) == 0 {
		return nil
	}
	return p.callLeader(ctx)
}

// callLeader starts the pending retries, if there are any, and updates availableCount. If one does
// not fit on the disk, it returns the page to the savepoint of that retry, and reports pb.CodeStorageFull.
func (p *retryPage) callLeader(ctx context.Context) *pb.Error {
	var started *wire.StartRetriesResponse
	request := &wire.StartRetriesRequest{Stream: p.stream.Name, Retries: p.pending, CallId: cmp.Or(p.callID, rand.Uint64(), 1)}
	cause := p.repeatCall(ctx, func(ctx context.Context) (cause *pb.Error) {
		if cause := p.checkAccess(); cause != nil {
			return cause
		}
		started, cause = callCell(ctx, p.gateway, p.handled.cell, func(ctx context.Context, cell wire.CellFailuresClient) (*wire.StartRetriesResponse, error) {
			return cell.StartRetries(ctx, request)
		})
		return cause
	})
	if handledCount := len(started.GetResults()); cause == nil && handledCount < len(p.pending) {
		savepoint := p.savepoints[handledCount]
		p.cursor, p.response.OtherGenerationCount = &savepoint.cursor, savepoint.otherGenerationCount
		p.response.Results = p.response.Results[:savepoint.resultCount]
		cause = &pb.Error{Code: pb.CodeStorageFull, Message: "the log nodes' disks have no room for the next retry"}
	}
	for index, result := range started.GetResults() {
		result.Failure = p.pending[index].Stored.Failure
		p.response.Results = append(p.response.Results, result)
	}
	p.pending, p.savepoints, p.pendingBytes, p.availableCount = nil, nil, 0, int(started.GetAvailableCount())
	return cause
}

// repeatCall outlasts a failover if the page has retries to report, since a repetition without a call ID would not list them again.
func (p *retryPage) repeatCall(ctx context.Context, call func(context.Context) *pb.Error) *pb.Error {
	for {
		cause := call(ctx)
		if cause.GetCode() != pb.CodeUnavailable || len(p.pending)+len(p.response.Results) == 0 {
			return cause
		}
		select {
		case <-time.After(refusalPause):
		case <-ctx.Done():
			return cause
		}
	}
}
