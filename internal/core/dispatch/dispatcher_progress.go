package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file answers a leader's ProgressQuery.

const (
	// A backlogSample has about maxBacklogSamples requests, and is taken anew after backlogSampleLifetime, or as seldom as an inventory.
	maxBacklogSamples     = 1024
	backlogSampleLifetime = 100 * time.Millisecond
	maxQuotedErrorRunes   = 200
)

// backlogSample is a systematic sample of a stage's queue, by deadline.
type backlogSample struct {
	entries []backlogEntry
	// stride is the number of requests that each entry stands for.
	stride    int
	expiresAt time.Duration
}

type backlogEntry struct {
	deadline time.Duration
	// work is the cost of this entry and of all earlier ones.
	work time.Duration
}

// stageInspection holds what the answers about one stage share.
type stageInspection struct {
	stage  *hostedStage
	table  *route.Table
	config *pb.Stage
	now    time.Duration
	// batches has a key for each request in question. The value is nil for one that is in no live batch.
	batches     map[*scheduler.Request]*batch
	freeAt      time.Duration
	isPredicted bool
}

func (d *Dispatcher) answerProgressQuery(now time.Duration, cell *cellSession, query *wire.ProgressQuery) {
	answer := &wire.ProgressAnswer{Round: query.Round}
	for _, stage := range d.stages {
		if query.NeedsBusyWorkers {
			answer.Stages = append(answer.Stages, &wire.StageWorkers{Stage: d.getConfig(stage).Name, Streams: d.countBusyWorkers(now, stage)})
		}
		var visits []*item
		first := len(answer.Items)
		for index, asked := range query.Items {
			key := getItemKey(asked)
			if visit := stage.items.Find(key.computeHash(), key); visit != nil {
				visits = append(visits, visit)
				answer.Items = append(answer.Items, &wire.ItemProgress{Index: uint32(index), Step: visit.message.Step})
			}
		}
		if len(visits) == 0 {
			continue
		}
		inspection := d.inspectStage(now, stage, visits)
		for index, visit := range visits {
			answer.Items[first+index].Progress = inspection.describeVisit(visit)
		}
	}
	d.send(cell.link, &wire.DispatchMessage{Term: cell.term, ProgressAnswer: answer})
}

// listLiveBatches returns each slot's batches in the order in which it runs them.
func (s *hostedStage) listLiveBatches() (batches []*batch) {
	for _, worker := range s.pool.links {
		for session := range worker.listSessions {
			for _, open := range session.batches {
				if session.stage == s && open.scheduled.IsLive() {
					batches = append(batches, open)
				}
			}
		}
	}
	return batches
}

// listLiveBatchesOf returns at least the live batches that have any of visits. A search of all would load every running item.
func (s *hostedStage) listLiveBatchesOf(visits []*item) (batches []*batch) {
	for _, visit := range visits {
		switch last := visit.lastBatch; {
		case visit.batchCount > 1:
			return s.listLiveBatches()
		case last != nil && last.scheduled.IsLive() && slices.Contains(last.session.batches, last) && !slices.Contains(batches, last):
			batches = append(batches, last)
		}
	}
	return batches
}

func (b *batch) isRunning() bool { return b.isSent && b.session.batches[0] == b }

func (b *batch) getRunTime(now time.Duration) time.Duration {
	return max(now-b.scheduled.EstimateStartTime(), time.Microsecond)
}

func (d *Dispatcher) inspectStage(now time.Duration, stage *hostedStage, visits []*item) *stageInspection {
	inspection := &stageInspection{stage: stage, table: d.table, config: d.getConfig(stage), now: now, batches: map[*scheduler.Request]*batch{}}
	inspection.freeAt, inspection.isPredicted = stage.scheduler.EstimateFreeTime(now)
	for _, visit := range visits {
		inspection.batches[&visit.scheduled] = nil
	}
	for _, open := range stage.listLiveBatchesOf(visits) {
		for index := range open.scheduled.Items {
			request := open.scheduled.Items[index].Request
			// Of a hedged request's batches, the newest says the most.
			if other, isAsked := inspection.batches[request]; isAsked && !open.isDenied(index) && (other == nil || other.id < open.id) {
				inspection.batches[request] = open
			}
		}
	}
	return inspection
}

// isDenied reports whether the batch was sent without the item at index.
func (b *batch) isDenied(index int) bool { return b.isSent && b.isOmitted(index) }

func (d *Dispatcher) countBusyWorkers(now time.Duration, stage *hostedStage) []*pb.StreamWorkers {
	var busy []*pb.StreamWorkers
	for _, open := range stage.listLiveBatches() {
		var counted []int
		for index := range open.scheduled.Items {
			stream := open.scheduled.Items[index].Request.Stream
			if open.isRunning() && !slices.Contains(counted, stream) {
				counted = append(counted, stream)
				busy = append(busy, &pb.StreamWorkers{Stream: d.table.Chain.Streams[stream].Name, WorkerCount: 1, LongestRunUs: open.getRunTime(now).Microseconds()})
			}
		}
	}
	return sumBusyWorkers(busy)
}

// sumBusyWorkers returns one new entry for each stream of entries, most workers first.
func sumBusyWorkers(entries []*pb.StreamWorkers) []*pb.StreamWorkers {
	sums := map[string]*pb.StreamWorkers{}
	for _, entry := range entries {
		sum := sums[entry.Stream]
		if sum == nil {
			sum = &pb.StreamWorkers{Stream: entry.Stream}
			sums[entry.Stream] = sum
		}
		sum.WorkerCount, sum.LongestRunUs = sum.WorkerCount+entry.WorkerCount, max(sum.LongestRunUs, entry.LongestRunUs)
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b *pb.StreamWorkers) int {
		return cmp.Or(cmp.Compare(b.WorkerCount, a.WorkerCount), cmp.Compare(a.Stream, b.Stream))
	})
}

func (i *stageInspection) describeVisit(visit *item) *pb.Progress {
	request, open := &visit.scheduled, i.batches[&visit.scheduled]
	progress := &pb.Progress{
		State: pb.ProgressState_PROGRESS_STATE_QUEUED, Stage: i.config.Name, Attempt: uint32(request.CountAttempts()),
		StateAgeUs: max((i.now - request.EnqueuedAt()).Microseconds(), 1),
	}
	if open == nil {
		i.describeQueued(visit, progress)
		return progress
	}
	worker := open.session.slot.worker
	resultAt, isPredicted := open.scheduled.EstimateResultTime(i.now)
	switch {
	case worker.isSilent:
		return &pb.Progress{Detail: fmt.Sprintf("worker %q of stage %q has the request, and does not answer", worker.hello.Name, i.config.Name)}
	case !open.isSent && open.session.batches[0] == open:
		progress.State, progress.Detail, progress.StateAgeUs = pb.ProgressState_PROGRESS_STATE_COMMITTING, "the log is committing the intent to run it", 0
	case !open.isRunning():
		progress.Detail = fmt.Sprintf("it is next on worker %q", worker.hello.Name)
		_, isPreviousPredicted := open.session.batches[0].scheduled.EstimateResultTime(i.now)
		isPredicted = isPredicted && isPreviousPredicted
	default:
		progress.State, progress.StateAgeUs = pb.ProgressState_PROGRESS_STATE_RUNNING, open.getRunTime(i.now).Microseconds()
		progress.Worker, progress.WorkerVersion = worker.hello.Name, worker.getVersion(i.stage.pool)
		if names := open.listLaterStageNames(i.table); len(names) > 0 {
			progress.Detail = fmt.Sprintf("its batch continues on the worker through %s, and may have reached any of those", strings.Join(names, ", "))
		}
	}
	if isPredicted {
		progress.EstimatedRemainingUs = max((resultAt - i.now).Microseconds(), 1)
	}
	return progress
}

// describeQueued names no other stream.
func (i *stageInspection) describeQueued(visit *item, progress *pb.Progress) {
	request := &visit.scheduled
	progress.Attempt++
	switch {
	case i.config.Held:
		progress.State, progress.Detail = pb.ProgressState_PROGRESS_STATE_HELD, heldDetail
		return
	case request.CountAttempts() > 0:
		progress.State, progress.Detail = pb.ProgressState_PROGRESS_STATE_WAITING_FOR_RETRY, "the last attempt gave no result"
		if visit.lastError != nil {
			progress.Detail = fmt.Sprintf("the last error was %.*q", maxQuotedErrorRunes, visit.lastError.Message)
		}
	case i.stage.joinedCount == 0:
		progress.Detail = "its dispatcher has no worker: the stage has none, or they are busy for another dispatcher"
	case i.stage.scheduler.AreWorkersPaused(i.now, request.Stream):
		progress.Detail = "its workers pause for the delay that the stage's handler has asked for"
	default:
		ahead := i.stage.estimateQueueAhead(i.now, visit)
		progress.Detail = fmt.Sprintf("it waits for a worker (workers: %d, requests ahead: about %d)", i.stage.joinedCount, ahead.Count)
		if i.isPredicted {
			progress.EstimatedRemainingUs = max((i.freeAt - i.now + i.stage.scheduler.EstimateServiceTime(request, ahead)).Microseconds(), 1)
		}
	}
	if i.stage.joinedCount == 0 && progress.State == pb.ProgressState_PROGRESS_STATE_WAITING_FOR_RETRY {
		progress.Detail += ", and its dispatcher has no worker"
	}
}

// estimateQueueAhead returns the queued requests that are due before visit. A part counts the others too, since its parent waits for all.
func (s *hostedStage) estimateQueueAhead(now time.Duration, visit *item) scheduler.TierLoad {
	deadline := visit.scheduled.Deadline
	if visit.id.Term>>partStepShift != 0 {
		deadline += time.Millisecond // the estimate of its cell's clock varies
	}
	if s.backlog == nil || now >= s.backlog.expiresAt {
		s.backlog = s.sampleBacklog(now)
	}
	entries, stride := s.backlog.entries, s.backlog.stride
	count, _ := slices.BinarySearchFunc(entries, deadline, func(entry backlogEntry, target time.Duration) int { return cmp.Compare(entry.deadline, target) })
	if count == 0 {
		return scheduler.TierLoad{}
	}
	return scheduler.TierLoad{Count: int64(count * stride), Work: entries[count-1].work * time.Duration(stride)}
}

func (s *hostedStage) sampleBacklog(now time.Duration) *backlogSample {
	itemCount, queuedCount := s.items.Len(), 0
	sample := &backlogSample{
		stride: itemCount/maxBacklogSamples + 1, expiresAt: now + max(backlogSampleLifetime, time.Duration(itemCount)*inventoryTimePerRequest),
	}
	for visit := range s.items.All() {
		if visit.scheduled.CountLiveAttempts() > 0 {
			continue
		}
		if queuedCount%sample.stride == 0 {
			sample.entries = append(sample.entries, backlogEntry{visit.scheduled.Deadline, visit.scheduled.Cost()})
		}
		queuedCount++
	}
	slices.SortFunc(sample.entries, func(a, b backlogEntry) int { return cmp.Compare(a.deadline, b.deadline) })
	for index := 1; index < len(sample.entries); index++ {
		sample.entries[index].work += sample.entries[index-1].work
	}
	return sample
}
