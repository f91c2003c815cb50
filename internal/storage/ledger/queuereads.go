package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"hash"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

// The reads of this file see every entry up to the StoredIndex at the time of the call. A request only moves from its
// queue to the unfinished requests, so a search of both begins with the queue.

// LookupQueued returns the encoded accept that waits under the stream and key of each request, or nil where
// there is none. The whole result is nil if none of their streams has a queue.
func (l *Ledger) LookupQueued(requests []*pb.Request) (accepts [][]byte, err error) {
	if !slices.ContainsFunc(requests, func(request *pb.Request) bool { return l.HasQueue(request.GetStream()) }) {
		return nil, nil
	}
	accepts = make([][]byte, len(requests))
	return accepts, l.findQueued(hashKeys(requests), func(index int, accept []byte) bool {
		accepts[index] = bytes.Clone(accept)
		return true
	})
}

// MeasureQueued returns the length of the shortest prefix of requests whose waiting accepts reach maxBytes,
// or else that of requests, and the size of those accepts.
func (l *Ledger) MeasureQueued(requests []*pb.Request, maxBytes int64) (count int, sizeBytes int64, err error) {
	count = len(requests)
	err = l.findQueued(hashKeys(requests), func(index int, accept []byte) bool {
		if sizeBytes += int64(len(accept)); sizeBytes >= maxBytes {
			count = index + 1
		}
		return sizeBytes < maxBytes
	})
	return count, sizeBytes, err
}

// findQueued visits the accepts of those of digests that wait, until visit returns false. Each is valid only during its visit.
func (l *Ledger) findQueued(digests []slot.Digest, visit func(index int, accept []byte) bool) error {
	return l.readQueues(func(e *engine) error {
		iterator, err := e.db.NewIter(nil)
		if err != nil {
			return err
		}
		filter := e.queues.filter.Load()
		for index := 0; index < len(digests) && iterator.Error() == nil; index++ {
			isQueued := filter.mayContain(digests[index]) && iterator.SeekPrefixGE(makeDigestKey(digests[index])) && iterator.SeekPrefixGE(bytes.Clone(iterator.Value()))
			if isQueued && !visit(index, iterator.Value()) {
				break
			}
		}
		err = iterator.Close()
		e.report("look up a waiting request", err)
		return err
	})
}

// ReadQueue returns up to maxCount encoded accepts of stream that are due first. It stops after the one with which they reach maxBytes.
func (l *Ledger) ReadQueue(stream string, maxCount, maxBytes int) (accepts [][]byte, err error) {
	err = l.readQueues(func(e *engine) error {
		iterator, _, err := e.queues.seekHead(e.db, stream)
		if err != nil {
			return err
		}
		for ; iterator.Valid() && len(accepts) < maxCount && maxBytes > 0; iterator.Next() {
			accepts = append(accepts, bytes.Clone(iterator.Value()))
			maxBytes -= len(iterator.Value())
		}
		return iterator.Close()
	})
	if err != nil {
		return nil, fmt.Errorf("read the queue of stream %q: %w", stream, err)
	}
	return accepts, nil
}

// CountQueueBufferBytes returns the size of Pebble's memtables and cache while there is a queue, which fills them, and otherwise 0.
func (l *Ledger) CountQueueBufferBytes() (sizeBytes int64) {
	if len(l.ListQueues()) > 0 {
		_ = l.read(func(e *engine) error { // a failed ledger stops the node
			metrics := e.db.Metrics()
			sizeBytes = metrics.BlockCache.Size + int64(metrics.MemTable.Size+metrics.MemTable.ZombieSize)
			return nil
		})
	}
	return sizeBytes
}

// scanPrefix visits the keys that begin with prefix, until visit returns false.
func scanPrefix(reader pebble.Reader, prefix byte, visit func(key, value []byte) bool) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && visit(iterator.Key(), iterator.Value()); {
		iterator.Next()
	}
	return iterator.Close()
}

// isAnyQueuedExcluded reports whether fence excludes a waiting request.
func (l *Ledger) isAnyQueuedExcluded(fence slot.Fence) (isExcluded bool, err error) {
	err = l.readQueues(func(e *engine) error {
		return scanPrefix(e.db, digestPrefix, func(key, _ []byte) bool {
			isExcluded = fence.Excludes(slot.Digest(key[1:]))
			return !isExcluded
		})
	})
	return isExcluded, err
}

// filterUnqueued returns those of names that are the payload of no waiting request.
func (l *Ledger) filterUnqueued(names []objectname.Name) ([]objectname.Name, error) {
	digests, payloads := make([]slot.Digest, len(names)), map[uint64]bool{}
	for index, name := range names {
		digests[index] = name.Key
	}
	var decoder wire.AcceptDecoder
	var decodeError error
	err := l.findQueued(digests, func(_ int, encoded []byte) bool {
		accept, err := decoder.Decode(encoded)
		decodeError = errors.Join(decodeError, err)
		payloads[hashObjectName(accept.GetRequest().GetPayloadObject().GetName())] = true
		return true
	})
	isQueued := func(name objectname.Name) bool { return payloads[hashObjectName(name.String())] }
	return slices.DeleteFunc(slices.Clone(names), isQueued), errors.Join(err, decodeError)
}

func (e *engine) hashQueues(hasher hash.Hash) error {
	write := func(key, value []byte) bool {
		hasher.Write(slices.Concat(key, value))
		return true
	}
	return errors.Join(scanPrefix(e.db, digestPrefix, write), scanPrefix(e.db, queuePrefix, write))
}

// ScanSnapshotQueues visits the waiting requests of the snapshot in directory, whose state is state. The
// accept is valid only during its visit. It changes no file.
func ScanSnapshotQueues(directory string, state *wire.LedgerState, visit func(*wire.Accept) error) error {
	if len(state.Queues) == 0 {
		return nil
	}
	db, err := openSnapshotDB(directory, state)
	if err != nil {
		return err
	}
	rolledBack := db.NewIndexedBatch()
	err = visitUndoBatches(db, state.Index, func(_ []byte, undo *pebble.Batch) error { return rolledBack.Apply(undo, nil) })
	var decoder wire.AcceptDecoder
	scanError := scanPrefix(rolledBack, queuePrefix, func(_, value []byte) bool {
		accept, decodeError := decoder.Decode(value)
		if err = errors.Join(err, decodeError); err == nil {
			err = visit(accept)
		}
		return err == nil
	})
	return errors.Join(err, scanError, rolledBack.Close(), db.Close())
}
