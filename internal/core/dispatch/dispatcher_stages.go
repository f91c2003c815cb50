package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file opens, runs and retires a Dispatcher's queues.

const (
	// A host that is stopping waits maxLeavingTime for the batches of a silent worker, and then passes their items on.
	maxLeavingTime = time.Second
	// A shard that is not active closes its queue after maxIdleTime without items or workers. The
	// next one then starts from the latest plan, and not from what this one has measured.
	maxIdleTime = time.Second
	// handoverDelay outlasts a disagreement between the rosters of two hosts.
	handoverDelay = 250 * time.Millisecond
	// summaryLifetime lets the leaders of all cells share one summary.
	summaryLifetime = scheduler.ExchangeInterval * 3 / 4
)

// hostedStage is this host's queue for a stage.
type hostedStage struct {
	pool      *workerPool
	scheduler *scheduler.Stage
	// sessionCount counts the workers' sessions, and joinedCount those that take batches.
	sessionCount, joinedCount int
	// impairedWorkers is the result of FollowLinkDelays, and unreachableCount that of countUnreachableSlots.
	impairedWorkers  float64
	unreachableCount int
	// workersVersion is that of pool when the scheduler was last told its workers.
	workersVersion uint64
	// workerRoundTrip is the recent time that a batch and its result spend in transit.
	workerRoundTrip time.Duration
	// The next search for workers is at claimAt, and starts after pool.slots[claimIndex]. One that may take a slot from
	// another stage starts after sharedClaimIndex, since the other searches move claimIndex past those slots without claiming them.
	claimAt                      time.Duration
	claimIndex, sharedClaimIndex int
	// The next comparison with the stages that share slots is at shareAt. Without any slot, the next request for one is at requestAt.
	shareAt, requestAt time.Duration
	// idleClaimAt is the earliest time for the next claim of an idle slot, and stalledAt the time since which one is needed, or Never.
	idleClaimAt, stalledAt time.Duration
	// unservedAt is the time since which LacksWorker has held, or Never.
	unservedAt time.Duration
	// No worker of the canary is redirected before canaryMovableAt.
	canaryMovableAt time.Duration
	// handoverAt is when a shard that is not active passes its queue on, or Never.
	handoverAt time.Duration
	// activeAt is when the shard was last active, or -Never.
	activeAt time.Duration
	// cutOffAt is the time since which isCutOffFromWorkers has held, or Never.
	cutOffAt time.Duration
	// usedAt is when the stage last had items or workers, or was active.
	usedAt time.Duration
	// isTransactional is that of a batch with this stage as its only member.
	isTransactional []bool

	// items holds the queued and running requests, and outputBytes sums their CountOutputBytes.
	items       hashindex.Index[itemKey, item]
	outputBytes int
	// spareVisits are zero. They are freed when the stage has no item.
	spareVisits []*item
	// outputQueues is the Dispatcher's.
	outputQueues queueSizes
	// awaitingIntent holds the at_most_once batches that have not been sent, oldest first.
	awaitingIntent []*batch

	summary      []byte
	summarizedAt time.Duration
	// backlog is nil until a client has read the progress of a queued request.
	backlog      *backlogSample
	reservedKeys quota.ReservedKeys

	// A retired stage starts no batch. It is closed when it has no item.
	isRetired, isClosed bool
}

// item is a request's visit to a hostedStage.
type item struct {
	scheduled scheduler.Request
	id        cellRequestID
	// message belongs to the visit, and is nil once that has ended, although the scheduler
	// may still refer to it. outputBytes is its CountOutputBytes.
	message     *wire.Item
	outputBytes int
	entry       hashindex.Entry[itemKey, item]
	// lastError is the most recent retryable error.
	lastError *pb.Error
	// nonce is 0, or that of the last at_most_once batch in which the visit was sent.
	nonce uint64
	// lastBatch is the last of the batchCount batches that the visit has been in.
	lastBatch  *batch
	batchCount int32
	// isCopied means that another shard was sent a copy.
	isCopied bool
	// wasUnstarted means that a worker has returned it without a result.
	wasUnstarted bool
	// wasInventoried and isDetached belong to detachWaitingItem.
	wasInventoried, isDetached bool
}

// itemKey is the same for all copies that started from one checkpoint of a request.
type itemKey struct {
	RequestID
	cell, base uint32
	capability uint64
}

func getItemKey(message *wire.Item) itemKey {
	return itemKey{getRequestID(message), message.Cell, message.Base, message.Capability}
}

func getItem(scheduled *scheduler.Request) *item {
	return scheduled.Owner.(*item) // enqueue sets every owner
}

func (d *Dispatcher) getConfig(stage *hostedStage) *pb.Stage {
	return d.table.Chain.Stages[stage.pool.index]
}

func (d *Dispatcher) isAtMostOnce(stage *hostedStage) bool {
	return d.getConfig(stage).Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
}

// openStage returns the stage of pool, which it creates if needed, or nil if pool is nil or the host is closing.
func (d *Dispatcher) openStage(now time.Duration, pool *workerPool) *hostedStage {
	if pool == nil || d.isClosing() {
		return nil
	}
	if pool.stage != nil {
		return pool.stage
	}
	stage := &hostedStage{
		pool: pool, usedAt: now, claimAt: now, idleClaimAt: now, canaryMovableAt: now, handoverAt: Never, cutOffAt: Never, unservedAt: Never,
		activeAt: -Never, stalledAt: Never, outputQueues: d.outputQueues,
		scheduler: scheduler.NewStage(d.table.Chain, pool.index, selectPolicy(d.config.ParsePolicy, d.table.Chain)),
	}
	stage.isTransactional = []bool{d.getConfig(stage).Effect == pb.EffectMode_EFFECT_MODE_TRANSACTIONAL}
	pool.stage, d.stages = stage, append(d.stages, stage)
	d.applyPlan(now, stage)
	return stage
}

// selectPolicy returns the default for a policy that parse rejects, so that no logged
// chain can stop a node.
func selectPolicy(parse scheduler.PolicyParser, chain *pb.Chain) scheduler.Policy {
	policy, err := parse(chain.Policy)
	if err != nil {
		return nil
	}
	return policy
}

// retireStage leaves the batches that the workers have to finish. It does nothing if pool has no stage.
func (d *Dispatcher) retireStage(now time.Duration, pool *workerPool) {
	if pool.stage == nil {
		return
	}
	pool.stage.isRetired, pool.stage = true, nil
	for _, worker := range pool.links {
		for _, slot := range worker.slots {
			if slot.joined != nil && slot.joined.stage.pool == pool {
				d.redirectSlot(now, slot, pool, d.config.Address)
			}
		}
	}
}

// enqueue drops an item whose route does not lead through stage, and a second copy.
func (d *Dispatcher) enqueue(now time.Duration, stage *hostedStage, message *wire.Item) {
	if message.Cell >= maxCellCount || len(message.Route) == 0 || message.Route[0] != stage.pool.stageID {
		return
	}
	if d.table.GetStage(slices.Max(message.Route)) == nil {
		return // this host's chain is too old to tell whether that stage needs a checkpoint
	}
	if stage.scheduler.HasCanary() && int(message.Stream) >= len(d.table.Chain.Streams) {
		return // it is too old to tell whether the canary may run that stream
	}
	if message.LacksPayload && needsPayload(d.table, message) {
		return
	}
	key := getItemKey(message)
	if first := stage.items.Find(key.computeHash(), key); first != nil {
		first.mergeAttempts(message)
		return
	}
	outputBytes := CountOutputBytes(message)
	if d.dropExcessOutput(now, message, outputBytes) {
		return
	}
	if !d.config.OwnsMessages {
		message = cloneWork(message)
	}
	removeUnreadPayload(d.table, message)
	added := stage.allocateVisit()
	added.id, added.message, added.outputBytes = cellRequestID{key.RequestID, key.cell}, message, outputBytes
	stage.items.Insert(key.computeHash(), key, added, &added.entry)
	stage.outputBytes += added.outputBytes
	stage.outputQueues.add(getItemQueueKey(message), 1, outputBytes)

	request := &added.scheduled
	request.Owner, request.SizeBytes, request.Type, request.History = added, message.SizeBytes, message.Type, readHistory(message)
	request.Bytes, request.Tier = len(message.Accept)+len(message.Input), quota.NewTier(message.Tier)
	request.IsBackground = message.Tier == backgroundTier
	d.load.enqueuedByteCount += request.Bytes
	request.Hash, request.WasPostponed, request.HasPassedStage = findClientID(message).computeSampleHash(), message.Retry.GetWasPostponed(), message.Step > 0
	request.WasDeclined = message.Retry.GetDeclinedStep() == message.Step+1
	if names := d.getConfig(stage).BatchBy; len(names) > 0 {
		request.BatchKey = computeBatchKey(names, message.Accept)
		request.Tier = stage.reservedKeys.LimitTier(now, message.Stream, request.BatchKey, request.Tier)
	}
	// A new stream's first requests may overtake the chain that has it.
	request.Stream = min(int(message.Stream), len(d.table.Chain.Streams)-1)
	if cell := d.getCell(message.Cell); cell.term != 0 {
		request.Deadline = wire.FromMicroseconds(message.DueClockUs) - cell.clockOffset
	} else {
		request.Deadline = now + request.History.TotalTime
	}
	added.mergeAttempts(message)
	stage.scheduler.Enqueue(now, request)
}

// mergeAttempts raises the visit's attempt counts to those that a copy has at the same stage.
func (i *item) mergeAttempts(copied *wire.Item) {
	if retry := copied.Retry; retry != nil && retry.Step == copied.Step {
		i.scheduled.LostAttempts = max(i.scheduled.LostAttempts, int(retry.LostAttempts))
		i.scheduled.FailedAttempts = max(i.scheduled.FailedAttempts, int(retry.FailedAttempts))
	}
}

// removeItem ends a visit, and returns its message, or nil if it had ended.
func (s *hostedStage) removeItem(removed *item) *wire.Item {
	message := removed.message
	if message != nil {
		s.items.Remove(&removed.entry)
		s.outputBytes -= removed.outputBytes
		s.outputQueues.add(getItemQueueKey(message), -1, removed.outputBytes)
		removed.message = nil
	}
	return message
}

// runStage carries out the scheduler's decisions, and returns the time of the next call.
func (d *Dispatcher) runStage(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	stage.updateLinkedWorkers(now)
	if stage.items.Len() > 0 {
		d.linkLaterStages(now, stage)
	}
	d.releaseBatches(now, stage)
	if stage.items.Len() == 0 {
		stage.spareVisits = nil
	}
	wakeAt = d.shareSlots(now, stage)
	decisions := stage.scheduler.Schedule(now)
	wakeAt = min(wakeAt, decisions.WakeAt)
	for _, scheduled := range decisions.Batches {
		if !d.startBatch(now, stage, scheduled) {
			wakeAt = now
		}
	}
	for _, overdue := range decisions.Overdue {
		d.pingOverdueWorker(now, getSession(overdue).slot.worker)
	}
	for _, retried := range decisions.Retried {
		if message := getItem(retried).message; message != nil {
			d.report(now, wire.ItemKind_ITEM_KIND_RETRY, message).Retry = countAttempts(getItem(retried))
		}
	}
	for _, failure := range decisions.Failures {
		d.failItem(now, stage, failure)
	}
	for _, scheduled := range decisions.Revocations {
		d.revokeBatch(now, scheduled)
		wakeAt = now // an unsent batch has gone back to its queue
	}
	for _, waiting := range stage.awaitingIntent {
		if waiting.isNext() {
			wakeAt = min(wakeAt, waiting.expiresAt)
		}
	}
	if stage.sessionCount+stage.items.Len() > 0 || stage.pool.role == wire.ShardRole_SHARD_ROLE_ACTIVE {
		stage.usedAt = now
	} else if !stage.isRetired && now-stage.usedAt >= maxIdleTime {
		d.retireStage(now, stage.pool)
	}
	if stage.isRetired {
		return min(wakeAt, d.drainStage(now, stage))
	}
	if stage.joinedCount > 0 && stage.pool.role != wire.ShardRole_SHARD_ROLE_ACTIVE {
		d.pingSiblings(stage) // until they have the workers
	}
	if d.isCutOffFromWorkers(stage.pool) {
		d.evacuateStage(now, stage)
	} else {
		stage.cutOffAt = Never
	}
	wakeAt = min(wakeAt, d.handOverQueue(now, stage))
	return min(wakeAt, d.claimWorkers(now, stage), d.claimIdleSlot(now, stage), d.pingWorkers(now, stage))
}

// drainStage passes on the waiting items of a retired stage, and returns the time of the next call.
func (d *Dispatcher) drainStage(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	d.passOnQueue(now, stage)
	// The result of an at_most_once batch cannot be recomputed, so only its timeout ends the wait.
	wakeAt = d.leaveAt
	if d.isAtMostOnce(stage) {
		wakeAt = Never
	}
	if now >= wakeAt {
		wakeAt = d.pingWorkers(now, stage)
		for _, worker := range stage.pool.links {
			if worker.isSilent {
				d.passOnBatches(now, stage, worker)
			}
		}
	}
	if stage.items.Len() > 0 {
		return wakeAt
	}
	stage.isClosed = true
	for _, worker := range stage.pool.links {
		for _, slot := range worker.slots {
			d.closeSessions(now, slot, func(session *workerSession) bool { return session.stage == stage })
		}
	}
	return Never
}

// handOverQueue gives the backlog of a shard that is not active to a better one, and returns the time of the next
// call. The workers would otherwise follow that backlog, whatever the deadlines of the new requests at the other shard.
func (d *Dispatcher) handOverQueue(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	shards, id := d.router.shards, stage.pool.stageID
	if stage.pool.role == wire.ShardRole_SHARD_ROLE_ACTIVE {
		stage.activeAt = now
	}
	// The items that were under way at a move find no worker here, and must not wait for handoverDelay.
	hasJustLostRole := stage.pool.role != wire.ShardRole_SHARD_ROLE_ACTIVE && now < stage.activeAt+handoverDelay
	switch {
	case !stage.scheduler.HasQueued(), d.isServingShard(stage.pool), !shards.IsOutranked(id), !shards.IsReachable(shards.ListShards(id)[0]):
		stage.handoverAt = Never
	case now >= stage.handoverAt, hasJustLostRole && stage.scheduler.LacksWorker():
		stage.handoverAt = Never
		d.passOnQueue(now, stage)
	default:
		stage.handoverAt = min(stage.handoverAt, now+handoverDelay)
	}
	return stage.handoverAt
}

func (d *Dispatcher) passOnQueue(now time.Duration, stage *hostedStage) {
	for _, request := range stage.scheduler.TakeQueued(now) {
		d.passOn(now, stage, getItem(request))
	}
}

// passOnBatches leaves a request with a failed attempt to the timeout of the link or the batch, since its copy would not count the running one.
func (d *Dispatcher) passOnBatches(now time.Duration, stage *hostedStage, worker *workerLink) {
	for session := range worker.listSessions {
		if session.stage != stage {
			continue
		}
		for _, open := range session.batches {
			for index := range open.scheduled.Items {
				if visit := getItem(open.scheduled.Items[index].Request); visit.scheduled.FailedAttempts == 0 {
					d.passOn(now, stage, visit)
				}
			}
		}
	}
}

// passOn ends visit, and sends its item to another queue of the stage.
func (d *Dispatcher) passOn(now time.Duration, stage *hostedStage, visit *item) {
	if visit.message == nil {
		return
	}
	message := copyVisit(visit)
	stage.removeItem(visit)
	d.deliver(now, message)
}

// copyVisit returns the item of visit, with its attempt counts, for another queue.
func copyVisit(visit *item) *wire.Item {
	message := copyWork(&wire.Item{}, visit.message, visit.scheduled.History)
	if visit.scheduled.LostAttempts+visit.scheduled.FailedAttempts > 0 {
		message.Retry = mergeRetries(message.Retry, countAttempts(visit))
	}
	return message
}

func countAttempts(counted *item) *wire.Retry {
	return &wire.Retry{
		Step: counted.message.Step, LostAttempts: uint32(counted.scheduled.LostAttempts), FailedAttempts: uint32(counted.scheduled.FailedAttempts),
	}
}

// mergeRetries returns the counts of the later step, or the higher ones of the same
// step. previous may be nil.
func mergeRetries(previous, next *wire.Retry) *wire.Retry {
	switch {
	case previous == nil || previous.Step < next.Step:
		return next
	case previous.Step > next.Step:
		return previous
	}
	return &wire.Retry{
		Step: next.Step, LostAttempts: max(previous.LostAttempts, next.LostAttempts), FailedAttempts: max(previous.FailedAttempts, next.FailedAttempts),
	}
}

func (s *hostedStage) getSummary(now time.Duration) []byte {
	if s.summary == nil || now-s.summarizedAt >= summaryLifetime {
		s.summary, _ = s.scheduler.Summarize(now).MarshalBinary() // without one, leaders keep the last
		s.summarizedAt = now
	}
	return s.summary
}
