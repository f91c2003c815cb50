package importer

import (
	"cmp"
	"context"
	"io"
	"maps"
	"path/filepath"
	"time"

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

// submitDocument returns once the document is accepted or has an error, or ctx has ended.
func (r *Runner) submitDocument(ctx context.Context, index int) {
	for failureCount, infeasibleCount := 0, 0; ctx.Err() == nil; failureCount++ {
		answer, err := r.sendAttempt(ctx, index)
		code := getCode(answer)
		if code == pb.CodeDeadlineInfeasible {
			infeasibleCount++
		}
		switch {
		case err != nil && ctx.Err() != nil:
		case err != nil:
			r.rejectDocument(index, codeUnreadable, err.Error())
		case r.recordOutcome(index, answer), isFatal(code):
		case answer.Status == client.StatusAccepted:
			r.Store.setRecord(index, record(StateAccepted))
		case code == pb.CodeConflict:
			r.Store.setFailure(index, record(StateConflict), code,
				"the key was submitted with other content: by another import (see --key-prefix), or before the file changed")
		case answer.Status == client.StatusError, infeasibleCount >= maxInfeasibleCount,
			code == pb.CodeResendExpired, code == pb.CodeInvalidRequest, code == pb.CodePayloadTooLarge:
			r.rejectDocument(index, code, answer.Error.Message)
		default:
			r.waitAfter(ctx, answer.Error, failureCount)
			continue
		}
		return
	}
}

// rejectDocument keeps any doubt about an earlier attempt.
func (r *Runner) rejectDocument(index int, code, message string) {
	switch previous := r.Store.getRecord(index); previous.getState() {
	case StatePending:
		r.Store.setFailure(index, record(StateRejected), code, message)
	case StateSent:
		r.Store.setFailure(index, newRecord(StateUnknown, previous.getFirstSentTime()), code, message)
	default: // the first cause of StateUnknown stays
	}
}

// sendAttempt returns an error if it has sent nothing.
func (r *Runner) sendAttempt(ctx context.Context, index int) (client.Answer, error) {
	request := r.newSubmission(index)
	release, err := r.loadPayload(ctx, r.Store.documents[index], &request)
	previous := r.Store.getRecord(index)
	request.Resend, request.StartedAt = previous.getState() != StatePending, previous.getFirstSentTime()
	if err != nil {
		if request.Resend { // the file may be gone because an earlier attempt was accepted
			if answer, _ := r.Cluster.Get(ctx, request); answer.RequestID != nil {
				return answer, nil
			}
		}
		return client.Answer{}, err
	}
	defer release()
	if !request.Resend {
		request.StartedAt = time.Now()
		r.Store.setRecord(index, newRecord(StateSent, request.StartedAt))
		if err := r.Store.Save(); err != nil {
			r.stop(err)
			return client.Answer{}, err
		}
	}
	if finishBy := r.Store.Settings.FinishBy; !finishBy.IsZero() {
		request.Deadline = max(finishBy.Sub(cmp.Or(request.StartedAt, time.Now()))-r.computeDueAdvance(index), minDeadline)
	}
	// An attempt that a pause abandoned would be in doubt, and unknown for good after half of the retention.
	answer, _ := r.Cluster.Submit(context.WithoutCancel(ctx), request)
	if !request.Resend && (answer.Status == client.StatusRefused || answer.Status == client.StatusError) {
		r.Store.setRecord(index, record(StatePending))
	}
	return answer, nil
}

// computeDueAdvance returns how long before Settings.FinishBy the document at index is due. A backlog runs by due time,
// and the reads of the outcomes expect the order of the documents.
func (r *Runner) computeDueAdvance(index int) time.Duration {
	count := time.Duration(len(r.Store.documents))
	return max(r.Store.Settings.FinishBy.Sub(r.startedAt), 0) / dueSpreadDivisor / count * (count - 1 - time.Duration(index))
}

func (r *Runner) newSubmission(index int) client.Request {
	settings, document, request := r.Store.Settings, r.Store.documents[index], r.newRead(index)
	request.Type, request.SizeBytes, request.PartCount = cmp.Or(document.Type, settings.Type), document.SizeBytes, document.PartCount
	request.Options, request.Deadline, request.NoWait = settings.Options, settings.Deadline, true
	if len(document.Options) > 0 {
		request.Options = map[string]string{}
		maps.Copy(request.Options, settings.Options)
		maps.Copy(request.Options, document.Options)
	}
	return request
}

// loadPayload sets the payload of request, which is valid until release.
func (r *Runner) loadPayload(ctx context.Context, document Document, request *client.Request) (release func(), _ error) {
	if document.Path == "" {
		request.Payload = []byte(document.Payload)
		return r.reserveInlineBytes(ctx, int64(len(request.Payload)))
	}
	path := r.Store.Settings.resolvePath(document.Path)
	if err := r.openFiles.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	sizeBytes, release, err := r.readSmallFile(ctx, path, request)
	r.openFiles.Release(1)
	if release != nil || err != nil {
		return release, err
	}
	slotCount := min(1+sizeBytes/uploadSlotBytes, maxSlotsPerUpload)
	if err := r.uploads.Acquire(ctx, slotCount); err != nil {
		return nil, err
	}
	file, err := openSettledFile(ctx, path)
	if err != nil {
		r.uploads.Release(slotCount)
		return nil, err
	}
	request.PayloadReader = io.NewSectionReader(file, 0, file.opened.Size())
	return func() { _ = file.Close(); r.uploads.Release(slotCount) }, nil
}

// readSmallFile returns only sizeBytes for a file that needs an upload.
func (r *Runner) readSmallFile(ctx context.Context, path string, request *client.Request) (sizeBytes int64, release func(), _ error) {
	file, err := openSettledFile(ctx, path)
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

func openSettledFile(ctx context.Context, path string) (*sourceFile, error) {
	file, err := openSourceFile(path)
	if err != nil {
		return nil, err
	}
	if delay := file.getSettleDelay(); delay > 0 {
		sleep(ctx, delay)
		if err := cmp.Or(ctx.Err(), file.checkUnchanged()); err != nil {
			_ = file.Close()
			return nil, err
		}
	}
	return file, nil
}

func (s Settings) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(s.BaseDirectory, path)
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
