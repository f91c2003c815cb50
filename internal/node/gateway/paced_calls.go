package gateway

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/sys/bytebudget"
)

// A bulk call can exceed the credit that one grant has for background requests, although the cell could store it within
// a few more. The excess therefore waits for them, for up to the commit timeout, and is not open meanwhile.

// maxPacedBytes is the limit of a single stream, which holds one bulk call of any size. More is refused at once.
const maxPacedBytes = pb.MaxBulkBytes + pb.MaxBulkCount*admission.BackgroundOverheadBytes

type pacedCall struct {
	call      *call
	sizeBytes int64
}

// paceCallLocked returns false, and does nothing, if the refusal of c stands. A call for a moved key must start in its caller's goroutine.
func (r *route) paceCallLocked(c *call, now time.Duration) (isPaced bool) {
	if now >= c.pacingEndsAt || c.gateRefusal.Cause != admission.CauseIngestion || c.previousOwner != nil {
		return false
	}
	s := r.getStreamCallsLocked(c.stream)
	if !r.pacedBytes.isWithinShare(s.pacedBytes) {
		return false
	}
	sizeBytes := int64(countContentBytes(c.request) + admission.BackgroundOverheadBytes)
	r.pacedBytes.add(&s.pacedBytes, sizeBytes)
	r.pacedCalls, c.gateRefusal = append(r.pacedCalls, pacedCall{c, sizeBytes}), admission.Refusal{}
	return true
}

// startPacedCallsLocked starts the first calls that have timed out, and those that fit the share
// of creditBytes that a single stream would get. The rest of the credit is for new calls.
func (r *route) startPacedCallsLocked(creditBytes int64, now time.Duration) {
	var usedBytes int64
	for range len(r.pacedCalls) { // a call can return to the queue
		paced := r.pacedCalls[0]
		c := paced.call
		if !c.isFinished && now < c.pacingEndsAt && !bytebudget.IsWithinShare(usedBytes, creditBytes-usedBytes) {
			return
		}
		r.pacedCalls[0], r.pacedCalls = pacedCall{}, r.pacedCalls[1:]
		r.pacedBytes.add(&r.getStreamCallsLocked(c.stream).pacedBytes, -paced.sizeBytes)
		if !c.isFinished {
			usedBytes += paced.sizeBytes
			r.enterCallLocked(c, now, nil)
		}
	}
}
