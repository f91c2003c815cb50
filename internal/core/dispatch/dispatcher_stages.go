package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file starts, runs and retires the stages that are placed on a Dispatcher.

const (
	// A host that is stopping waits maxLeavingTime for its batches, and then passes their items on.
	maxLeavingTime = time.Second
	// For settlingTime after a stage arrives, its hops show the move and not the host: a backlog,
	// and a virtual machine that is slow until its hypervisor has adapted to the load.
	settlingTime = 2 * time.Second
	// summaryLifetime lets the leaders of all cells share one summary.
	summaryLifetime = scheduler.ExchangeInterval * 3 / 4
)

// hostedStage is one stay of a stage, or of a group, on this host.
type hostedStage struct {
	id        uint32
	unitIndex int
	epoch     uint64
	startedAt time.Duration
	scheduler *scheduler.Stage
	sessions  []*workerSession
	// isTransactional has an element for each stage of the unit.
	isTransactional []bool

	// items holds the queued and running requests, and outputBytes sums their CountOutputBytes.
	items       hashindex.Index[itemKey, item]
	outputBytes int
	// awaitingIntent holds the at_most_once batches that have not been sent, oldest first.
	awaitingIntent []*batch

	summary      []byte
	summarizedAt time.Duration

	// A retired stage starts no batch. It is closed when it has no item.
	isRetired, isClosed bool
}

// item is a request's visit to a hostedStage.
type item struct {
	scheduled scheduler.Request
	// message belongs to the visit, and is nil once that has ended, although the scheduler
	// may still refer to it. outputBytes is its CountOutputBytes.
	message     *wire.Item
	outputBytes int
	entry       hashindex.Entry[itemKey, item]
	// lastError is the most recent retryable error.
	lastError *pb.Error
}

// itemKey is the same for all copies that started from one checkpoint of a request.
type itemKey struct {
	RequestID
	cell, base uint32
}

func getItemKey(message *wire.Item) itemKey {
	return itemKey{getRequestID(message), message.Cell, message.Base}
}

func getItem(scheduled *scheduler.Request) *item {
	return scheduled.Owner.(*item) // enqueue sets every owner
}

func (d *Dispatcher) getUnit(stage *hostedStage) route.Unit { return d.table.Units[stage.unitIndex] }

func (d *Dispatcher) isAtMostOnce(stage *hostedStage) bool {
	return d.getUnit(stage).Stage.Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
}

func (d *Dispatcher) findActiveStage(id uint32) *hostedStage {
	for _, stage := range d.stages {
		if stage.id == id && !stage.isRetired {
			return stage
		}
	}
	return nil
}

// applyPlacements makes the stages, the links and the workers follow d.placements.
func (d *Dispatcher) applyPlacements(now time.Duration) {
	if d.table == nil {
		return
	}
	for _, placement := range d.placements {
		stage, isHere := d.findActiveStage(placement.Stage), placement.Address == d.config.Address
		if stage != nil && (!isHere || stage.epoch != placement.Epoch) {
			d.retireStage(now, stage)
		}
		if isHere && (stage == nil || stage.isRetired) && now < d.getLeaseEnd() {
			d.startStage(now, placement)
		}
	}
	if slices.Equal(d.placements, d.announced) {
		return
	}
	addresses := []string{}
	for _, placement := range d.placements {
		addresses = append(addresses, listAddresses(placement)...)
	}
	// Closing a link before its acknowledgements would replay items that have arrived.
	for address, link := range d.peerLinks {
		if slices.ContainsFunc(d.outboxes, func(box *outbox) bool { return box.awaitsAcknowledgement(link) }) {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	d.pending.PeerAddresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == d.config.Address })
	d.announced, d.receivedAt = d.placements, now
	d.redirectOutboxes(now)
	for _, worker := range d.workers {
		d.sendDirectory(worker)
	}
}

func (d *Dispatcher) startStage(now time.Duration, placement *wire.Placement) {
	unitIndex, found := d.table.FindUnit(placement.Stage)
	if !found {
		return
	}
	stage := &hostedStage{
		id: placement.Stage, unitIndex: unitIndex, epoch: placement.Epoch, startedAt: now,
		scheduler: scheduler.NewStage(d.table.Fused, unitIndex, selectPolicy(d.config.ParsePolicy, d.table.Chain)),
	}
	for _, member := range d.table.ListMembers(unitIndex) {
		stage.isTransactional = append(stage.isTransactional, member.Effect == pb.EffectMode_EFFECT_MODE_TRANSACTIONAL)
	}
	d.stages = append(d.stages, stage)
	d.applyPlan(now, stage)
	d.announceClaim(stage)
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

// retireStage leaves the running batches to finish. The workers return the others.
func (d *Dispatcher) retireStage(now time.Duration, stage *hostedStage) {
	if stage.isRetired {
		return
	}
	stage.isRetired = true
	for _, session := range stage.sessions {
		stage.scheduler.DrainWorker(now, session.scheduled)
		d.withdrawUnsentBatches(now, session)
	}
	d.announceClaim(stage)
}

// enqueue drops an item whose route does not lead through stage. It also drops a second copy:
// each move of a backlog can double it, and a longer backlog causes more moves.
func (d *Dispatcher) enqueue(now time.Duration, stage *hostedStage, message *wire.Item) {
	if message.Cell >= maxCellCount || len(message.Route) < d.getUnit(stage).Count || message.Route[0] != stage.id {
		return
	}
	key := getItemKey(message)
	if stage.items.Find(key.computeHash(), key) != nil {
		return
	}
	if !d.config.OwnsMessages {
		message = cloneWork(message)
	}
	added := &item{message: message, outputBytes: CountOutputBytes(message)}
	stage.items.Insert(key.computeHash(), key, added, &added.entry)
	stage.outputBytes += added.outputBytes

	request := &added.scheduled
	request.Owner, request.SizeBytes, request.Type, request.History = added, message.SizeBytes, message.Type, readHistory(message)
	request.Bytes, request.Tier = len(message.Accept)+len(message.Input), scheduler.NewTier(message.Tier)
	// A new stream's first requests may overtake the chain that has it.
	request.Stream = min(int(message.Stream), len(d.table.Chain.Streams)-1)
	if cell := d.getCell(message.Cell); cell.term != 0 {
		request.Deadline = wire.FromMicroseconds(message.DueClockUs) - cell.clockOffset
	} else {
		request.Deadline = now + request.History.TotalTime
	}
	if retry := message.Retry; retry != nil && retry.Step == message.Step {
		request.LostAttempts, request.FailedAttempts = int(retry.LostAttempts), int(retry.FailedAttempts)
	}
	stage.scheduler.Enqueue(now, request)
}

// removeItem ends a visit, and returns its message, or nil if it had ended.
func (s *hostedStage) removeItem(removed *item) *wire.Item {
	message := removed.message
	if message != nil {
		s.items.Remove(&removed.entry)
		s.outputBytes -= removed.outputBytes
		removed.message = nil
	}
	return message
}

// runStage carries out the scheduler's decisions, and returns the time of the next call.
func (d *Dispatcher) runStage(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	d.releaseBatches(now, stage)
	decisions := stage.scheduler.Schedule(now)
	wakeAt = decisions.WakeAt
	for _, scheduled := range decisions.Batches {
		if !d.startBatch(now, stage, scheduled) {
			wakeAt = now
		}
	}
	for _, retried := range decisions.Retried {
		if message := getItem(retried).message; message != nil {
			d.report(now, wire.ItemKind_ITEM_KIND_RETRY, message).Retry = countAttempts(getItem(retried))
		}
	}
	for _, failure := range decisions.Failures {
		d.failItem(now, stage, getItem(failure.Request), failure.Code)
	}
	for _, scheduled := range decisions.Revocations {
		d.revokeBatch(now, scheduled)
		wakeAt = now // an unsent batch has gone back to its queue
	}
	if len(stage.awaitingIntent) > 0 {
		wakeAt = min(wakeAt, stage.awaitingIntent[0].expiresAt)
	}
	if stage.isRetired {
		wakeAt = min(wakeAt, d.drainStage(now, stage))
	}
	return wakeAt
}

// drainStage passes the waiting items of a retired stage to its successor, and returns the
// time of the next call.
func (d *Dispatcher) drainStage(now time.Duration, stage *hostedStage) (wakeAt time.Duration) {
	var moved []*item
	for _, request := range stage.scheduler.TakeQueued(now) {
		moved = append(moved, getItem(request))
	}
	// The result of an at_most_once batch cannot be recomputed, so only its timeout ends the wait.
	if wakeAt = Never; !d.isAtMostOnce(stage) {
		wakeAt = d.leaveAt
	}
	if now >= wakeAt {
		moved = slices.Collect(stage.items.All())
	}
	for _, next := range moved {
		if next.message != nil {
			message := copyWork(&wire.Item{}, next.message, next.scheduled.History)
			if next.scheduled.LostAttempts+next.scheduled.FailedAttempts > 0 {
				message.Retry = mergeRetries(message.Retry, countAttempts(next))
			}
			stage.removeItem(next)
			d.deliver(now, stage.id, message)
		}
	}
	if stage.items.Len() > 0 {
		return wakeAt
	}
	stage.isClosed = true
	for _, session := range stage.sessions {
		session.worker.sessions = slices.DeleteFunc(session.worker.sessions, func(other *workerSession) bool { return other == session })
	}
	d.releaseWorkers(stage.id)
	return Never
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
