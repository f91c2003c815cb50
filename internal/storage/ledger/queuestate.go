package ledger

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// A background request waits in its stream's queue on disk until an entry starts it, and is an unfinished request
// from then on. That entry repeats the accept, so applying it reads nothing. The state only counts the waiting requests.

const (
	// A group covers at least minCoarseStepUS, about 71 minutes, in a queue with many groups.
	minCoarseStepUS = 1 << 32
	// A queue with maxTypedGroups adds no group for a type, and one with maxFineGroups only coarse ones.
	maxTypedGroups, maxFineGroups = 128, 512
)

type groupKey struct {
	dueClockUS, deadlineUS int64
	stages                 uint32
	documentType           string
}

type groupTotals struct {
	count     int64
	sizeBytes float64
}

// queueState counts the waiting requests of one stream. It has at least one.
type queueState struct {
	count, acceptBytes int64
	groups             map[groupKey]groupTotals
	// saved is immutable, and nil after a change.
	saved *wire.QueueState
}

// queueStates is indexed by the stream's name.
type queueStates map[string]*queueState

func loadQueues(saved []*wire.QueueState) queueStates {
	queues := queueStates{}
	for _, source := range saved {
		queue := &queueState{count: source.Count, acceptBytes: source.AcceptBytes, groups: map[groupKey]groupTotals{}}
		for _, group := range source.Groups {
			queue.groups[groupKey{group.DueClockUs, group.DeadlineUs, group.Stages, strings.Clone(group.Type)}] = groupTotals{group.Count, group.SizeBytes}
		}
		queues[strings.Clone(source.Stream)] = queue
	}
	return queues
}

// save returns immutable summaries, ordered by stream.
func (q queueStates) save() (saved []*wire.QueueState) {
	if len(q) == 0 {
		return nil
	}
	for _, stream := range slices.Sorted(maps.Keys(q)) {
		queue := q[stream]
		if queue.saved == nil {
			queue.saved = &wire.QueueState{Stream: stream, Count: queue.count, AcceptBytes: queue.acceptBytes, Groups: queue.listGroups()}
		}
		saved = append(saved, queue.saved)
	}
	return saved
}

func (q *queueState) listGroups() (groups []*wire.QueueGroup) {
	for key, totals := range q.groups {
		groups = append(groups, &wire.QueueGroup{
			DueClockUs: key.dueClockUS, DeadlineUs: key.deadlineUS, Stages: key.stages, Type: key.documentType, Count: totals.count, SizeBytes: totals.sizeBytes,
		})
	}
	slices.SortFunc(groups, func(a, b *wire.QueueGroup) int {
		return cmp.Or(cmp.Compare(a.DueClockUs, b.DueClockUs), cmp.Compare(a.DeadlineUs, b.DeadlineUs), cmp.Compare(a.Stages, b.Stages), strings.Compare(a.Type, b.Type))
	})
	return groups
}

// listGroupKeys returns the groups that can count accept. Each includes the requests of the one before it.
func listGroupKeys(accept *wire.Accept) [3]groupKey {
	deadlineUS := int64(1) << (bits.Len64(uint64(max(accept.DeadlineUs, 1<<wire.DueStepBits))) - 1)
	stepUS := deadlineUS >> wire.DueStepBits
	var stages route.Set
	for _, id := range accept.Route {
		stages |= 1 << id
	}
	fine := groupKey{dueClockUS: accept.QueueClockUs &^ (stepUS - 1), deadlineUS: deadlineUS, stages: uint32(stages)}
	typed, coarse := fine, fine
	typed.documentType = accept.Request.Type
	coarse.dueClockUS &^= minCoarseStepUS - 1
	return [...]groupKey{typed, fine, coarse}
}

func (q queueStates) add(accept *decodedAccept) {
	request := accept.message.Request
	queue := q[request.Stream]
	if queue == nil {
		queue = &queueState{groups: map[groupKey]groupTotals{}}
		q[strings.Clone(request.Stream)] = queue
	}
	queue.count++
	queue.acceptBytes += int64(len(accept.data))
	queue.saved = nil
	keys := listGroupKeys(accept.message)
	key := keys[2]
	if queue.groups[keys[0]].count > 0 || len(queue.groups) < maxTypedGroups {
		key = keys[0]
	} else if queue.groups[keys[1]].count > 0 || len(queue.groups) < maxFineGroups {
		key = keys[1]
	}
	key.documentType = strings.Clone(key.documentType) // it aliases the entry
	totals := queue.groups[key]
	queue.groups[key] = groupTotals{totals.count + 1, totals.sizeBytes + float64(request.SizeBytes)}
}

// remove takes accept from the narrowest of its groups that exists. That may have counted another request, for which the wider group then stands.
func (q queueStates) remove(accept *decodedAccept) {
	request := accept.message.Request
	queue := q[request.Stream]
	if queue == nil || queue.count == 1 {
		delete(q, request.Stream)
		return
	}
	queue.count--
	queue.acceptBytes -= int64(len(accept.data))
	queue.saved = nil
	for _, key := range listGroupKeys(accept.message) {
		switch totals := queue.groups[key]; totals.count {
		case 0:
			continue
		case 1:
			delete(queue.groups, key)
		default:
			key.documentType = strings.Clone(key.documentType) // an assignment replaces the stored key
			queue.groups[key] = groupTotals{totals.count - 1, max(totals.sizeBytes-float64(request.SizeBytes), 0)}
		}
		return
	}
}

func (s *state) applyQueueChanges(entry *decodedEntry) {
	for index := range entry.queued {
		s.queues.add(&entry.queued[index])
	}
	for index := range entry.started {
		s.queues.remove(&entry.started[index])
		s.addRequest(&entry.started[index])
	}
	s.doubtTerm = max(s.doubtTerm, entry.raw.DoubtTerm)
}

// ListQueues returns immutable summaries of the streams that have waiting requests at StoredIndex, ordered by name.
func (l *Ledger) ListQueues() []*wire.QueueState { return l.progress.stored.Load().queues }

// HasQueue reports whether ListQueues has stream.
func (l *Ledger) HasQueue(stream string) bool { return findQueue(l.ListQueues(), stream) != nil }

// findQueue returns nil if queues, which is ordered by name, lacks stream.
func findQueue(queues []*wire.QueueState, stream string) *wire.QueueState {
	index, isFound := slices.BinarySearchFunc(queues, stream, func(queue *wire.QueueState, name string) int { return strings.Compare(queue.Stream, name) })
	if !isFound {
		return nil
	}
	return queues[index]
}

// GetDoubtTerm returns the highest wire.LogEntry.DoubtTerm up to StoredIndex.
func (l *Ledger) GetDoubtTerm() uint64 { return l.progress.stored.Load().doubtTerm }
