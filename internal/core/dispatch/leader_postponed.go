package dispatch

import (
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// This file keeps what one copy of a request has produced since the last checkpoint, if that copy was postponed or its output
// was dropped. The input lets a later copy resume there. The effects and timings let fail_late commit the stages that have run.
// They are replaced or committed as a whole, and released by a checkpoint, so they never mix with those of another execution.

const (
	// The progress of all requests may have maxResumableBytes with inputs, and maxRetainedBytes in total.
	maxResumableBytes, maxRetainedBytes = 32 << 20, 64 << 20
	// Each postponement doubles lossDelay, up to 10 s, so that an outage does not keep the workers busy.
	maxPostponedCount = 8
	// Neither that delay, nor with fail_late a second run of the earlier stages, takes over 1/postponementDivisor of the time left.
	postponementDivisor = 4
)

// retainedProgress has the step, effects and timings of item. It has the input too if isResumable.
type retainedProgress struct {
	item        *wire.Item
	isResumable bool
}

func (l *Leader) handlePostponement(now time.Duration, r *Request, report *wire.Item) {
	switch {
	case report.SizeBytes == 0:
		r.isPostponed, r.postponement = true, &postponement{step: report.Step, postponedAt: now, needsStore: report.Retry.GetWasPostponed()}
		r.postponedCount++
		l.excludeFromWindow(r)
	case int(report.Step) < len(r.Route):
		r.dropOutput(report.Step, int(report.SizeBytes))
	}
	l.retainProgress(r, report)
}

// buildPostponedRetry returns the Retry of a copy of r, which has been postponed in this term.
func (r *Request) buildPostponedRetry() *wire.Retry {
	retry := &wire.Retry{Step: r.Retry.GetStep(), LostAttempts: r.Retry.GetLostAttempts(), FailedAttempts: r.Retry.GetFailedAttempts(), WasPostponed: true}
	if !r.postponement.needsStore {
		retry.DeclinedStep = r.postponement.step + 1
	}
	return retry
}

func (r *Request) computePostponementDelay(now time.Duration) time.Duration {
	delay := lossDelay << min(r.postponedCount, maxPostponedCount)
	if now < r.Deadline {
		return min(delay, max((r.Deadline-now)/postponementDivisor, lossDelay))
	}
	return delay
}

// findResumePoint returns the step, input, effects and timings of the next copy of r.
func (l *Leader) findResumePoint(now time.Duration, r *Request) (step uint32, input []byte, effects []*wire.StageEffect, timings []uint32) {
	if r.progress == nil || !r.progress.isResumable || l.shouldReplaceInput(now, r) {
		return r.Step, r.Input, nil, r.Timings
	}
	item := r.progress.item
	return item.Step, item.Input, slices.Clip(item.Effects), slices.Clip(item.Timings)
}

// shouldReplaceInput reports whether r, which is resumable, returns to its checkpoint. A slow store needs the same input again, which a worker
// has prefetched, and an unreadable input needs another run of its stage. A leader cannot tell those apart, so it replaces the input
// after the 1st, 2nd, 4th, 8th, ... postponement.
func (l *Leader) shouldReplaceInput(now time.Duration, r *Request) bool {
	item := r.progress.item
	_, object := wire.DecodeOutput(item.Input)
	rerunTime := wire.FromMicroseconds(wire.SumStageMicroseconds(item.Timings) - wire.SumStageMicroseconds(r.Timings))
	hasTime := !l.table.Chain.Streams[r.Stream].FailLate || rerunTime <= (r.Deadline-now)/postponementDivisor
	return object != nil && bits.OnesCount32(r.postponedCount) == 1 && hasTime
}

// retainProgress takes a current report that is not logged. It copies that, since it aliases a whole
// message, unless it does not fit or r.progress is at a later step.
func (l *Leader) retainProgress(r *Request, report *wire.Item) {
	item := &wire.Item{Step: report.Step, Effects: report.Effects, Timings: report.Timings, ResumePoint: report.ResumePoint}
	if report.Kind == wire.ItemKind_ITEM_KIND_COMPLETION || int(report.Step) == len(r.Route) {
		removeLastStage(item, r.Route)
	}
	if len(item.Timings) == 0 || item.Step <= r.Step || int(item.Step) >= len(r.Route) || item.Step < r.getProgressStep() {
		return
	}
	totalBytes := l.memory.retainedBytes - r.progress.countBytes() + CountOutputBytes(item) + itemOverheadBytes
	isResumable := report.Kind == wire.ItemKind_ITEM_KIND_POSTPONEMENT && report.SizeBytes == 0 && totalBytes+len(report.Input) <= maxResumableBytes
	if isResumable {
		item.Input = report.Input
	} else if !l.table.Chain.Streams[r.Stream].FailLate || totalBytes > maxRetainedBytes {
		return
	}
	l.setProgress(r, &retainedProgress{item: proto.CloneOf(item), isResumable: isResumable})
}

// removeLastStage moves a completion back to the last stage that it entered. That one is not completed without its result.
func removeLastStage(item *wire.Item, route []uint32) {
	for step, id := range slices.Backward(route) {
		if wire.HasTiming(item.Timings, id) {
			item.Step = uint32(step)
			item.Effects = slices.DeleteFunc(slices.Clone(item.Effects), func(effect *wire.StageEffect) bool { return effect.Stage == id })
			return
		}
	}
}

// setProgress accepts nil.
func (l *Leader) setProgress(r *Request, progress *retainedProgress) {
	l.memory.retainedBytes += progress.countBytes() - r.progress.countBytes()
	r.progress = progress
}

func (p *retainedProgress) countBytes() int {
	if p == nil {
		return 0
	}
	return CountOutputBytes(p.item) + itemOverheadBytes
}

// getProgressStep returns 0 without progress.
func (r *Request) getProgressStep() uint32 {
	if r.progress == nil {
		return 0
	}
	return r.progress.item.Step
}

// failLate ends r, which has no intent, with its progress if the disk has room for that, and otherwise at its checkpoint.
func (l *Leader) failLate(r *Request) {
	const format = "stage %q: " + failLateCause + "; any result of this stage or a later one is discarded"
	if r.progress != nil {
		outcome := l.buildFailure(r, r.progress.item, pb.CodeDeadlineExceeded, format)
		outcome.ResumePoint = r.progress.item.ResumePoint
		if r.progress.isResumable && l.table.Chain.Streams[r.Stream].KeepFailedUs > 0 {
			outcome.ResumePoint = wire.NewResumePoint(outcome.Step, r.progress.item.Input)
		}
		if l.claimDiskSpace(r, outcome) {
			l.complete(r, outcome)
			return
		}
	}
	l.failAtCheckpoint(r, pb.CodeDeadlineExceeded, format)
}
