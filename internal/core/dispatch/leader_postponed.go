package dispatch

import (
	"bytes"
	"math/bits"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// This file keeps what a postponed request has produced since its last checkpoint. A slow store needs the same input again, which a
// worker has prefetched, and an unreadable input needs another run of its stage. A leader cannot tell those apart, so it tries both.

// maxRetainedBytes bounds the sum of Request.postponedProgress and Request.deferredCheckpoint over all requests.
const maxRetainedBytes = 32 << 20

func (l *Leader) handlePostponement(r *Request, report *wire.Item) {
	r.isPostponed = true
	r.postponedCount++
	// A report without timings omits the outputs too.
	if len(report.Timings) > 0 && report.Step > r.Step && int(report.Step) < len(r.Route) {
		l.retainReport(&r.postponedProgress, report)
	}
}

// takeResumePoint returns the step, input, effects and timings of the next copy of r. That is its last checkpoint after
// the 1st, 2nd, 4th, 8th, ... postponement, so that any input is replaced in the end, and any download gets enough time.
func (l *Leader) takeResumePoint(r *Request) (step uint32, input []byte, effects []*wire.StageEffect, timings []uint32) {
	if progress := l.releaseReport(&r.postponedProgress); progress != nil && bits.OnesCount32(r.postponedCount) > 1 {
		return progress.Step, progress.Input, progress.Effects, progress.Timings
	}
	return r.Step, r.Input, nil, r.Timings
}

// deferCheckpoint keeps the first checkpoint of a postponed request out of the log if its input is an object,
// which could then never be replaced, and if the request has the time to come that far again.
func (l *Leader) deferCheckpoint(now time.Duration, r *Request, report *wire.Item) (isDeferred bool) {
	if r.postponedProgress == nil || r.deferredCheckpoint != nil || r.Deadline-now < r.totalTime/2 {
		return false
	}
	if _, object := wire.DecodeOutput(report.Input); object == nil || !bytes.Equal(report.Input, r.postponedProgress.Input) {
		return false
	}
	l.releaseReport(&r.postponedProgress)
	return l.retainReport(&r.deferredCheckpoint, report)
}

// isBehindDeferredCheckpoint reports whether the copy of report was postponed, or has expired, at an earlier step.
func (r *Request) isBehindDeferredCheckpoint(report *wire.Item) bool {
	return report.Step < r.deferredCheckpoint.GetStep() &&
		(report.Kind == wire.ItemKind_ITEM_KIND_POSTPONEMENT || report.Failure.GetCode() == pb.CodeDeadlineExceeded)
}

// logDeferredCheckpoint keeps the effects of that checkpoint, if r has one, from being lost to fail_late.
func (l *Leader) logDeferredCheckpoint(r *Request) (isLogged bool) {
	return r.deferredCheckpoint != nil && l.logCheckpoint(r, r.deferredCheckpoint)
}

// retainReport replaces *field by a copy of report, which aliases a whole message, or by nil if that does not fit.
func (l *Leader) retainReport(field **wire.Item, report *wire.Item) (fits bool) {
	l.releaseReport(field)
	sizeBytes := CountOutputBytes(report) + itemOverheadBytes
	if l.memory.retainedBytes+sizeBytes > maxRetainedBytes {
		return false
	}
	*field, l.memory.retainedBytes = proto.CloneOf(report), l.memory.retainedBytes+sizeBytes
	return true
}

// releaseReport clears *field, and returns its value, which may be nil.
func (l *Leader) releaseReport(field **wire.Item) *wire.Item {
	report := *field
	if report != nil {
		*field, l.memory.retainedBytes = nil, l.memory.retainedBytes-CountOutputBytes(report)-itemOverheadBytes
	}
	return report
}

func (l *Leader) releaseReports(r *Request) {
	l.releaseReport(&r.postponedProgress)
	l.releaseReport(&r.deferredCheckpoint)
}
