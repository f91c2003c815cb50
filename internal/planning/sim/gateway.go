package sim

import (
	"time"

	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/wire"
)

// submissionInterval is the least time for which a gateway collects submissions into one message.
const submissionInterval = 200 * time.Microsecond

// gateway is one gateway's part for one cell: it admits requests and forwards them to the leader.
type gateway struct {
	cell                 *cell
	id                   int
	gate                 *admission.Gate
	contention           *contention
	toLeader, fromLeader link
	// submissions is the message that is being collected.
	submissions []*request
	window      linger.Window
	// sendAt is when that message is sent, if it has a submission.
	sendAt time.Duration
	// replies is empty except while the leader counts those of an entry.
	replies messageSize
}

func newGateway(owner *cell, id int) *gateway {
	c := owner.cluster
	g := &gateway{cell: owner, id: id, gate: c.gateSets[id].NewGate(owner.index), contention: c.gatewayMachines[id]}
	c.repeat(admission.DemandInterval, func() {
		if g.gate.IsDemandDue(c.getNodeTime()) {
			g.requestCredit()
		}
	})
	return g
}

// followLeader starts a term. The new leader has already recovered every live
// request, which stands for the resends of the unanswered ones.
func (g *gateway) followLeader() {
	g.submissions, g.window = nil, linger.Window{}
	g.toLeader, g.fromLeader = g.cell.cluster.newLinks(g.contention, g.cell.leader.node.contention)
	g.gate.Reset(g.cell.cluster.table.Chain)
	g.requestCredit()
}

func (g *gateway) requestCredit() {
	c, l := g.cell.cluster, g.cell.leader
	if l == nil || c.gatewaysDownUntil[g.id] > max(c.now, 0) {
		return
	}
	demand := g.gate.NextDemand(c.getNodeTime())
	for index := 0; c.config.AdmitAll && index < len(demand.Classes); index++ {
		demand.Classes[index].RefusedWork, demand.Classes[index].RefusedVisits = nil, nil
	}
	g.sendToLeader(l, func() {
		grant := l.grantCredit(g.id, demand)
		g.fromLeader.send(func() { g.gate.Install(c.getNodeTime(), grant) })
	})
}

func (g *gateway) receive(arrival workload.Arrival) {
	if c := g.cell.cluster; !g.trySubmit(arrival, false) {
		c.recordResult(arrival, report.Refused, c.now+c.oneWayDelay.draw())
	}
}

// trySubmit reports whether the attempt is admitted.
func (g *gateway) trySubmit(arrival workload.Arrival, isResend bool) bool {
	c := g.cell.cluster
	kind, isAdmitted := g.admit(arrival, isResend)
	if !isAdmitted {
		return false
	}
	r := c.requests.allocate(c.workload.NewDocument(arrival.ID, arrival.SizeBytes, arrival.Type))
	// The client's round trip is taken to equal the gateway's.
	r.gateway, r.arrival, r.transit, r.admissionKind = g, arrival, 2*g.gate.RoundTrip(), kind
	r.isResend = isResend
	g.submissions = append(g.submissions, r)
	g.window.Add(c.workload.Streams[arrival.Stream].Deadline())
	if sendAt := max(g.window.GetDueTime(0), c.now+submissionInterval); len(g.submissions) == 1 || sendAt < g.sendAt {
		g.sendAt = sendAt
		c.schedule(sendAt, g.sendSubmissions)
	}
	return true
}

func (g *gateway) admit(arrival workload.Arrival, isResend bool) (kind wire.AdmissionKind, isAdmitted bool) {
	c := g.cell.cluster
	if c.gatewaysDownUntil[g.id] > c.now {
		return 0, false
	}
	kind, refusal := g.gate.Admit(c.getNodeTime(), admission.Request{
		Stream: arrival.Stream, SizeBytes: arrival.SizeBytes, Type: arrival.Type,
		PayloadBytes: c.workload.PayloadBytes, Remaining: c.workload.Streams[arrival.Stream].Deadline(), IsResend: isResend,
	})
	if c.config.AdmitAll && !c.table.Chain.Streams[arrival.Stream].IsBackground() {
		return wire.AdmissionKind_ADMISSION_KIND_RESERVED, true
	}
	return kind, refusal.Code == ""
}

func (g *gateway) sendSubmissions() {
	l, submissions, now := g.cell.leader, g.submissions, g.cell.cluster.now
	if len(submissions) == 0 || now < g.sendAt {
		return // a tighter submission has moved the message ahead of this event
	}
	g.window.MarkSent(now)
	g.submissions = make([]*request, 0, len(submissions)*2)
	if l == nil {
		return
	}
	size := messageSize{len(submissions), len(submissions) * (l.cluster.workload.PayloadBytes + gatewayItemBytes)}
	l.cluster.countGatewayMessage(size, sent)
	g.sendToLeader(l, func() {
		l.charge(size, received)
		for _, r := range submissions {
			l.cluster.describeRequest(r)
			if !l.queueIfBackground(r) {
				l.core.Accept(l.cluster.getNodeTime(), &r.Request)
			}
		}
	})
}

// countGatewayMessage counts a message to or from a leader. Its bytes also pass between the gateway and clients, the other way.
func (c *cluster) countGatewayMessage(size messageSize, way direction) {
	c.countMessage(&c.gatewayActivity, size, way)
	c.countMessage(&c.gatewayActivity, messageSize{byteCount: size.byteCount}, !way)
}

// sumDeliveryDelays returns the time that an outcome takes from the leader to the client, given both nominal delays.
func (g *gateway) sumDeliveryDelays(toGateway, toClient time.Duration) time.Duration {
	c := g.cell.cluster
	// The client's own machine is never busy.
	half := c.oneWayDelay.subtractFixed(toClient) / 2
	return g.fromLeader.addContention(toGateway) + c.config.Platform.ClientLinger + g.contention.scaleDelay(c.now, half) + toClient - half
}

// sendToLeader handles a message on the leader's loop, unless the term ends first.
func (g *gateway) sendToLeader(l *leader, handle func()) {
	g.toLeader.send(func() { l.post(handle) })
}
