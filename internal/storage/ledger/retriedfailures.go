package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// The outcome of a retry makes the summary and the content of the previous generation's failure obsolete. Pebble can
// be ahead of the state file, so they are deleted only once a state file has the outcome. A short summary remains below
// retriedPrefix, for a call that has lost its report of the retry. It is no part of KeptSpace, since no retry could free it.

// retriedContent is a key of Pebble's, and about the size of its value.
type retriedContent struct {
	key       []byte
	sizeBytes int
	// callID is that of the retry if key is a summary's.
	callID uint64
}

// appendRetriedContents follows encodeFailures.
func appendRetriedContents(contents []retriedContent, out *output) ([]retriedContent, error) {
	for index := range out.finished {
		details := out.finished[index].details
		if details == nil || len(details.earlierGenerations) == 0 {
			continue
		}
		accept, err := new(wire.AcceptDecoder).Decode(details.accept)
		if err != nil {
			return nil, err
		}
		previous := details.earlierGenerations[len(details.earlierGenerations)-1]
		position := makeFailurePosition(accept.Origin.FailureExpiryClockUs, previous.Id)
		contents = append(contents,
			retriedContent{makeFailureKey(contentPrefix, accept.Request.Stream, position), len(details.accept), 0},
			retriedContent{makeFailureKey(failurePrefix, accept.Request.Stream, position), previous.SizeVT(), previous.RetryCallId})
	}
	return contents, nil
}

// deleteRetriedContents follows a durable state file. No replay would repeat the deletions, so it flushes them.
func (e *engine) deleteRetriedContents() error {
	if len(e.retriedContents) == 0 {
		return nil
	}
	batch, deletedBytes := e.db.NewBatch(), 0
	var err error
	for _, content := range e.retriedContents {
		err = errors.Join(err, e.writeRetriedSummary(batch, content), batch.DeleteSized(content.key, uint32(content.sizeBytes), nil))
		deletedBytes += content.sizeBytes
	}
	e.retriedContents = nil
	err = errors.Join(err, batch.Commit(pebble.NoSync), batch.Close(), e.flushDB())
	e.deletedContentBytes.Add(int64(deletedBytes))
	return err
}

// writeRetriedSummary does nothing for a failure that has expired.
func (e *engine) writeRetriedSummary(batch *pebble.Batch, content retriedContent) error {
	if content.callID == 0 {
		return nil
	}
	value, closer, err := e.db.Get(content.key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	var stored wire.StoredFailure
	if err := stored.UnmarshalVTUnsafe(value); err != nil {
		return err
	}
	stored.Failure.Error = &pb.Error{Code: stored.Failure.Error.GetCode()} // the key's record has the message
	summary, err := (&wire.StoredFailure{Failure: stored.Failure, ExpiryClockUs: stored.ExpiryClockUs, RetryCallId: content.callID}).MarshalVT()
	return errors.Join(err, batch.Set(append([]byte{retriedPrefix}, content.key[1:]...), summary, nil))
}

// retriedEraser removes the deleted contents from Pebble's files. It belongs to the merger.
type retriedEraser struct{ erasedAt time.Time }

// eraseDeleted compacts once per feedErasureInterval, or sooner if the disk needs the space. Its first call
// covers the deletions of earlier processes. Only a failure of Pebble may end dbFailure.
func (r *retriedEraser) eraseDeleted(dbFailure context.Context, e *engine) error {
	deletedBytes := e.deletedContentBytes.Load()
	isDue := deletedBytes > 0 && (e.isErasureUrgent(deletedBytes) || time.Since(r.erasedAt) >= feedErasureInterval)
	if !isDue && !r.erasedAt.IsZero() {
		return nil
	}
	r.erasedAt = time.Now()
	err := e.compactDeletions(dbFailure, contentPrefix)
	if err == nil {
		err = e.compactDeletions(dbFailure, failurePrefix)
	}
	if errors.Is(err, errCompactionPostponed) {
		e.deletedContentBytes.CompareAndSwap(0, 1) // the first call is repeated too
		return nil
	}
	e.deletedContentBytes.Add(-deletedBytes)
	return err
}

// compactDeletions compacts the tables that hold point deletions and keys with prefix.
func (e *engine) compactDeletions(dbFailure context.Context, prefix byte) error {
	levels, err := e.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter([]byte{prefix}, []byte{prefix + 1}))
	for _, table := range slices.Concat(levels...) {
		if err == nil && table.Properties.NumDeletions > table.Properties.NumRangeDeletions {
			err = e.db.Compact(dbFailure, table.Smallest.UserKey, append(slices.Clone(table.Largest.UserKey), 0), false)
		}
	}
	return err
}
