package sim

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
)

const (
	// proposalInterval is how long records are collected into one log entry.
	proposalInterval = 500 * time.Microsecond
	// modelInterval is how often the cost model is logged for the next leader.
	modelInterval = time.Second
)

// leader drives the scheduler for one term, in the order that internal/node/cell does.
type leader struct {
	cell      *cell
	scheduler *scheduler.Scheduler
	admission *admission.Controller
	log       link
	// openEntry takes records until it is proposed; it is nil if there are none.
	openEntry       *logEntry
	uncommitted     []*logEntry
	wakeAt          time.Duration
	modelLoggedAt   time.Duration
	unfinishedBytes int64
	// deferred holds the events of a pause.
	isPaused bool
	deferred []func()
}

// logEntry holds the work that waits for one commit.
type logEntry struct {
	openedAt     time.Duration
	checkpointed []checkpoint
	completed    []*request
	onCommit     []func()
}

type checkpoint struct {
	request *request
	stage   int
}

// electLeader starts a term from what the log holds.
func (c *cell) electLeader() {
	core, err := scheduler.New(scheduler.Config{Chain: c.chain, CellCount: len(c.config.Fleet), Model: c.model, ParsePolicy: baseline.ParsePolicy})
	if err != nil {
		c.err = err
		return
	}
	l := &leader{
		cell: c, scheduler: core, admission: admission.NewController(c.chain, len(c.config.Fleet)),
		log: link{delay: c.commitDelay, blockedUntil: c.now}, wakeAt: scheduler.Never,
	}
	c.leader = l
	for r := range c.requests.listLive {
		r.stage, r.isFailed = r.logged.stage, false
		l.track(r)
		if r.logged.hasIntent {
			l.fail(r)
		} else {
			l.enqueue(r)
		}
	}
	for _, g := range c.gateways {
		g.followLeader()
	}
	for _, w := range c.workers {
		w.connect()
	}
}

// receive handles a message from a link, unless the term ends first.
func (l *leader) receive(from *link, handle func()) {
	from.send(func() { l.handleEvent(handle) })
}

func (l *leader) handleEvent(handle func()) {
	switch {
	case l.cell.leader != l:
	case l.isPaused:
		l.deferred = append(l.deferred, handle)
	default:
		handle()
		l.dispatch()
	}
}

func (l *leader) dispatch() {
	c := l.cell
	decisions := l.scheduler.Schedule(c.getNodeTime())
	for _, batch := range decisions.Batches {
		getSession(batch).startBatch(batch)
	}
	for _, batch := range decisions.Revocations {
		getSession(batch).revokeBatch(batch)
	}
	for _, retried := range decisions.Retried {
		if r := getRequest(retried); r.stage == r.logged.stage {
			r.logged.lostAttempts, r.logged.failedAttempts = retried.LostAttempts, retried.FailedAttempts
		}
	}
	for _, failure := range decisions.Failures {
		l.fail(getRequest(failure.Request))
	}
	if decisions.WakeAt < l.wakeAt {
		l.wakeAt = max(decisions.WakeAt, c.getNodeTime()+time.Microsecond)
		c.schedule(l.wakeAt-startupTime, l.wake)
	}
}

// wake ignores a timer that an earlier one has replaced.
func (l *leader) wake() {
	if l.wakeAt <= l.cell.getNodeTime() {
		l.handleEvent(func() { l.wakeAt = scheduler.Never })
	}
}

func (l *leader) grantCredit(gatewayID int, demand *wire.Demand) *wire.Grant {
	c := l.cell
	state := admission.State{Model: l.scheduler.CostModel(), Load: l.scheduler.Load(c.getNodeTime()), UnfinishedBytes: l.unfinishedBytes}
	if state.Model.IsWarm() && !c.config.AdmitAll { // refusals under a cold model say nothing about the fleet
		l.scheduler.RecordOverload(int(demand.OverloadedRequests))
	}
	if len(l.uncommitted) > 0 {
		state.CommitDelay = c.now - l.uncommitted[0].openedAt
	}
	if c.now-l.modelLoggedAt >= modelInterval {
		l.modelLoggedAt, c.model = c.now, l.scheduler.EncodeModel()
	}
	return l.admission.Grant(c.getNodeTime(), gatewayID, demand, state)
}

func (l *leader) track(r *request) {
	c := l.cell
	// The cluster does not see the hop from the client, so its deadline is late by that much.
	dueAt := r.arrival.At + startupTime + c.oneWayDelay.median + c.workload.Streams[r.arrival.Stream].Deadline()
	r.scheduled = scheduler.Request{
		Owner: r, Stream: r.arrival.Stream, SizeBytes: r.arrival.SizeBytes, Type: r.arrival.Type, Deadline: dueAt - r.transit,
	}
	r.ticket = l.admission.Track(c.getNodeTime(), r.arrival.Stream, r.scheduled.Deadline, c.workload.PayloadBytes)
	l.unfinishedBytes += int64(l.countRequestBytes())
	l.scheduler.Add(c.getNodeTime(), &r.scheduled)
}

// countRequestBytes returns the size of a payload and a stage's input.
func (l *leader) countRequestBytes() int { return 2 * l.cell.workload.PayloadBytes }

func (l *leader) accept(r *request) {
	l.track(r)
	if l.getEffect(r.stage) == pb.EffectMode_EFFECT_MODE_IDEMPOTENT {
		l.logCheckpoint(r)
	} else {
		l.enqueue(r)
	}
}

func (l *leader) getEffect(stage int) pb.EffectMode { return l.cell.chain.Stages[stage].Effect }

func (l *leader) enqueue(r *request) {
	r.scheduled.Bytes, r.scheduled.LostAttempts, r.scheduled.FailedAttempts = l.countRequestBytes(), 0, 0
	if r.stage == r.logged.stage {
		r.scheduled.LostAttempts, r.scheduled.FailedAttempts = r.logged.lostAttempts, r.logged.failedAttempts
	}
	l.scheduler.Stage(r.stage).Enqueue(l.cell.getNodeTime(), &r.scheduled)
}

// advance moves a request past the stage at which it succeeded.
func (l *leader) advance(r *request) {
	if r.stage == len(l.cell.chain.Stages)-1 {
		l.complete(r)
		return
	}
	r.stage++
	if l.getEffect(r.stage).IsExternal() || l.getEffect(r.stage-1) == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
		l.logCheckpoint(r)
	}
	if l.getEffect(r.stage) != pb.EffectMode_EFFECT_MODE_IDEMPOTENT {
		l.enqueue(r)
	}
}

// logCheckpoint makes a request's input durable. An idempotent stage waits for that.
func (l *leader) logCheckpoint(r *request) {
	entry := l.getOpenEntry()
	entry.checkpointed = append(entry.checkpointed, checkpoint{r, r.stage})
}

func (l *leader) fail(r *request) {
	r.isFailed = true
	l.complete(r)
}

func (l *leader) complete(r *request) {
	entry := l.getOpenEntry()
	entry.completed = append(entry.completed, r)
}

// getOpenEntry returns the entry that takes the next record. An idle log
// proposes it at once.
func (l *leader) getOpenEntry() *logEntry {
	if l.openEntry == nil {
		proposeAt := l.cell.now
		if count := len(l.uncommitted); count > 0 {
			proposeAt = max(proposeAt, l.uncommitted[count-1].openedAt+proposalInterval)
		}
		l.openEntry = &logEntry{openedAt: l.cell.now}
		l.uncommitted = append(l.uncommitted, l.openEntry)
		l.cell.schedule(proposeAt, func() {
			l.openEntry = nil
			l.receive(&l.log, l.commitEntry)
		})
	}
	return l.openEntry
}

func (l *leader) commitEntry() {
	c, entry := l.cell, l.uncommitted[0]
	l.uncommitted = l.uncommitted[1:]
	for _, committed := range entry.checkpointed {
		prefetch.Object(committed.request)
	}
	for _, r := range entry.completed {
		prefetch.Object(r)
	}
	for _, committed := range entry.checkpointed {
		committed.request.logged = loggedState{stage: committed.stage}
		if l.getEffect(committed.stage) == pb.EffectMode_EFFECT_MODE_IDEMPOTENT {
			l.enqueue(committed.request)
		}
	}
	for _, callback := range entry.onCommit {
		callback()
	}
	deliveredAt := c.now + c.oneWayDelay.draw() + c.oneWayDelay.draw()
	for _, r := range entry.completed {
		l.finish(r, deliveredAt)
	}
}

func (l *leader) finish(r *request, deliveredAt time.Duration) {
	c := l.cell
	l.scheduler.Finish(c.getNodeTime(), &r.scheduled)
	l.admission.Release(c.getNodeTime(), c.now-r.arrival.At, r.ticket) // links have no bandwidth here, so all time is in stages
	l.unfinishedBytes -= int64(l.countRequestBytes())
	verdict := report.OnTime
	switch {
	case r.isFailed:
		verdict = report.Failed
	case deliveredAt-r.arrival.At > c.workload.Streams[r.arrival.Stream].Deadline():
		verdict = report.Late
	}
	c.recordResult(r.arrival, verdict, deliveredAt)
	c.requests.release(r)
}
