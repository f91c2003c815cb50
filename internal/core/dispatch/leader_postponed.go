package dispatch

import (
	"math/bits"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/wire"
)

// This file keeps what a postponed request has produced since its last checkpoint. A slow store needs the same input again, which a
// worker has prefetched, and an unreadable input needs another run of its stage. A leader cannot tell those apart, so it tries both.

// maxRetainedBytes bounds the sum of Request.postponedProgress over all requests.
const maxRetainedBytes = 32 << 20

func (l *Leader) handlePostponement(r *Request, report *wire.Item) {
	r.isPostponed = true
	r.postponedCount++
	// A report without timings omits the outputs too.
	if len(report.Timings) > 0 && report.Step > r.Step && int(report.Step) < len(r.Route) {
		l.retainProgress(r, report)
	}
}

// takeResumePoint returns the step, input, effects and timings of the next copy of r. That is its last checkpoint after
// the 1st, 2nd, 4th, 8th, ... postponement, so that any input is replaced in the end, and any download gets enough time.
func (l *Leader) takeResumePoint(r *Request) (step uint32, input []byte, effects []*wire.StageEffect, timings []uint32) {
	if progress := l.releaseProgress(r); progress != nil && bits.OnesCount32(r.postponedCount) > 1 {
		return progress.Step, progress.Input, progress.Effects, progress.Timings
	}
	return r.Step, r.Input, nil, r.Timings
}

// retainProgress replaces r.postponedProgress by a copy of report, which aliases a whole message, or by nil if that does not fit.
func (l *Leader) retainProgress(r *Request, report *wire.Item) {
	l.releaseProgress(r)
	if totalBytes := l.memory.retainedBytes + CountOutputBytes(report) + itemOverheadBytes; totalBytes <= maxRetainedBytes {
		r.postponedProgress, l.memory.retainedBytes = proto.CloneOf(report), totalBytes
	}
}

// releaseProgress clears r.postponedProgress, and returns its value, which may be nil.
func (l *Leader) releaseProgress(r *Request) *wire.Item {
	report := r.postponedProgress
	if report != nil {
		r.postponedProgress, l.memory.retainedBytes = nil, l.memory.retainedBytes-CountOutputBytes(report)-itemOverheadBytes
	}
	return report
}
