package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/recordstore"
)

// objectSet maps names to references.
type objectSet map[string]*pb.Object

// add ignores nil, and copies object, which may alias a large buffer.
func (s objectSet) add(object *pb.Object) {
	if object != nil {
		name := strings.Clone(object.Name)
		s[name] = &pb.Object{Name: name, SizeBytes: object.SizeBytes, Checksum: bytes.Clone(object.Checksum)}
	}
}

// addInputs replaces no reference. Earlier releases logged a document that resembled one as an input, with any size and checksum.
func (s objectSet) addInputs(checkpoint *wire.Checkpoint) {
	for _, object := range checkpoint.ListObjects() {
		if s[object.Name] == nil {
			s.add(object)
		}
	}
}

// ListSnapshotObjects returns, ordered by name, the objects that a ledger restored from the snapshot in directory
// can read: payloads and inputs of unfinished requests and kept failures, and results that are retained or in a feed.
// It changes no file.
func ListSnapshotObjects(ctx context.Context, directory string, state *wire.LedgerState) ([]*pb.Object, error) {
	objects := objectSet{}
	var decoder UnfinishedDecoder
	for _, saved := range state.Unfinished {
		request, err := decoder.Decode(saved)
		if err != nil {
			return nil, err
		}
		objects.add(request.Accept.Request.GetPayloadObject())
		objects.addInputs(request.Checkpoint)
	}
	failurePositions := map[string]bool{}
	err := recordstore.ScanRecords(vfs.Default, directory, state.Records, func(stored recordstore.Record) error {
		record, err := decodeRecord(stored.Value)
		if err == nil && stored.Expiry > wire.FromMicroseconds(state.ClockUs) {
			objects.add(record.Outcome.ResultObject)
		}
		if err == nil && record.failureExpiryClockUS > state.ClockUs {
			failurePositions[string(makeFailurePosition(record.failureExpiryClockUS, record.ID))] = true
		}
		return cmp.Or(err, ctx.Err())
	})
	if err == nil {
		err = ScanSnapshotQueues(directory, state, func(accept *wire.Accept) error {
			objects.add(accept.Request.PayloadObject)
			return ctx.Err()
		})
	}
	if err == nil {
		err = objects.addDatabase(directory, state, failurePositions)
	}
	return slices.SortedFunc(maps.Values(objects), func(a, b *pb.Object) int { return cmp.Compare(a.Name, b.Name) }), err
}

func openSnapshotDB(directory string, state *wire.LedgerState) (*pebble.DB, error) {
	options := newPebbleOptions(Options{FS: unlockedFS{vfs.Default}}.withDefaults(), func(error) {})
	options.ReadOnly = true
	return openDB(directory, state.Index, options)
}

func (s objectSet) addDatabase(directory string, state *wire.LedgerState, failurePositions map[string]bool) error {
	db, err := openSnapshotDB(directory, state)
	if err != nil {
		return err
	}
	err = s.addFailures(db, failurePositions)
	for _, feed := range state.OutcomeFeeds {
		err = cmp.Or(err, s.addFeed(db, feed))
	}
	return errors.Join(err, db.Close())
}

func (s objectSet) addFeed(db *pebble.DB, feed *wire.OutcomeFeed) error {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: makeFeedKey(feed.Stream, feed.Start), UpperBound: makeFeedKey(feed.Stream, feed.End)})
	if err != nil {
		return err
	}
	removed := listRemovedRanges(feed.Start, feed.ExpiredRanges).unite(feed.Gaps) // a restore leaves the blocks that were ahead of its state in its gap
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var block wire.FeedBlock
		value, readError := iterator.ValueAndErr()
		err = cmp.Or(readError, block.UnmarshalVTUnsafe(value))
		lastOffset := binary.BigEndian.Uint64(iterator.Key()[len(makeFeedPrefix(feed.Stream)):])
		for index, record := range block.Effects {
			if offset := lastOffset - uint64(len(block.Effects)-1-index); removed.skip(offset) == offset {
				s.add(record.GetCompletion().GetOutcome().GetResultObject())
			}
		}
	}
	return errors.Join(err, iterator.Close())
}

// unlockedFS lets Pebble open a directory that is read-only, or that several processes read.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
