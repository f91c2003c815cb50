package ledger

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

// MinUploadIndex returns the lowest Object.LogIndex of a payload that may still be accepted.
func (l *Ledger) MinUploadIndex() uint64 { return l.head.minUploadIndex }

// hashObjectName returns 0 for "". A collision only keeps an object longer.
func hashObjectName(name string) uint64 {
	if name == "" {
		return 0
	}
	return xxh3.HashString(name)
}

// FilterUnreferenced returns those of names that belong to no waiting or unfinished request, no retained
// outcome and no record of an outcome feed. It sees every entry up to the StoredIndex at the
// time of the call.
func (l *Ledger) FilterUnreferenced(names []objectname.Name) ([]objectname.Name, error) {
	// Meanwhile a retained failure can be retried, and an unfinished request can finish. This order misses neither.
	for _, filter := range []func([]objectname.Name) ([]objectname.Name, error){l.filterUnqueued, l.FilterUnretained, l.filterFinished, l.FilterUnretained} {
		var err error
		if names, err = filter(names); err != nil {
			return nil, err
		}
	}
	isInFeed, err := l.listResultNameHashes()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name objectname.Name) bool { return isInFeed[hashObjectName(name.String())] }), nil
}

// filterFinished returns those of names that belong to no unfinished request.
func (l *Ledger) filterFinished(names []objectname.Name) ([]objectname.Name, error) {
	unfinished, err := l.ListUnfinished()
	if err != nil {
		return nil, err
	}
	type requestID struct{ term, sequence uint64 }
	ids, payloads := make(map[requestID]bool, len(unfinished)), map[string]bool{}
	var decoder wire.AcceptDecoder
	for _, saved := range unfinished {
		accept, err := decoder.Decode(saved.Accept)
		if err != nil {
			return nil, err
		}
		for _, id := range listGenerationIDs(accept.Id, accept.Origin.GetGenerations()) {
			ids[requestID{id.Term, id.Sequence}] = true
		}
		payloads[accept.Request.PayloadObject.GetName()] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name objectname.Name) bool {
		return ids[requestID{name.Term, name.Sequence}] || payloads[name.String()]
	}), nil
}

// FilterUnretained returns those of names that belong to no request with a retained outcome.
func (l *Ledger) FilterUnretained(names []objectname.Name) (unretained []objectname.Name, _ error) {
	digests := make([]slot.Digest, 1)
	for _, name := range names {
		// One at a time, because each record may hold a result of 256 KiB.
		digests[0] = name.Key
		records, err := l.lookUpDigests(digests)
		if err != nil {
			return nil, err
		}
		if records[0] == nil || !records[0].ownsObject(name) {
			unretained = append(unretained, name)
		}
	}
	return unretained, nil
}

// ownsObject is false for an object of a duplicate, or of an earlier request with the same key.
func (r *Record) ownsObject(name objectname.Name) bool {
	if name.IsPayload() {
		return r.payloadNameHash == hashObjectName(name.String())
	}
	return slices.ContainsFunc(listGenerationIDs(r.ID, r.earlierGenerations), func(id *pb.RequestID) bool {
		return id.Term == name.Term && id.Sequence == name.Sequence
	})
}

// listResultNameHashes covers every outcome feed. It may include records that have just left one.
func (l *Ledger) listResultNameHashes() (map[uint64]bool, error) {
	hashes := map[uint64]bool{}
	return hashes, l.read(func(e *engine) error {
		iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{resultPrefix}, UpperBound: []byte{resultPrefix + 1}})
		if err != nil {
			return err
		}
		for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
			var name []byte
			name, err = iterator.ValueAndErr()
			hashes[hashObjectName(string(name))] = true
		}
		return errors.Join(err, iterator.Close())
	})
}

// deleteResultNames removes the names of the results at the offsets [start, end) of feed.
func deleteResultNames(batch *pebble.Batch, feed string, start, end uint64) error {
	if feed == EffectFeed {
		return nil
	}
	return batch.DeleteRange(makeResultKey(feed, start), makeResultKey(feed, end), nil)
}
