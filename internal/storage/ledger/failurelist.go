package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

// maxScannedFailures bounds the time of one ListFailures whose filter matches little.
const maxScannedFailures = 20_000

// FailurePageBytes ends a page with the failure that reaches it.
const FailurePageBytes = 1 << 20

// ListFailures returns up to maxCount or FailurePageBytes of the kept failures after position that match filter, and whose key has no later
// outcome. nextPosition is nil at the end. It sees every entry up to the StoredIndex at the time of the call.
// Unless callID is 0, it includes those that callID has retried, with their RetryId.
func (l *Ledger) ListFailures(filter *pb.FailureFilter, callID uint64, position []byte, maxCount int) (failures []*wire.StoredFailure, nextPosition []byte, err error) {
	err = l.read(func(e *engine) (err error) {
		summaries, err := e.openFailureIterator(filter.Stream, position, callID != 0)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, summaries.kept.Close(), summaries.retried.Close()) }()
		for scannedCount, byteCount := 0, 0; summaries.selectFirst().Valid(); summaries.selectFirst().Next() {
			if len(failures) == maxCount || scannedCount == maxScannedFailures || byteCount >= FailurePageBytes {
				nextPosition = position
				break
			}
			stored, isListed, err := e.readListedFailure(summaries.selectFirst(), filter, callID)
			if err != nil {
				return err
			}
			if isListed {
				failures = append(failures, stored)
				byteCount += stored.SizeVT()
			}
			scannedCount++
			position = GetFailurePosition(stored)
		}
		return nil
	})
	if err != nil {
		return nil, nil, fmt.Errorf("list the failures of stream %q: %w", filter.Stream, err)
	}
	return failures, nextPosition, nil
}

// failureIterator merges the summaries below failurePrefix and retriedPrefix. Both iterators have one view, so each failure is in one of them.
type failureIterator struct{ kept, retried *pebble.Iterator }

// openFailureIterator starts after position.
func (e *engine) openFailureIterator(stream string, position []byte, includesRetried bool) (opened failureIterator, err error) {
	clockUS := e.progress.stored.Load().clockUS
	seekPosition := func(iterator *pebble.Iterator, prefix byte) {
		iterator.SetBounds(makeUnexpiredKey(prefix, stream, clockUS), makeFailureKey(prefix, stream, []byte{0xff}))
		iterator.SeekGE(append(makeFailureKey(prefix, stream, position), 0))
	}
	if opened.kept, err = e.db.NewIter(nil); err != nil {
		return opened, err
	}
	if opened.retried, err = opened.kept.Clone(pebble.CloneOptions{}); err != nil {
		return opened, errors.Join(err, opened.kept.Close())
	}
	seekPosition(opened.kept, failurePrefix)
	if includesRetried {
		seekPosition(opened.retried, retriedPrefix)
	}
	return opened, nil
}

// selectFirst returns the iterator with the lower position. It is invalid only if both are.
func (i failureIterator) selectFirst() *pebble.Iterator {
	if !i.retried.Valid() || i.kept.Valid() && bytes.Compare(i.kept.Key()[1:], i.retried.Key()[1:]) < 0 {
		return i.kept
	}
	return i.retried
}

func (e *engine) readListedFailure(iterator *pebble.Iterator, filter *pb.FailureFilter, callID uint64) (_ *wire.StoredFailure, isListed bool, _ error) {
	stored := &wire.StoredFailure{}
	value, err := iterator.ValueAndErr()
	if err == nil {
		err = stored.UnmarshalVTUnsafe(bytes.Clone(value))
	}
	if err != nil || stored.RetryCallId != 0 && stored.RetryCallId != callID || !matchesFilter(stored.Failure, filter) {
		return stored, false, err
	}
	digest := slot.Hash(stored.Failure.Stream, stored.Failure.Key)
	values, err := e.records.Lookup([]slot.Digest{digest}, wire.FromMicroseconds(e.progress.stored.Load().clockUS))
	if err != nil || values[0] == nil {
		return stored, false, err
	}
	record, err := decodeRecord(values[0])
	if err != nil {
		return stored, false, err
	}
	for _, generation := range record.earlierGenerations {
		if callID != 0 && generation.RetryCallId == callID && generation.Id.IsSame(stored.Failure.RequestId) {
			stored.RetryId, stored.Failure.Error = record.FindRetryID(callID), generation.Outcome.GetError()
		}
	}
	return stored, stored.RetryId != nil || record.RefersTo(stored), nil
}

func matchesFilter(failure *pb.Failure, filter *pb.FailureFilter) bool {
	matchesText := func(expected, actual string) bool { return expected == "" || expected == actual }
	return matchesText(filter.Key, failure.Key) && strings.HasPrefix(failure.Key, filter.KeyPrefix) &&
		matchesText(filter.ErrorCode, failure.Error.GetCode()) &&
		(filter.WorkerVersion == "" || wire.AbbreviateWorkerVersion(filter.WorkerVersion) == failure.WorkerVersion) &&
		failure.FailedUnixMs >= filter.SinceUnixMs && (filter.UntilUnixMs == 0 || failure.FailedUnixMs < filter.UntilUnixMs) &&
		(filter.Generation == 0 || filter.Generation == failure.Generation) &&
		matchesText(filter.Stage, failure.Stage)
}

// FailureContent is what a retry starts from.
type FailureContent struct {
	Accept *wire.Accept
	// ResumePoint has the step and the input of the first stage to run.
	ResumePoint *wire.Checkpoint
}

// ReadFailureContent returns a zero value if the content of stored has been erased.
func (l *Ledger) ReadFailureContent(stored *wire.StoredFailure) (content FailureContent, err error) {
	err = l.read(func(e *engine) error {
		value, closer, err := e.db.Get(makeFailureKey(contentPrefix, stored.GetFailure().GetStream(), GetFailurePosition(stored)))
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		content, err = decodeFailureContent(bytes.Clone(value))
		return errors.Join(err, closer.Close())
	})
	return content, err
}

// decodeFailureContent returns messages that alias value.
func decodeFailureContent(value []byte) (FailureContent, error) {
	var encoded wire.FailureContent
	if err := encoded.UnmarshalVTUnsafe(value); err != nil {
		return FailureContent{}, err
	}
	content := FailureContent{Accept: &wire.Accept{}, ResumePoint: &wire.Checkpoint{}}
	return content, errors.Join(content.Accept.UnmarshalVTUnsafe(encoded.Accept), content.ResumePoint.UnmarshalVTUnsafe(encoded.ResumePoint))
}

// addFailures adds the objects that the retries of the failures at positions would read.
func (s objectSet) addFailures(db *pebble.DB, positions map[string]bool) error {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{contentPrefix}, UpperBound: []byte{contentPrefix + 1}})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		value, readError := iterator.ValueAndErr()
		content, decodeError := decodeFailureContent(value)
		err = errors.Join(readError, decodeError)
		if err == nil && positions[string(iterator.Key()[len(iterator.Key())-FailurePositionBytes:])] {
			s.add(content.Accept.Request.GetPayloadObject())
			s.addInputs(content.ResumePoint)
		}
	}
	return errors.Join(err, iterator.Close())
}
