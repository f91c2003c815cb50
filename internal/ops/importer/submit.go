package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

const (
	maxOpenFiles   = 16
	maxInlineBytes = 8 << 20
	// An upload takes a slot for each uploadSlotBytes, and at most maxSlotsPerUpload. Small ones mostly wait for the store's syncs.
	uploadSlotCount, maxSlotsPerUpload, uploadSlotBytes = 32, 8, 2 << 20
	// minDeadline is the default min_deadline of a background stream. A document gets it once Settings.FinishBy is closer.
	minDeadline = time.Minute
	// The due times cover 1/dueSpreadDivisor of the time up to Settings.FinishBy.
	dueSpreadDivisor = 100
	// maxInfeasibleCount allows for the refusals that a queue causes. A later one is taken to be about the document.
	maxInfeasibleCount = 6
	codeUnreadable     = "unreadable"
)

var (
	errContentChanged = errors.New("the document has changed since an attempt whose answer is missing")
	errMovedDuringRun = errors.New("the file has arrived during this run, and an earlier import has sent it; repeat the command to take over its state")
)

// submitDocuments calls onAccept for each document that is accepted without an outcome.
func (r *Runner) submitDocuments(ctx context.Context, indexes []int32, onAccept func(index int)) {
	r.openFiles, r.inlineBytes, r.uploads = semaphore.NewWeighted(maxOpenFiles), semaphore.NewWeighted(maxInlineBytes), semaphore.NewWeighted(uploadSlotCount)
	r.startedAt, r.repeatedUploads, r.transfers = time.Now(), semaphore.NewWeighted(1), newTransferWindow()
	r.waitForFilesToSettle(ctx, indexes)
	consumeQueue(ctx, maxOpenCalls, newClosedQueue(indexes), func(index int) {
		if r.submitDocument(ctx, index); r.Store.getRecord(index).State == StateAccepted {
			onAccept(index)
		}
	})
}

// waitForFilesToSettle sets listedStamps. A modification time cannot show that a file is old, since a file server has its own clock.
func (r *Runner) waitForFilesToSettle(ctx context.Context, indexes []int32) {
	r.listedStamps = make([]uint64, len(r.Store.documents))
	var hasFile atomic.Bool
	consumeQueue(ctx, maxOpenFiles, newClosedQueue(indexes), func(index int) {
		settings, document := r.Store.Settings, r.Store.documents[index]
		if document.Path == "" {
			return
		}
		if file, err := openSourceFile(settings.resolvePath(document.Path)); err == nil {
			r.listedStamps[index] = computeStamp(new(settings.newSubmission(document)), file)
			hasFile.Store(true)
			_ = file.Close()
		}
	})
	if hasFile.Load() {
		sleep(ctx, settleTime)
	}
}

// submitDocument returns once the document is accepted or has an error, or ctx has ended.
func (r *Runner) submitDocument(ctx context.Context, index int) {
	var permit uploadPermit
	defer r.releaseUpload(&permit)
	for failureCount, infeasibleCount := 0, 0; ctx.Err() == nil; failureCount++ {
		answer, err := r.sendAttempt(ctx, index, &permit)
		code := getCode(answer)
		switch code {
		case pb.CodeDeadlineInfeasible:
			infeasibleCount++
		case pb.CodeOverloaded:
			infeasibleCount = 0
		}
		switch {
		case err != nil && ctx.Err() != nil:
		case err != nil:
			r.rejectDocument(index, codeUnreadable, err.Error())
			if r.isLookupOnly && r.mayHaveUnfinishedRequest(ctx, index) {
				r.unidentifiedCount.Add(1)
			}
		case r.recordOutcome(index, answer), isFatal(code):
		case answer.Status == client.StatusAccepted:
			r.Store.setState(index, StateAccepted)
		case code == pb.CodeConflict && r.Store.getRecord(index).State == StatePending:
			r.Store.setFailure(index, StateConflict, code,
				"the cluster has other content under the key; repeat the command once that has passed the stream's retention")
		case answer.Status == client.StatusError, infeasibleCount >= maxInfeasibleCount,
			code == pb.CodeConflict, code == pb.CodeResendExpired, code == pb.CodeInvalidRequest, code == pb.CodePayloadTooLarge:
			r.rejectDocument(index, code, answer.Error.Message)
		case answer.Status == client.StatusRefused && code == pb.CodeUnavailable && !permit.wasSlow: // neither a full stream nor a shared link causes that
			r.releaseUpload(&permit)
			r.waitAfter(ctx, answer.Error, failureCount)
			continue
		case permit.isRepeating: // the cause may be the document or its cell, so the others go first
			r.waitAfter(ctx, answer.Error, int(r.transfers.failureCount.Add(1)))
			r.releaseUpload(&permit)
			continue
		default:
			r.waitAfter(ctx, answer.Error, failureCount)
			permit.isRepeating = permit.slotCount > 0 && r.repeatedUploads.Acquire(ctx, 1) == nil
			continue
		}
		return
	}
}

func (r *Runner) mayHaveUnfinishedRequest(ctx context.Context, index int) bool {
	answer := r.waitForStatus(ctx, index)
	return answer.Status != client.StatusSucceeded && answer.Status != client.StatusFailed && getCode(answer) != pb.CodeNotFound
}

// rejectDocument keeps any doubt about an earlier attempt.
func (r *Runner) rejectDocument(index int, code, message string) {
	switch r.Store.getRecord(index).State {
	case StatePending:
		r.Store.setFailure(index, StateRejected, code, message)
	case StateSent:
		r.Store.setFailure(index, StateUnknown, code, message)
	default: // the first cause of StateUnknown stays
	}
}

// sendAttempt returns an error if it has sent nothing.
func (r *Runner) sendAttempt(ctx context.Context, index int, permit *uploadPermit) (client.Answer, error) {
	request, previous := r.Store.Settings.newSubmission(r.Store.documents[index]), r.Store.getRecord(index)
	present, release, err := r.loadPayload(ctx, index, &request, permit)
	if errors.Is(err, errFileChanged) {
		r.releaseUpload(permit)
		sleep(ctx, settleTime) // without a descriptor, since a chmod may have changed the stamps of all files
		present, release, err = r.loadPayload(ctx, index, &request, permit)
	}
	if err != nil {
		return client.Answer{}, err
	}
	defer release()
	if permit.slotCount > 0 {
		weight, err := r.transfers.acquire(ctx, permit.isRepeating)
		if err != nil {
			return client.Answer{}, err
		}
		defer r.transfers.Release(weight)
	}
	request.Resend = previous.State != StatePending
	switch {
	case previous.hasFingerprint() && previous.Fingerprint.Digest != present.Digest, !previous.hasFingerprint() && previous.IsChanged:
		return client.Answer{}, errContentChanged
	case !request.Resend && slices.Contains(r.Store.awaitedDigests[index], present.Digest):
		return client.Answer{}, errMovedDuringRun
	case r.isLookupOnly: // that is the meaning of a resend without StartedAt
	case request.Resend:
		request.StartedAt = previous.getFirstSentTime()
	default:
		request.StartedAt = time.Now()
		r.Store.editRecord(index, func(stored *record) {
			stored.State, stored.FirstSentUs, stored.Fingerprint = StateSent, request.StartedAt.UnixMicro(), present
		})
		if err := r.Store.Save(); err != nil {
			r.stop(err)
			return client.Answer{}, err
		}
	}
	if finishBy := r.Store.Settings.FinishBy; !finishBy.IsZero() {
		request.Deadline = max(finishBy.Sub(cmp.Or(request.StartedAt, time.Now()))-r.computeDueAdvance(index), minDeadline)
	}
	// An attempt that a pause abandoned would be in doubt, and unknown for good after half of the retention.
	sentAt := time.Now()
	answer, _ := r.Cluster.Submit(context.WithoutCancel(ctx), request)
	permit.wasSlow = time.Since(sentAt) >= slowUploadTime
	if permit.slotCount > 0 && answer.RequestID != nil {
		r.transfers.acceptedCount.Add(1)
		r.transfers.failureCount.Store(0)
	}
	if !request.Resend && (answer.Status == client.StatusRefused || answer.Status == client.StatusError) {
		r.Store.setState(index, StatePending)
	}
	return answer, nil
}

// computeDueAdvance returns how long before Settings.FinishBy the document at index is due. A backlog runs by due time,
// and the reads of the outcomes expect the order of the documents.
func (r *Runner) computeDueAdvance(index int) time.Duration {
	count := time.Duration(len(r.Store.documents))
	return max(r.Store.Settings.FinishBy.Sub(r.startedAt), 0) / dueSpreadDivisor / count * (count - 1 - time.Duration(index))
}

// newSubmission returns the request of document without its payload.
func (s Settings) newSubmission(document Document) client.Request {
	request := client.Request{Stream: s.Stream, Key: document.Key, NoDownload: true}
	request.Type, request.SizeBytes, request.PartCount = cmp.Or(document.Type, s.Type), document.SizeBytes, document.PartCount
	request.Options, request.Deadline, request.NoWait = s.Options, s.Deadline, true
	if len(document.Options) > 0 {
		request.Options = map[string]string{}
		maps.Copy(request.Options, s.Options)
		maps.Copy(request.Options, document.Options)
	}
	return request
}

// loadPayload sets the payload of request, which is valid until release.
func (r *Runner) loadPayload(ctx context.Context, index int, request *client.Request, permit *uploadPermit) (_ fingerprint, release func(), _ error) {
	if document := r.Store.documents[index]; document.Path == "" {
		request.Payload = []byte(document.Payload)
		present, _ := computeFingerprint(request, 0, bytes.NewReader(request.Payload)) // memory has no errors
		release, err := r.reserveInlineBytes(ctx, int64(len(request.Payload)))
		return present, release, err
	}
	if err := r.openFiles.Acquire(ctx, 1); err != nil {
		return fingerprint{}, nil, err
	}
	sizeBytes, release, err := r.readSmallFile(ctx, index, request)
	r.openFiles.Release(1)
	if release != nil || err != nil {
		present, _ := computeFingerprint(request, r.listedStamps[index], bytes.NewReader(request.Payload))
		return present, release, err
	}
	if permit.slotCount == 0 {
		slotCount := min(1+sizeBytes/uploadSlotBytes, maxSlotsPerUpload)
		if err := r.uploads.Acquire(ctx, slotCount); err != nil {
			return fingerprint{}, nil, err
		}
		permit.slotCount = slotCount
	}
	file, err := r.openSettledFile(index, request)
	if err != nil {
		return fingerprint{}, nil, err
	}
	release = func() { _ = file.Close() }
	present, err := computeFingerprint(request, r.listedStamps[index], file.newReader())
	if err != nil {
		release()
		return fingerprint{}, nil, err
	}
	request.PayloadReader = file.newReader()
	return present, release, nil
}

// readSmallFile returns only sizeBytes for a file that needs an upload.
func (r *Runner) readSmallFile(ctx context.Context, index int, request *client.Request) (sizeBytes int64, release func(), _ error) {
	file, err := r.openSettledFile(index, request)
	if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	if sizeBytes = file.opened.Size(); sizeBytes > pb.MaxPayloadBytes {
		return sizeBytes, nil, nil
	}
	if release, err = r.reserveInlineBytes(ctx, sizeBytes); err != nil {
		return 0, nil, err
	}
	if request.Payload, err = file.readAll(); err != nil {
		release()
		return 0, nil, err
	}
	return sizeBytes, release, nil
}

func (r *Runner) reserveInlineBytes(ctx context.Context, sizeBytes int64) (release func(), _ error) {
	sizeBytes = min(sizeBytes, maxInlineBytes)
	return func() { r.inlineBytes.Release(sizeBytes) }, r.inlineBytes.Acquire(ctx, sizeBytes)
}

// openSettledFile returns a file that still has the stamp listedStamps[index], and that no process is writing. It updates that stamp.
func (r *Runner) openSettledFile(index int, request *client.Request) (*sourceFile, error) {
	file, err := openSourceFile(r.Store.Settings.resolvePath(r.Store.documents[index].Path))
	if err != nil {
		return nil, err
	}
	switch stamp := computeStamp(request, file); {
	case stamp != r.listedStamps[index]:
		r.listedStamps[index], err = stamp, errFileChanged
	case file.isOpenForWriting():
		err = fmt.Errorf("%w: another process has it open for writing", errFileChanged)
	default:
		return file, nil
	}
	_ = file.Close()
	return nil, err
}

func (s Settings) resolvePath(path string) string { return joinPath(s.BaseDirectory, path) }

// HasFile reports whether the path of a document names a readable file.
func (s Settings) HasFile(path string) bool {
	file, err := openSourceFile(s.resolvePath(path))
	if err == nil {
		_ = file.Close()
	}
	return err == nil
}

// CheckDocument returns the size of the payload, or the reason why it cannot be read.
func (s Settings) CheckDocument(document Document) (sizeBytes int64, _ error) {
	if document.Path == "" {
		return int64(len(document.Payload)), nil
	}
	file, err := openSourceFile(s.resolvePath(document.Path))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.opened.Size(), nil
}
