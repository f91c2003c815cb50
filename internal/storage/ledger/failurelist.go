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
func (l *Ledger) ListFailures(filter *pb.FailureFilter, position []byte, maxCount int) (failures []*wire.StoredFailure, nextPosition []byte, err error) {
	err = l.read(func(e *engine) error {
		start := makeUnexpiredKey(failurePrefix, filter.Stream, e.progress.stored.Load().clockUS)
		iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: makeFailureKey(failurePrefix, filter.Stream, []byte{0xff})})
		if err != nil {
			return err
		}
		iterator.SeekGE(append(makeFailureKey(failurePrefix, filter.Stream, position), 0))
		for scannedCount, byteCount := 0, 0; iterator.Valid(); iterator.Next() {
			if len(failures) == maxCount || scannedCount == maxScannedFailures || byteCount >= FailurePageBytes {
				nextPosition = position
				break
			}
			stored, isListed, err := e.readListedFailure(iterator, filter)
			if err != nil {
				return errors.Join(err, iterator.Close())
			}
			if isListed {
				failures = append(failures, stored)
				byteCount += stored.SizeVT()
			}
			scannedCount++
			position = GetFailurePosition(stored)
		}
		return iterator.Close()
	})
	if err != nil {
		return nil, nil, fmt.Errorf("list the failures of stream %q: %w", filter.Stream, err)
	}
	return failures, nextPosition, nil
}

func (e *engine) readListedFailure(iterator *pebble.Iterator, filter *pb.FailureFilter) (_ *wire.StoredFailure, isListed bool, _ error) {
	stored := &wire.StoredFailure{}
	value, err := iterator.ValueAndErr()
	if err == nil {
		err = stored.UnmarshalVTUnsafe(bytes.Clone(value))
	}
	if err != nil || !matchesFilter(stored.Failure, filter) {
		return stored, false, err
	}
	digest := slot.Hash(stored.Failure.Stream, stored.Failure.Key)
	values, err := e.records.Lookup([]slot.Digest{digest}, wire.FromMicroseconds(e.progress.stored.Load().clockUS))
	if err != nil || values[0] == nil {
		return stored, false, err
	}
	record, err := decodeRecord(values[0])
	return stored, err == nil && record.RefersTo(stored), err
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
