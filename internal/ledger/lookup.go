package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/slot"
	"example.com/vireo/internal/wire"
)

// Lookup returns the retained outcome for the stream and key of each request, or
// nil where there is none. It sees every entry up to the StoredIndex at the
// time of the call. A large group costs less per request than a small one.
func (l *Ledger) Lookup(requests []*pb.Request) ([]*Record, error) {
	probes := make([]probe, len(requests))
	for index, request := range requests {
		probes[index] = probe{digest: slot.Hash(request.GetStream(), request.GetKey()), index: index}
	}
	// In key order, consecutive seeks reuse the table that the iterator has open.
	slices.SortFunc(probes, func(a, b probe) int { return bytes.Compare(a.digest[:], b.digest[:]) })
	records := make([]*Record, len(requests))
	if err := l.read(func(e *engine) error { return e.findRecords(probes, records) }); err != nil {
		return nil, fmt.Errorf("look up %d keys: %w", len(requests), err)
	}
	return records, nil
}

type probe struct {
	digest slot.Digest
	// index is the position in the argument and the result of Lookup.
	index int
}

// openIterator returns a view and an iterator that holds everything in the view,
// except for data that has expired since.
func (e *engine) openIterator() (*view, *pebble.Iterator, error) {
	stored := e.progress.stored.Load()
	// Most keys are new, so the filters of the last level are worth their cache space.
	iterator, err := e.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	return stored, iterator, err
}

func (e *engine) findRecords(probes []probe, records []*Record) (err error) {
	stored, iterator, err := e.openIterator()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	firstLive := getFirstLiveLocation(stored.clockUS)
	key := make([]byte, 0, indexKeySize)
	for _, p := range probes {
		for iterator.SeekPrefixGE(appendIndexKey(key, p.digest[:], firstLive)); iterator.Valid(); iterator.Next() {
			if block := parseLocation(iterator.Key()); block.firstRecord < stored.recordCount {
				if records[p.index], err = readRecord(iterator, block, p.digest); err != nil {
					return err
				}
				break
			}
		}
		// The next seek would clear the error, and a failed read would pass as absent.
		if err := iterator.Error(); err != nil {
			return err
		}
	}
	return nil
}

func readRecord(iterator *pebble.Iterator, block location, digest slot.Digest) (*Record, error) {
	if iterator.SeekPrefixGE(makeRecordKey(block)) {
		records, err := readRecordBlock(iterator)
		if err != nil {
			return nil, err
		}
		for _, stored := range records {
			if slot.Digest(stored.Digest) == digest {
				return copyRecord(stored), nil
			}
		}
	}
	return nil, errors.Join(iterator.Error(), fmt.Errorf("the store is corrupt: record block %d lacks the indexed digest %x", block.firstRecord, digest))
}

// readRecordBlock returns records that are valid until iterator moves.
func readRecordBlock(iterator *pebble.Iterator) ([]*wire.StoredRecord, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return decodeRecordBlock(value)
}
