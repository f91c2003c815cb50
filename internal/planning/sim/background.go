package sim

import (
	"cmp"
	"slices"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// backgroundCreditBytes is what a cell without other traffic grants.
	backgroundCreditBytes = 32 << 20
	// sampledGroupCount requests of a queue stand for the ledger's summary of it.
	sampledGroupCount = 32
)

// queues holds the background requests that wait on a cell's disk, by stream and in the order of their due times.
type queues struct {
	streams map[int][]*request
	// No round of starts begins before startAt.
	startAt time.Duration
}

// queueIfBackground reports whether it has queued r, which describeRequest has prepared.
func (l *leader) queueIfBackground(r *request) bool {
	if !r.IsBackground() || r.isStarted {
		return false
	}
	if l.queues.streams == nil {
		l.queues.streams = map[int][]*request{}
	}
	l.queues.streams[r.Stream] = append(l.queues.streams[r.Stream], r)
	l.core.AddWaiting(l.cluster.getNodeTime(), r.Stream, 1, int64(len(r.Accept)))
	return true
}

// sortQueues follows their recovery.
func (l *leader) sortQueues() {
	for _, queue := range l.queues.streams {
		slices.SortFunc(queue, func(a, b *request) int { return cmp.Compare(a.sequence, b.sequence) })
	}
}

// startQueued runs a round of starts if one is due, and returns the time of the next.
func (l *leader) startQueued() (wakeAt time.Duration) {
	now, q := l.cluster.getNodeTime(), &l.queues
	if waitingCount, _ := l.core.CountWaiting(); waitingCount == 0 {
		return dispatch.Never
	}
	if now < q.startAt {
		return q.startAt
	}
	q.startAt = now + dispatch.StartInterval + l.cluster.config.Platform.Commit
	for stream, queue := range q.streams {
		l.core.SetWaitingGroups(stream, l.summarizeQueue(queue))
	}
	for _, limit := range l.core.ListStartLimits(now, false) {
		queue := q.streams[limit.Stream]
		count := min(limit.Count, limit.Bytes/max(l.cluster.workload.PayloadBytes, 1)+1)
		for _, r := range queue[:count] {
			r.isStarted = true
			l.core.Start(now, &r.Request, nil)
		}
		q.streams[limit.Stream] = queue[count:]
	}
	return q.startAt
}

func (l *leader) summarizeQueue(queue []*request) (groups []*wire.QueueGroup) {
	for members := range slices.Chunk(queue, len(queue)/sampledGroupCount+1) {
		r := members[0]
		group := &wire.QueueGroup{
			DueClockUs: r.Deadline.Microseconds(), DeadlineUs: l.cluster.table.Chain.Streams[r.Stream].DeadlineUs, Type: r.Type,
			Count: int64(len(members)), SizeBytes: float64(len(members)) * float64(r.SizeBytes),
		}
		for _, id := range r.Route {
			group.Stages |= 1 << id
		}
		groups = append(groups, group)
	}
	return groups
}
