package importer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// uploadPermit is what a document holds of Runner.uploads and Runner.repeatedUploads. A refusal leaves a copy in the object store, and
// the uploads that share a link can use up each other's timeouts and deadlines. So a document keeps its slots from further ones until it has
// repeated its upload alone. After a failure of all, each accept therefore adds one concurrent upload.
type uploadPermit struct {
	slotCount   int64
	isRepeating bool
	// wasSlow is set if the last attempt took slowUploadTime.
	wasSlow bool
}

// slowUploadTime is below the 10 s after which a gateway can refuse an upload as unavailable for its low rate.
const slowUploadTime = 9 * time.Second

func (r *Runner) releaseUpload(permit *uploadPermit) {
	if r.uploads.Release(permit.slotCount); permit.isRepeating {
		r.repeatedUploads.Release(1)
	}
	*permit = uploadPermit{}
}

// transferWindow admits one upload at first, and one more for each that has been accepted, since the speed of the link is unknown.
type transferWindow struct {
	*semaphore.Weighted
	// turn makes each upload compute its weight only when it is the next one.
	turn          *semaphore.Weighted
	acceptedCount atomic.Int64
	// failureCount counts the exclusive uploads that have failed since the last accept.
	failureCount atomic.Int64
}

func newTransferWindow() *transferWindow {
	return &transferWindow{Weighted: semaphore.NewWeighted(uploadSlotCount), turn: semaphore.NewWeighted(1)}
}

// acquire returns the weight to release.
func (w *transferWindow) acquire(ctx context.Context, isExclusive bool) (weight int64, _ error) {
	if err := w.turn.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer w.turn.Release(1)
	if weight = uploadSlotCount; !isExclusive {
		weight = max(weight/(1+w.acceptedCount.Load()), 1)
	}
	return weight, w.Acquire(ctx, weight)
}
