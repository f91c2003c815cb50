package wal

import (
	"slices"
	"sort"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// Terms records the extent of a log and the term of each entry, as one run per
// term. The zero value is an empty log that starts at index 1.
type Terms struct {
	// base is the index before the first entry. Its term is known too.
	base, last uint64
	// runs is sorted by index. An index before the first run has term 0.
	runs []termRun
}

type termRun struct{ firstIndex, term uint64 }

// GetBaseIndex returns the index before the first entry.
func (t *Terms) GetBaseIndex() uint64 { return t.base }

// GetLastIndex returns the last entry's index, or the base of an empty log.
func (t *Terms) GetLastIndex() uint64 { return t.last }

// GetTerm returns the term at index, which must be in [base, last].
func (t *Terms) GetTerm(index uint64) uint64 {
	if count := t.countRuns(index); count > 0 {
		return t.runs[count-1].term
	}
	return 0
}

// GetPosition returns index, which must be in [base, last], with its term.
func (t *Terms) GetPosition(index uint64) *logpb.Position {
	return &logpb.Position{Index: index, Term: t.GetTerm(index)}
}

// Contains reports whether position is an entry of the log or its base.
func (t *Terms) Contains(position *logpb.Position) bool {
	index := position.GetIndex()
	return t.base <= index && index <= t.last && t.GetTerm(index) == position.GetTerm()
}

// Reset empties the log, which continues after base.
func (t *Terms) Reset(base *logpb.Position) {
	*t = Terms{base: base.GetIndex(), last: base.GetIndex(), runs: []termRun{{base.GetIndex(), base.GetTerm()}}}
}

// Put makes the given entry the last one. index must be in (base, last+1].
func (t *Terms) Put(index, term uint64) {
	t.truncate(index - 1)
	if t.GetTerm(index-1) != term {
		t.runs = append(t.runs, termRun{index, term})
	}
	t.last = index
}

func (t *Terms) truncate(lastIndex uint64) {
	t.runs, t.last = t.runs[:t.countRuns(lastIndex)], lastIndex
}

// Compact moves the base forward to index, which must not exceed last.
func (t *Terms) Compact(index uint64) {
	t.base = max(t.base, index)
	t.runs = slices.Delete(t.runs, 0, max(t.countRuns(t.base)-1, 0))
}

// countRuns returns the number of runs that start at or before index.
func (t *Terms) countRuns(index uint64) int {
	return sort.Search(len(t.runs), func(i int) bool { return t.runs[i].firstIndex > index })
}
