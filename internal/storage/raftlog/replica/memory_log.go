package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/wal"
)

const (
	// entryOverheadBytes approximates an entry's memory besides its data.
	entryOverheadBytes = 192
	// maxCachedReads lets two followers catch up from different indexes.
	maxCachedReads = 4
)

// memoryLog is the log as Raft sees it. It never waits for the disk: a request
// for entries that have left memory fails, and is noted so that they are read
// before Raft asks again.
type memoryLog struct {
	terms wal.Terms
	// tail is a suffix of the log.
	tail      []tailEntry
	tailBytes int
	// cachedReads are runs of committed entries, oldest read first.
	cachedReads [][]*logpb.Entry
	// missedIndex is the entry to read next, or 0.
	missedIndex uint64
	pacer       catchUpPacer
}

type tailEntry struct {
	*logpb.Entry
	isLive bool
}

func newMemoryLog(contents *wal.Contents) memoryLog {
	log := memoryLog{terms: contents.Terms}
	for _, entry := range contents.Uncommitted {
		log.tail = append(log.tail, tailEntry{Entry: entry})
		log.tailBytes += measureEntry(entry)
	}
	return log
}

func measureEntry(entry *logpb.Entry) int { return len(entry.Data) + entryOverheadBytes }

func (l *memoryLog) getTailIndex() uint64 { return l.terms.GetLastIndex() + 1 - uint64(len(l.tail)) }

func (l *memoryLog) getLastPosition() *logpb.Position {
	return l.terms.GetPosition(l.terms.GetLastIndex())
}

// sliceTail returns the entries from index on. index must be in the tail or
// right after it.
func (l *memoryLog) sliceTail(index uint64) []tailEntry { return l.tail[index-l.getTailIndex():] }

// putEntry makes entry the last one.
func (l *memoryLog) putEntry(entry *logpb.Entry, isLive bool) {
	replaced := l.sliceTail(entry.Index)
	for _, old := range replaced {
		l.tailBytes -= measureEntry(old.Entry)
	}
	clear(replaced)
	l.tail = append(l.tail[:len(l.tail)-len(replaced)], tailEntry{entry, isLive})
	l.tailBytes += measureEntry(entry)
	l.pacer.appendedBytes += measureEntry(entry)
	l.terms.Put(entry.Index, entry.Term)
}

func (l *memoryLog) reset(base *logpb.Position) {
	*l = memoryLog{}
	l.terms.Reset(base)
}

// evictEntries shrinks the tail toward maxBytes, keeping entries after lastIndex.
func (l *memoryLog) evictEntries(lastIndex uint64, maxBytes int) {
	for l.tailBytes > maxBytes && l.tail[0].Index <= lastIndex {
		l.tailBytes -= measureEntry(l.tail[0].Entry)
		l.tail[0] = tailEntry{}
		l.tail = l.tail[1:]
	}
}

func (l *memoryLog) cacheEntries(entries []*logpb.Entry) {
	if len(l.cachedReads) == maxCachedReads {
		l.cachedReads = slices.Delete(l.cachedReads, 0, 1)
	}
	l.cachedReads = append(l.cachedReads, entries)
}

// findEntry returns nil if the entry is not in memory.
func (l *memoryLog) findEntry(index uint64) *logpb.Entry {
	if index >= l.getTailIndex() {
		return l.sliceTail(index)[0].Entry
	}
	for _, entries := range l.cachedReads {
		if offset := index - entries[0].Index; offset < uint64(len(entries)) {
			return entries[offset]
		}
	}
	return nil
}

// raftStorage adapts a memoryLog to raft.Storage.
type raftStorage struct {
	log       *memoryLog
	hardState *raftpb.HardState
	confState *raftpb.ConfState
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.confState, nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.terms.GetBaseIndex() + 1, nil }
func (s raftStorage) LastIndex() (uint64, error)  { return s.log.terms.GetLastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch terms := &s.log.terms; {
	case index < terms.GetBaseIndex():
		return 0, raft.ErrCompacted
	case index > terms.GetLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return terms.GetTerm(index), nil
	}
}

func (s raftStorage) Entries(firstIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	var totalBytes int
	for index := firstIndex; index < endIndex && !s.log.pacer.isPaused(firstIndex); index++ {
		entry := s.log.findEntry(index)
		if entry == nil {
			s.log.missedIndex = index
			break
		}
		if uint64(totalBytes+measureEntry(entry)) > maxBytes && len(entries) > 0 {
			break
		}
		entries, totalBytes = append(entries, convertEntryToRaft(entry)), totalBytes+measureEntry(entry)
	}
	s.log.pacer.charge(firstIndex, totalBytes)
	if len(entries) == 0 {
		// Only replication asks for such entries. It falls back to Snapshot, and
		// tries again at the follower's next response. Raft's own reads start after
		// the commit index, where no entry is paced or missing.
		return nil, raft.ErrCompacted
	}
	return entries, nil
}

// Snapshot never succeeds: snapshots are streamed beside Raft, which sees only
// the acknowledgement that FinishSnapshot gives it.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
