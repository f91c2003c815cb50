package ledger

import (
	"errors"
	"fmt"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// ErrChangesUnknown means that the state has changed by more than the given entries, as it does in Restore.
var ErrChangesUnknown = errors.New("the entries do not lead to the ledger's state")

// ListChanges updates a result of ListUnfinished or ListChanges, after which StoredIndex was sinceIndex.
// entries is the data of every entry that was applied since. It returns the requests that they name, each
// once, and those of them that are unfinished. It waits like ListUnfinished, and must not overlap with Apply.
func (l *Ledger) ListChanges(sinceIndex uint64, entries [][]byte) (ids []*pb.RequestID, unfinished []*wire.UnfinishedRequest, err error) {
	if sinceIndex+uint64(len(entries)) != l.head.index {
		return nil, nil, ErrChangesUnknown
	}
	ids, err = listNamedRequests(entries)
	if err != nil {
		return nil, nil, fmt.Errorf("decode an entry after index %d: %w", sinceIndex, err)
	}
	err = l.read(func(e *engine) error {
		e.inspectState(func(s *state) {
			for _, id := range ids {
				if r := s.unfinished.find(id).get(); r != nil {
					unfinished = append(unfinished, &wire.UnfinishedRequest{})
					r.save(unfinished[len(unfinished)-1])
				}
			}
		})
		return l.progress.getError()
	})
	return ids, unfinished, err
}

func listNamedRequests(entries [][]byte) (ids []*pb.RequestID, _ error) {
	isListed := map[[3]uint64]bool{}
	addID := func(id *pb.RequestID) {
		if key := [3]uint64{uint64(id.GetCell()), id.GetTerm(), id.GetSequence()}; !isListed[key] {
			isListed[key] = true
			ids = append(ids, &pb.RequestID{Cell: id.GetCell(), Term: id.GetTerm(), Sequence: id.GetSequence()})
		}
	}
	var entry decodedEntry
	for _, data := range entries {
		if err := entry.decode(data); err != nil {
			return nil, err
		}
		for index := range entry.accepts {
			addID(entry.accepts[index].message.Id)
		}
		for index := range entry.started {
			addID(entry.started[index].message.Id)
		}
		for index := range entry.checkpoints {
			addID(&entry.checkpoints[index].id)
		}
		for _, intent := range entry.raw.Intents {
			for _, id := range intent.Ids {
				addID(id)
			}
		}
		for _, retry := range entry.raw.Retries {
			addID(retry.Id)
		}
		for index := range entry.completions {
			addID(&entry.completions[index].id)
		}
	}
	return ids, nil
}
