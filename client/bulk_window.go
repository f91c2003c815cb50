package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	pb "example.com/vireo/api/vireov1"
)

// maxChargedBytes lets a window hold three uploads of any size.
const maxChargedBytes = maxSlowQueuedBytes / 3

// bulkWindow limits the bytes of the first attempts that a SubmitMany has in flight. Its calls share one ResendTimeout.
type bulkWindow struct {
	client *Client
	bytes  *semaphore.Weighted
	// resentBytes limits the later attempts of uploads, since a gateway requires a minimum rate of each.
	resentBytes *semaphore.Weighted
	// running ends the calls that wait for the window or have had a failed attempt.
	running context.Context
	stop    context.CancelCauseFunc
	// progressAt is the time of the last answer other than StatusUnknown or the last progress of a long transfer, or else that of the window's creation.
	progressAt atomic.Pointer[time.Time]
}

func newBulkWindow(ctx context.Context, client *Client) *bulkWindow {
	w := &bulkWindow{client: client, bytes: semaphore.NewWeighted(maxSlowQueuedBytes), resentBytes: semaphore.NewWeighted(maxSlowQueuedBytes)}
	w.running, w.stop = context.WithCancelCause(ctx)
	w.progressAt.Store(new(time.Now()))
	return w
}

// submitCall returns once the handler of call has its answer.
func (w *bulkWindow) submitCall(ctx context.Context, call *call) {
	sizeBytes := int64(call.getSizeBytes())
	if reader := call.request.PayloadReader; reader != nil {
		sizeBytes += reader.Size()
	}
	sizeBytes = min(sizeBytes, maxChargedBytes)
	if w.bytes.Acquire(w.running, sizeBytes) != nil {
		call.finishUnresolved(StatusRefused, &Error{pb.CodeUnavailable, context.Cause(w.running).Error()})
		return
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	leaveWindow := sync.OnceFunc(func() {
		w.bytes.Release(sizeBytes)
		context.AfterFunc(w.running, func() { cancel(context.Cause(w.running)) })
	})
	defer leaveWindow()
	call.window, call.leaveWindow = w, leaveWindow
	handler := call.handler
	answer, err := w.client.waitForAnswer(ctx, call)
	if err != nil && answer.Error == nil {
		answer.Error = &Error{pb.CodeUnavailable, context.Cause(ctx).Error()}
	}
	if answer.Status != StatusUnknown {
		w.progressAt.Store(new(time.Now()))
	} else if answer.Error.Code != pb.CodeResendExpired && time.Since(*w.progressAt.Load()) > w.client.resends.timeout {
		w.stop(answer.Error)
	}
	handler.HandleAnswer(answer)
}

// waitForUpload precedes each upload of call after a failed attempt. It returns false if ctx has ended or call is abandoned.
func (w *bulkWindow) waitForUpload(ctx context.Context, call *call) (release func(), isReady bool) {
	sizeBytes, queuedAt := min(call.upload.sizeBytes, maxChargedBytes), time.Now()
	err := w.resentBytes.Acquire(ctx, sizeBytes)
	// The wait counts toward the ResendTimeout only from the last progress of another call.
	call.firstFailureAt = call.firstFailureAt.Add(max(0, w.progressAt.Load().Sub(queuedAt)))
	if err != nil {
		return nil, false
	}
	if call.isAbandoned.Load() {
		w.resentBytes.Release(sizeBytes)
		return nil, false
	}
	return func() { w.resentBytes.Release(sizeBytes) }, true
}
