package dispatch

import (
	"iter"
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// Background requests wait on disk, where only the caller can read them. This file decides how many of them a stream may
// start: enough to keep the spare workers busy. It is the stages that keep those behind all other requests.

const (
	// StartInterval is the least time between two calls of ListStartLimits.
	StartInterval = 10 * time.Millisecond
	// maxStartedCount and 1/startedMemoryDivisor of the memory budget bound what a new leader must rebuild.
	maxStartedCount      = 1 << 15
	startedMemoryDivisor = 8
	// maxRoundBytes bounds the log entry of one round of starts, which the entries of other requests wait behind.
	maxRoundBytes = 1 << 20
	// refillTime covers a round of starts and the wait for a full batch.
	refillTime = 100 * time.Millisecond
	// A window stops growing at a platform load of saturatedLoad, and shrinks above it.
	saturatedLoad, loadGain = 0.95, 5
	// rateTimeConstant smooths the rate that a status shows.
	rateTimeConstant = 10 * time.Second
	// backgroundTier is the wire.Item.Tier of a background request. It counts as surplus wherever only tiers matter.
	backgroundTier = uint32(wire.AdmissionKind_ADMISSION_KIND_BACKGROUND)
)

// backlog describes the background requests of one stream.
type backlog struct {
	waitingCount, waitingBytes int64
	startedCount               int
	startedBytes               int64
	// excludedCount of the started requests have isOutsideWindow.
	excludedCount int
	// groups lags waitingCount by the delay of the store.
	groups []*wire.QueueGroup

	// concurrency is the mean number of requests in batches and in transit, and recentRate that of their outcomes
	// per second. Both are as of finishedAt, and decay with timeConstant.
	concurrency, recentRate  float64
	finishedAt, timeConstant time.Duration
	// outcomeCount decays with rateTimeConstant, and has covered the time since busyAt.
	outcomeCount float64
	busyAt       time.Duration
	// partCount is the smoothed number of parts per request, or 0 before the first outcome.
	partCount float64
	// nextStartAt enforces max_rate for all starts. Retries go first, since only nextRetryAt limits them.
	nextStartAt, nextRetryAt time.Duration
	startShare
}

// backlogs is indexed by stream, as far as it reaches.
type backlogs struct {
	streams      []*backlog
	waitingCount int64
	waitingBytes int64
	startedCount int
	// hasGroups means that some stream has groups.
	hasGroups bool
}

func (b *backlogs) getStream(stream int) *backlog {
	b.streams = append(b.streams, make([]*backlog, max(stream+1-len(b.streams), 0))...)
	if b.streams[stream] == nil {
		b.streams[stream] = &backlog{timeConstant: time.Second}
	}
	return b.streams[stream]
}

// listWaiting returns the streams that have requests on disk.
func (b *backlogs) listWaiting() iter.Seq2[int, *backlog] {
	return func(yield func(int, *backlog) bool) {
		for stream, candidate := range b.streams {
			if candidate != nil && candidate.waitingCount > 0 && !yield(stream, candidate) {
				return
			}
		}
	}
}

// IsBackground reports whether r has the class background.
func (r *Request) IsBackground() bool {
	return r.AdmissionKind == wire.AdmissionKind_ADMISSION_KIND_BACKGROUND
}

func (r *Request) encodeTier() uint32 {
	if r.IsBackground() {
		return backgroundTier
	}
	return uint32(admission.SelectTier(r.AdmissionKind))
}

// AddWaiting counts requests of stream that wait on disk, with the size of their accepts.
func (l *Leader) AddWaiting(now time.Duration, stream int, count, acceptBytes int64) {
	b := l.backlogs.getStream(stream)
	b.markBusy(now)
	b.waitingCount += count
	b.waitingBytes += acceptBytes
	l.backlogs.waitingCount += count
	l.backlogs.waitingBytes += acceptBytes
}

// markBusy precedes the addition of a request.
func (b *backlog) markBusy(now time.Duration) {
	if b.waitingCount == 0 && b.startedCount == 0 && (b.outcomeCount == 0 || now-b.finishedAt > rateTimeConstant) {
		b.outcomeCount, b.busyAt = 0, now
	}
}

// CountWaiting returns the requests of all streams that wait on disk, and the size of their accepts.
func (l *Leader) CountWaiting() (count, acceptBytes int64) {
	return l.backlogs.waitingCount, l.backlogs.waitingBytes
}

// HasInteractiveRequests reports whether any unfinished request is of that class.
func (l *Leader) HasInteractiveRequests() bool {
	return l.CountUnfinishedRequests() > l.backlogs.startedCount
}

// IsBacklogFull reports whether stream has this cell's share of its max_backlog.
func (l *Leader) IsBacklogFull(stream int) bool {
	limit := l.table.Chain.Streams[stream].MaxBacklog
	return limit > 0 && uint64(l.backlogs.getStream(stream).waitingCount)*uint64(l.countClusterCells()) >= limit
}

// ClaimCancellationSpace is ClaimAcceptSpace for a start that ends r at once. Starts and their outputs leave that space, so a full cell can still shed its backlog.
func (l *Leader) ClaimCancellationSpace(r *Request) bool {
	return l.ClaimLogSpace(len(r.Accept), l.disk.marginBytes/2)
}

// SetWaitingGroups takes the ledger's summary of the queue of stream.
func (l *Leader) SetWaitingGroups(stream int, groups []*wire.QueueGroup) {
	l.backlogs.getStream(stream).groups, l.backlogs.hasGroups = groups, true
}

// StartLimit is what a stream may start now: up to Count requests, and none after they have reached Bytes.
type StartLimit struct{ Stream, Count, Bytes int }

// ListStartLimits returns the streams that may start requests. The caller passes those that are due first to Start.
// isDiskShort lets each have only one request in progress, besides those that are postponed.
func (l *Leader) ListStartLimits(now time.Duration, isDiskShort bool) (limits []StartLimit) {
	streamCount := 0
	for stream := range l.backlogs.listWaiting() {
		if !l.table.Chain.Streams[stream].IsPaused() {
			streamCount++
		}
	}
	// Outputs count only in the cell's total.
	isMemoryShort := l.CountUnfinishedBytes() > 2*l.memory.byteLimit/startedMemoryDivisor
	for stream, b := range l.backlogs.listWaiting() {
		settings := l.table.Chain.Streams[stream]
		if settings.IsPaused() {
			continue
		}
		countLimit := min(l.computeWindow(now, b)+b.excludedCount, max(maxStartedCount/streamCount, 1))
		if isDiskShort || isMemoryShort {
			countLimit = min(countLimit, 1+b.excludedCount)
		}
		if b.startedBytes >= l.memory.byteLimit/startedMemoryDivisor/int64(streamCount) {
			countLimit = 1
		}
		count := min(countLimit-b.startedCount, int(b.waitingCount))
		if interval := l.computeStartInterval(now, stream); interval > 0 {
			count = min(count, countAllowedStarts(now, &b.nextStartAt, interval))
		}
		if count > 0 {
			limits = append(limits, StartLimit{Stream: stream, Count: count})
		}
	}
	for index := range limits {
		limits[index].Bytes = maxRoundBytes/len(limits) + 1
	}
	return limits
}

// countAllowedStarts bounds the credit and the debt of nextAt. The rate may have been raised since it was set.
func countAllowedStarts(now time.Duration, nextAt *time.Duration, interval time.Duration) int {
	*nextAt = min(max(*nextAt, now-refillTime), now+interval+refillTime)
	return max(int((now-*nextAt+interval)/interval), 0)
}

// CountAllowedRetries applies the max_rate of a background stream, for which admission does not.
func (l *Leader) CountAllowedRetries(now time.Duration, stream int) int {
	interval := l.computeStartInterval(now, stream)
	if interval == 0 || !l.table.Chain.Streams[stream].IsBackground() {
		return math.MaxInt32
	}
	return countAllowedStarts(now, &l.backlogs.getStream(stream).nextRetryAt, interval)
}

func (l *Leader) chargeBackgroundRetry(now time.Duration, stream int) {
	b, interval := l.backlogs.getStream(stream), l.computeStartInterval(now, stream)
	b.nextRetryAt, b.nextStartAt = b.nextRetryAt+interval, max(b.nextStartAt, now-refillTime)+interval
	b.recordStart(now)
}

// computeWindow returns one request for each slot, plus twice those that are in progress. It doubles while nothing
// queues, and then keeps about as many requests in the queue of the slowest stage as there are in batches.
func (l *Leader) computeWindow(now time.Duration, b *backlog) int {
	stages := b.uniteRoutes()
	slotCount, platformLoad := l.planner.DescribeSlots(stages)
	slotCount /= float64(l.config.CellCount) * max(b.partCount, 1)
	if b.partCount == 0 && route.FindPartStages(l.table.Chain, stages) != 0 {
		slotCount = 0 // each request may have thousands of parts
	}
	growth := min(max(loadGain*(saturatedLoad-platformLoad), -0.25), 1)
	inProgress := b.concurrency + growth*(b.concurrency+2*refillTime.Seconds()*b.recentRate)
	return 1 + int(slotCount+max(inProgress, 0)*computeDecay(now-b.finishedAt, b.timeConstant))
}

func (b *backlog) uniteRoutes() (stages route.Set) {
	for _, group := range b.groups {
		stages |= route.Set(group.Stages)
	}
	return stages
}

func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}

// Start logs that r leaves the disk, as a RecordAccept. With a failure, r ends without running.
func (l *Leader) Start(now time.Duration, r *Request, failure *pb.Error) {
	l.track(now, r)
	l.AddWaiting(now, r.Stream, -1, -int64(len(r.Accept)))
	if failure == nil && !l.mustFailLate(now, r) {
		b := l.backlogs.getStream(r.Stream)
		b.nextStartAt += l.computeStartInterval(now, r.Stream)
		b.recordStart(now)
		l.logAccept(now, r)
		return
	}
	l.log(Record{Kind: RecordAccept, Request: r})
	if failure == nil {
		l.failLate(r)
	} else {
		l.complete(r, &wire.Item{Failure: failure})
	}
}

// trackBackground replaces admission, which must not see r.
func (l *Leader) trackBackground(now time.Duration, r *Request) {
	b := l.backlogs.getStream(r.Stream)
	b.markBusy(now)
	b.startedCount++
	l.backlogs.startedCount++
	b.startedBytes += int64(r.PayloadBytes)
	r.totalTime = r.Deadline - now
}

// excludeFromWindow lets another request start in place of r, which is postponed and may stay so until its deadline, days later.
func (l *Leader) excludeFromWindow(r *Request) {
	if r.IsPart() {
		r = r.split.parent
	}
	if r.IsBackground() && !r.isOutsideWindow {
		r.isOutsideWindow = true
		l.backlogs.getStream(r.Stream).excludedCount++
	}
}

func (l *Leader) finishBackground(now time.Duration, r *Request, outcome *wire.Item) {
	b := l.backlogs.getStream(r.Stream)
	if r.isOutsideWindow {
		b.excludedCount--
	}
	b.startedCount--
	l.backlogs.startedCount--
	b.startedBytes -= int64(r.PayloadBytes)
	startedAt := r.Deadline - r.totalTime
	serviceTime := max(now-startedAt-wire.FromMicroseconds(wire.SumQueueMicroseconds(outcome.Timings)), 0)
	if r.isOutsideWindow { // its delays were not spent in a queue or in a batch
		serviceTime = wire.FromMicroseconds(wire.SumStageMicroseconds(outcome.Timings))
	}
	kept := computeDecay(now-b.finishedAt, b.timeConstant)
	b.timeConstant += (max(serviceTime, time.Second) - b.timeConstant) / 8
	b.concurrency = kept*b.concurrency + float64(serviceTime)/float64(b.timeConstant)
	b.recentRate = kept*b.recentRate + 1/b.timeConstant.Seconds()
	b.outcomeCount = computeDecay(now-b.finishedAt, rateTimeConstant)*b.outcomeCount + 1
	b.finishedAt = now
	if partCount := max(float64(r.PartCounts.Total), 1); outcome.Failure == nil || partCount > 1 {
		b.partCount = max(partCount, b.partCount*7/8)
	}
}

// reportWaitingWork gives the planner the work on disk. The partition's other cells are taken to have as much.
func (l *Leader) reportWaitingWork(now time.Duration) {
	if !l.backlogs.hasGroups {
		return
	}
	var groups []scheduler.WaitingGroup
	cellCount := int64(l.config.CellCount)
	for stream, b := range l.backlogs.listWaiting() {
		if settings := l.table.Chain.Streams[stream]; settings.IsPaused() || settings.IsBestEffort() {
			continue
		}
		var earlierCount int64
		for _, group := range b.groups {
			earlierCount += group.Count
			groups = append(groups, scheduler.WaitingGroup{
				Stream: stream, Stages: route.Set(group.Stages), Type: group.Type, Count: cellCount * group.Count, SizeBytes: cellCount * int64(min(group.SizeBytes, 1<<56)),
				Deadline: wire.FromMicroseconds(group.DeadlineUs), TimeLeft: wire.FromMicroseconds(group.DueClockUs) - l.config.ClockOffset - now,
				MinDuration: time.Duration(min(float64(earlierCount)*float64(l.computeEqualStartInterval(stream)), float64(Never/2))),
			})
		}
	}
	l.planner.SetWaitingGroups(groups)
}

// countWaitingAtStage returns the requests on disk whose route has the stage. A nil isSelected selects all streams.
func (l *Leader) countWaitingAtStage(stage int, isSelected func(stream int) bool) (count uint64) {
	for stream, b := range l.backlogs.listWaiting() {
		for _, group := range b.groups {
			if route.Set(group.Stages).Contains(stage) && (isSelected == nil || isSelected(stream)) {
				count += uint64(group.Count)
			}
		}
	}
	return count
}

// isLimitedByWorkers reports whether further workers would let stream start its requests sooner.
func (l *Leader) isLimitedByWorkers(stream int) bool {
	settings := l.table.Chain.Streams[stream]
	return !settings.IsPaused() && settings.MaxRate == 0
}
