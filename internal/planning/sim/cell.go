package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/protocol/wire"
)

const (
	membersPerCell = 3
	// modelInterval is how often the cost model is logged for the next leader.
	modelInterval = time.Second
)

// cell is one shard of the log. Raft is modelled as a commit delay and a failover time.
type cell struct {
	cluster  *cluster
	index    int
	members  []*node
	gateways []*gateway
	// leader is nil during a failover.
	leader *leader
	term   uint64
	// model is the last cost model that was logged.
	model []byte
}

// leader runs one term's dispatch.Leader.
type leader struct {
	eventLoop
	cell        *cell
	node        *node
	core        *dispatch.Leader
	connections map[dispatch.LinkID]*connection
	log         link
	// openEntry takes records until it is proposed; it is nil if there are none.
	openEntry     *logEntry
	entryWindow   linger.Window
	uncommitted   []*logEntry
	modelLoggedAt time.Duration
	queues        queues
}

type logEntry struct {
	// dueAt is the time of its proposal.
	dueAt   time.Duration
	records []dispatch.Record
}

// selectCandidate returns the running member on the least busy host, to which a real cell soon
// transfers its leadership. Equal members take turns. It returns nil if none runs.
func (c *cell) selectCandidate() (best *node) {
	for offset := range c.members {
		member := c.members[(int(c.term)-1+offset)%len(c.members)]
		isRunning := member.host != nil && member.stoppedUntil <= c.cluster.now
		if isRunning && (best == nil || c.compareCandidates(member, best) < 0) {
			best = member
		}
	}
	return best
}

func (c *cell) compareCandidates(a, b *node) int {
	return cmp.Or(cmp.Compare(c.computeQuorumDelay(a), c.computeQuorumDelay(b)), compareBaseFactors(a.contention, b.contention))
}

// newLog returns the link through which the entries of elected commit.
func (c *cell) newLog(elected *node) link {
	log := link{delay: c.cluster.commitDelay, sender: elected.contention, isRoundTrip: true, blockedUntil: c.cluster.now, sentAt: c.cluster.now}
	if platform := &c.cluster.config.Platform; platform.Commit > platform.RoundTrip {
		log.diskShare = 1 - float64(platform.RoundTrip)/float64(platform.Commit)
	}
	for _, member := range c.members {
		if member != elected {
			log.receivers = append(log.receivers, member.contention)
		}
	}
	return log
}

// electLeader starts a term from what the log holds.
func (c *cell) electLeader() {
	cluster := c.cluster
	c.term++
	elected := c.selectCandidate()
	if elected == nil {
		cluster.schedule(cluster.now+max(cluster.config.Platform.Failover, time.Millisecond), c.electLeader)
		return
	}
	now := cluster.getNodeTime()
	l := &leader{cell: c, node: elected, connections: map[dispatch.LinkID]*connection{}, log: c.newLog(elected)}
	l.eventLoop, c.leader = cluster.newEventLoop(&elected.machine, &cluster.config.Platform.Costs.Leader, &elected.usage.Leader, l.carryOut), l
	cellCount, partition := cluster.describePartition(elected.partition)
	l.core = dispatch.NewLeader(now, dispatch.LeaderConfig{
		Name: elected.name, Cell: c.index, CellCount: cellCount, Partition: partition, Term: c.term, Chain: cluster.table.Chain, Model: c.model,
		ParsePolicy: baseline.ParsePolicy, NewPart: cluster.newPart,
	})
	parts := map[dispatch.RequestID]dispatch.LoggedState{}
	for r := range cluster.requests.listLive {
		if r.gateway.cell == c {
			cluster.describeRequest(r)
			if l.queueIfBackground(r) {
				continue
			}
			r.LoggedState = r.logged
			l.core.Recover(now, &r.Request)
			r.listLoggedParts(parts)
		}
	}
	l.core.RecoverParts(now, parts)
	l.sortQueues()
	for _, n := range cluster.nodes {
		if n.host != nil && n.partition == elected.partition {
			l.connect(n.host)
		}
	}
	for _, g := range c.gateways {
		g.followLeader()
	}
	l.post(func() {})
}

// loseLeader drops everything that has not committed.
func (c *cell) loseLeader(failover time.Duration) {
	l := c.leader
	if l == nil {
		return
	}
	l.isEnded, c.leader = true, nil
	for _, id := range slices.Sorted(maps.Keys(l.connections)) {
		l.connections[id].close()
	}
	c.cluster.schedule(c.cluster.now+failover, c.electLeader)
}

func (l *leader) connect(h *host) {
	local, remote := l.cluster.connect(l, h)
	if h.node == l.node {
		local.outbound.median, remote.outbound.median = 0, 0
	}
	l.connections[local.id], h.connections[remote.id] = local, remote
	hello := &wire.HostHello{Name: h.node.name, Address: h.node.name, IsDedicated: h.node.cell == nil, Zone: h.node.contention.zone}
	h.post(func() { remote.send(&wire.DispatchMessage{Term: l.cell.term, Hello: hello}) })
}

func (l *leader) getLoop() *eventLoop { return &l.eventLoop }

func (l *leader) handleMessage(id dispatch.LinkID, message *wire.DispatchMessage) {
	l.core.HandleMessage(l.cluster.getNodeTime(), id, message)
}

func (l *leader) handleClose(id dispatch.LinkID) {
	delete(l.connections, id)
	l.core.CloseLink(l.cluster.getNodeTime(), id)
}

func (l *leader) carryOut() (wakeAt time.Duration) {
	wakeAt = l.startQueued()
	output := l.core.TakeOutput(l.cluster.getNodeTime())
	l.publishLoad(output.PartitionLoad)
	for _, send := range output.Sends {
		if end := l.connections[send.Link]; end != nil {
			end.send(send.Message)
		}
	}
	if len(output.Records) > 0 {
		l.logRecords(output.Records)
	}
	return min(wakeAt, output.WakeAt)
}

func (l *leader) grantCredit(gatewayID int, demand *wire.Demand) *wire.Grant {
	c, state := l.cluster, admission.State{}
	if len(l.uncommitted) > 0 {
		state.CommitDelay = max(c.now-l.uncommitted[0].dueAt, 0)
	}
	if c.now-l.modelLoggedAt >= modelInterval {
		l.modelLoggedAt, l.cell.model = c.now, l.core.EncodeModel()
	}
	grant := l.core.GrantCredit(c.getNodeTime(), gatewayID, demand, state)
	grant.BackgroundBytes = backgroundCreditBytes / int64(c.config.Platform.GatewayCount)
	return grant
}

// logRecords adds records to the open entry, and schedules its proposal.
func (l *leader) logRecords(records []dispatch.Record) {
	c := l.cluster
	if l.openEntry == nil {
		l.openEntry = &logEntry{dueAt: linger.Never}
		l.uncommitted = append(l.uncommitted, l.openEntry)
	}
	entry := l.openEntry
	entry.records = append(entry.records, records...)
	for index := range records {
		l.entryWindow.AddInterval(records[index].ComputeEntryInterval(c.getNodeTime()))
	}
	if dueAt := max(c.now, l.entryWindow.GetDueTime(dispatch.MinEntryInterval)); dueAt < entry.dueAt {
		entry.dueAt = dueAt
		c.schedule(dueAt, func() { l.proposeEntry(entry) })
	}
}

func (l *leader) proposeEntry(entry *logEntry) {
	if entry == l.openEntry {
		l.openEntry = nil
		l.entryWindow.MarkSent(l.cluster.now)
		l.countReplication(measureRecords(entry.records))
		l.log.send(func() { l.post(l.commitEntry) })
	}
}

// countReplication counts an entry and its acknowledgement for each follower. The leader's items count at the commit.
func (l *leader) countReplication(size messageSize) {
	for _, member := range l.cell.members {
		if member != l.node {
			l.charge(messageSize{byteCount: size.byteCount}, sent)
			l.cluster.countMessage(&member.usage.Follower, size, received)
			l.cluster.countMessage(&member.usage.Follower, messageSize{}, sent)
		}
	}
}

// countReplies counts one message to each gateway for which records have accepts or outcomes.
func (l *leader) countReplies(records []dispatch.Record) {
	for index := range records {
		if record := &records[index]; record.Kind == dispatch.RecordAccept || record.Kind == dispatch.RecordCompletion {
			if g := getRequest(record.Request).gateway; !record.Request.IsPart() {
				g.replies.itemCount++
				g.replies.byteCount += len(record.Item.GetInput()) + gatewayItemBytes/2
			}
		}
	}
	for _, g := range l.cell.gateways {
		if g.replies.itemCount > 0 {
			l.charge(messageSize{byteCount: g.replies.byteCount}, sent)
			l.cluster.countGatewayMessage(g.replies, received)
			g.replies = messageSize{}
		}
	}
}

func (l *leader) commitEntry() {
	c, entry := l.cluster, l.uncommitted[0]
	l.uncommitted = l.uncommitted[1:]
	l.charge(messageSize{itemCount: len(entry.records)}, received)
	l.countReplies(entry.records)
	l.core.RecordCommitDelay(c.getNodeTime(), c.now-entry.dueAt)
	l.core.CommitRecords(c.getNodeTime(), entry.records)
	toGateway, toClient := c.oneWayDelay.draw(), c.oneWayDelay.draw()
	for _, record := range entry.records {
		switch record.Kind {
		case dispatch.RecordBarrier:
		case dispatch.RecordAccept:
			if record.Request.IsPart() {
				getRequest(record.Request).isAccepted = true
			}
		case dispatch.RecordCompletion:
			r := getRequest(record.Request)
			c.deliverOutcome(r, record.Item.Failure != nil, c.now+r.gateway.sumDeliveryDelays(toGateway, toClient))
		default:
			getRequest(record.Request).logged.Apply(record)
		}
	}
}

func (c *cluster) deliverOutcome(r *request, hasFailed bool, at time.Duration) {
	verdict := report.OnTime
	switch {
	case hasFailed:
		verdict = report.Failed
	case at-r.arrival.At > c.workload.Streams[r.arrival.Stream].Deadline():
		verdict = report.Late
	}
	c.recordResult(r.arrival, verdict, at)
	c.requests.release(r)
}
