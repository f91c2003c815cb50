package ledger

import (
	"fmt"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

// Lookup returns the newest retained outcome for the stream and key of each request, or
// nil where there is none. It sees every entry up to the StoredIndex at the
// time of the call.
func (l *Ledger) Lookup(requests []*pb.Request) ([]*Record, error) {
	return l.lookUpDigests(hashKeys(requests))
}

func hashKeys(requests []*pb.Request) []slot.Digest {
	digests := make([]slot.Digest, len(requests))
	for index, request := range requests {
		digests[index] = slot.Hash(request.GetStream(), request.GetKey())
	}
	return digests
}

func (l *Ledger) lookUpDigests(digests []slot.Digest) ([]*Record, error) {
	records := make([]*Record, len(digests))
	err := l.read(func(e *engine) error {
		values, err := e.records.Lookup(digests, wire.FromMicroseconds(e.progress.stored.Load().clockUS))
		for index := 0; err == nil && index < len(values); index++ {
			if values[index] != nil {
				records[index], err = decodeRecord(values[index])
			}
		}
		// The other members still have the record, and this one must not lead again.
		e.report("look up a key", err)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("look up %d keys: %w", len(digests), err)
	}
	return records, nil
}
