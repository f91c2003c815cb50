package simulation

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/placement"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/protocol/wire"
)

// clientTransit is how long before its deadline a request should be finished.
const clientTransit = 10 * time.Millisecond

// cell models a replicated log. A term's records commit in order, and when it ends, any
// prefix of the others survives. Its leader may run on without knowing that.
type cell struct {
	world *world
	index int
	term  uint64
	chain *pb.Chain
	// sourceVersion is the version that the world's table had with the content of chain.
	sourceVersion uint64
	// leader is nil during an election.
	leader     *leader
	unfinished map[dispatch.RequestID]*request
	// submitted is indexed by sequence.
	submitted []*request
	parts     map[dispatch.RequestID]*request
	// Nothing commits before stalledUntil.
	stalledUntil time.Duration
}

// member is a log node's side of the dispatchers' links for one cell.
type member struct {
	host      *host
	cell      *cell
	endpoints []*endpoint
	// leader may be deposed.
	leader *leader
}

type leader struct {
	dispatched map[*request]*dispatch.Request
	*member
	term uint64
	core *dispatch.Leader
	// chain is that of core.
	chain *pb.Chain
	// records holds all that the term has proposed. The first committedCount have committed,
	// and core knows that of the first appliedCount.
	records                      []proposedRecord
	committedCount, appliedCount int
	recoveredRetries             map[dispatch.RequestID]*wire.Retry
	progress                     map[*request]reportedProgress
}

// proposedRecord has a copy of the item, as an entry does once it is encoded.
type proposedRecord struct {
	dispatch.Record
	encodedItem *wire.Item
}

func (m *member) serveLink(end *endpoint) {
	m.endpoints = append(m.endpoints, end)
	listen(end, func(received *wire.DispatchMessage) {
		if l := m.leader; l != nil && l.term == received.Term {
			l.observeProgress(received.Transfer.GetItems())
			l.core.HandleMessage(m.host.getTime(), end.id, received)
		}
	}, func() {
		if m.endpoints = slices.DeleteFunc(m.endpoints, func(other *endpoint) bool { return other == end }); m.leader != nil {
			m.leader.core.CloseLink(m.host.getTime(), end.id)
		}
	})
	m.announceLeadership(end)
}

func (m *member) announceLeadership(ends ...*endpoint) {
	for _, end := range ends {
		if m.leader != nil {
			end.send(&wire.DispatchMessage{Leadership: &wire.Leadership{Term: m.leader.term, Leading: true}})
		}
	}
}

func (c *cell) elect(n *node) {
	w, h := c.world, n.host
	if h == nil || h.isLeaving || w.now < n.pausedUntil || slices.Contains(w.minority, n) {
		w.healedAt = max(w.healedAt, w.now+10*time.Millisecond)
		w.schedule(5*time.Millisecond, func() { c.elect(drawElement(w, w.logNodes)) })
		return
	}
	c.term++
	w.trace("%s leads term %d of cell %d", n.name, c.term, c.index)
	l := &leader{member: h.members[c.index], term: c.term, recoveredRetries: map[dispatch.RequestID]*wire.Retry{}}
	l.core = dispatch.NewLeader(h.getTime(), dispatch.LeaderConfig{
		Name: n.name, Cell: c.index, CellCount: len(w.cells), Term: c.term, Chain: c.chain, ParsePolicy: baseline.ParsePolicy,
		ClockOffset: time.Duration(c.index)*time.Hour - h.clockOffset, NewPart: l.newPart,
		ShardLimits: placement.Limits{MinShardWorkers: 1, IdleShardCount: math.MaxInt},
	})
	c.leader, l.leader, l.dispatched = l, l, map[*request]*dispatch.Request{}
	l.chain, l.progress = c.chain, map[*request]reportedProgress{}
	if w.memoryBytes > 0 {
		l.core.GrantCredit(h.getTime(), 0, &wire.Demand{}, admission.State{MemoryBytes: w.memoryBytes})
	}
	for _, r := range w.requests {
		if c.unfinished[r.id] == r && r.parent == nil {
			recovered := l.newRequest(r)
			recovered.LoggedState, l.recoveredRetries[r.id] = r.logged, r.logged.Retry
			l.core.Recover(h.getTime(), recovered)
			w.counters["recovered requests"]++
		}
	}
	l.recoverParts()
	l.announceLeadership(l.endpoints...)
	h.requestWake(w.now)
}

// depose ends the term. Its leader runs for noticeDelay longer.
func (c *cell) depose(electionTime, noticeDelay time.Duration) {
	w, l := c.world, c.leader
	if l == nil {
		return
	}
	l.commit(l.committedCount + w.random.IntN(len(l.records)-l.committedCount+1))
	w.trace("term %d of cell %d ends, and loses %d records", l.term, c.index, len(l.records)-l.committedCount)
	w.counters["records lost with their term"] += len(l.records) - l.committedCount
	w.counters["records that survived their leader"] += l.committedCount - l.appliedCount
	c.leader, w.healedAt = nil, max(w.healedAt, w.now+max(electionTime, noticeDelay))
	l.host.post(noticeDelay, func() {
		if l.leader == l {
			l.leader = nil
		}
	})
	w.schedule(electionTime, func() { c.elect(drawElement(w, w.logNodes)) })
}

func (l *leader) adoptChain() {
	l.chain = l.cell.chain
	l.core.UpdateChain(l.chain)
}

func (l *leader) newRequest(r *request) *dispatch.Request {
	l.dispatched[r] = &dispatch.Request{
		Owner: r, ID: r.id, Accept: r.accept, Route: r.route, Stream: r.stream, SizeBytes: 1000,
		PayloadBytes: len(r.name), Capability: r.capability, Transit: clientTransit, Deadline: r.deadline - clientTransit + l.host.clockOffset,
	}
	return l.dispatched[r]
}

func (l *leader) takeOutput() (wakeAt time.Duration) {
	w := l.cell.world
	output := l.core.TakeOutput(l.host.getTime())
	for _, send := range output.Sends {
		if index := slices.IndexFunc(l.endpoints, func(end *endpoint) bool { return end.id == send.Link }); index >= 0 {
			l.endpoints[index].send(send.Message)
		}
		l.checkSend(send.Message)
	}
	for _, record := range output.Records {
		l.checkExpiry(record)
		l.records = append(l.records, proposedRecord{record, proto.CloneOf(record.Item)})
	}
	if len(output.Records) > 0 {
		l.scheduleCommit(len(l.records))
	}
	for _, event := range output.Events {
		if event.Kind == pb.EventKind_EVENT_KIND_MOVE {
			w.observeMove(event.Message)
		}
	}
	return output.WakeAt
}

func (l *leader) scheduleCommit(recordCount int) {
	c, w := l.cell, l.cell.world
	w.schedule(max(c.stalledUntil-w.now, 0)+w.drawDuration(w.commitDelay, 2*w.commitDelay), func() {
		if c.leader != l {
			return
		}
		l.commit(recordCount)
		l.host.post(w.drawDuration(0, time.Millisecond), l.applyCommitted)
	})
}

func (l *leader) commit(recordCount int) {
	for ; l.committedCount < recordCount; l.committedCount++ {
		if record := l.records[l.committedCount]; record.Kind != dispatch.RecordBarrier {
			l.cell.applyRecord(record.Request.Owner.(*request), record.Kind, record.encodedItem)
		}
	}
}

func (l *leader) applyCommitted() {
	if l.leader != l || l.appliedCount == l.committedCount {
		return
	}
	var records []dispatch.Record
	for ; l.appliedCount < l.committedCount; l.appliedCount++ {
		records = append(records, l.records[l.appliedCount].Record)
	}
	l.core.CommitRecords(l.host.getTime(), records)
}

// applyRecord follows the rules of storage/ledger, and does not use LoggedState.Apply,
// which it thereby checks.
func (c *cell) applyRecord(r *request, kind dispatch.RecordKind, item *wire.Item) {
	w := c.world
	w.trace("cell %d commits a record of kind %d for %s: %v", c.index, kind, r.name, item)
	if kind == dispatch.RecordAccept && !r.isAccepted {
		c.unfinished[r.id], r.isAccepted = r, true
		return
	}
	if c.unfinished[r.id] != r || kind == dispatch.RecordAccept {
		w.reportViolation("second_outcome", "%s has a record of kind %d, although it is not unfinished", r.name, kind)
		return
	}
	switch logged := &r.logged; kind {
	case dispatch.RecordCheckpoint:
		if r.parent != nil && int(item.Step) == len(r.route) {
			c.endPart(r, item)
			return
		}
		progress := w.checkPartList(r, item)
		w.checkProgress(r, progress)
		r.checkpoints[item.Step] = string(progress.Input)
		logged.Step, logged.Input, logged.Timings, logged.HasIntent, logged.IntentNonce, logged.IntentOwner = item.Step, item.Input, item.Timings, false, 0, nil
		if logged.Retry.GetStep() < item.Step {
			logged.Retry = nil
		}
	case dispatch.RecordRetry:
		if isBehind(item.Retry, logged.Retry) {
			w.reportViolation("attempts_forgotten", "the attempts of %s go from %v to %v", r.name, logged.Retry, item.Retry)
		}
		if item.Retry.Step >= logged.Step {
			logged.Retry = item.Retry
		}
	case dispatch.RecordIntent:
		logged.HasIntent, logged.IntentNonce, logged.IntentOwner = true, item.Nonce, item.IntentOwner
	case dispatch.RecordRevocation:
		logged.HasIntent, logged.IntentNonce, logged.IntentOwner = false, 0, nil
		w.counters["revocations"]++
	case dispatch.RecordCompletion:
		if r.partList.IsOpenAt(logged.Step) {
			w.checkSplitOutcome(r, item)
		} else {
			w.checkOutcome(r, w.checkRevealedDoubt(r, item))
		}
		w.checkListedPartStages(r, item)
		delete(c.unfinished, r.id)
	}
}
