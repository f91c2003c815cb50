package dispatch

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds a Dispatcher's side of its links to the cells' leaders.

const (
	// heardTimeout is how long after a probe its cell counts as having a leader.
	heardTimeout = 4 * idleProbeInterval
	// A cell's lease ends once the host has not heard it for leaseTimeout. Without any lease, the host
	// may be cut off, and lets its workers go.
	leaseTimeout = 2 * time.Second
	// The estimate of a cell's clock follows the fastest probe of the last one or two clockWindows.
	clockWindow = 500 * time.Millisecond
	// maxCellCount bounds the memory that a message can make a host allocate.
	maxCellCount = 1 << 12
)

// cellSession is what a host knows of one cell.
type cellSession struct {
	index uint32
	term  uint64
	// chain is nil or the last one that a leader of the cell has sent.
	chain *pb.Chain
	// link leads to the leader of term, or is 0.
	link    LinkID
	reports outbox
	heardAt time.Duration
	// hasLease ends leaseTimeout after heardAt. leaderAddress and hasDedicatedHosts count only with it.
	hasLease          bool
	hasDedicatedHosts bool
	leaderAddress     string
	roundTrip         time.Duration
	// probeCount is that of link.
	probeCount int
	// queueLimits is that of the last probe.
	queueLimits queueLimits

	// clockOffset converts the host's clock to the log clock. It is at most half of a round trip too high.
	// windowOffset is the estimate of the window that began at windowStart.
	clockOffset, windowOffset, windowStart time.Duration
	// hostClock converts the log clock to a lower bound of the host's. It is zero until a leader has measured that.
	hostClock clockBound
}

func (c *cellSession) isHeard(now time.Duration) bool {
	return c.link != 0 && now-c.heardAt < heardTimeout
}

// setLink repeats the reports that the previous link has not acknowledged.
func (c *cellSession) setLink(link LinkID) {
	c.reports.requeue(c.link)
	c.link, c.probeCount = link, 0
}

func (c *cellSession) observeClock(now, offset time.Duration) {
	if now-c.windowStart >= clockWindow {
		c.clockOffset, c.windowOffset, c.windowStart = c.windowOffset, offset, now
	}
	c.clockOffset, c.windowOffset = max(c.clockOffset, offset), max(c.windowOffset, offset)
}

// getCell creates the session if needed. index is below maxCellCount.
func (d *Dispatcher) getCell(index uint32) *cellSession {
	for uint32(len(d.cells)) <= index {
		d.cells = append(d.cells, &cellSession{index: uint32(len(d.cells)), heardAt: -Never})
	}
	return d.cells[index]
}

// findCell returns the cell whose leader is behind link, or nil.
func (d *Dispatcher) findCell(link LinkID) *cellSession {
	for _, cell := range d.cells {
		if cell.link == link {
			return cell
		}
	}
	return nil
}

func (d *Dispatcher) countHeardCells(now time.Duration) (count uint32) {
	for _, cell := range d.cells {
		if cell.isHeard(now) {
			count++
		}
	}
	return count
}

func (d *Dispatcher) findLeastRoundTrip(now time.Duration) time.Duration {
	least := Never
	for _, cell := range d.cells {
		// The round trip within a process says nothing about the network.
		if cell.isHeard(now) && cell.leaderAddress != d.config.Address {
			least = min(least, cell.roundTrip)
		}
	}
	if least == Never {
		return 0
	}
	return least
}

// followLeader reports whether probe is from its cell's newest leader. A lower term
// wins once the higher one is silent, because terms recur when a cell is restored.
func (d *Dispatcher) followLeader(now time.Duration, link LinkID, term uint64, probe *wire.Probe) bool {
	if probe.Cell >= maxCellCount {
		return false
	}
	cell := d.getCell(probe.Cell)
	encodedChain := d.recordChain(cell, link, probe)
	if term < cell.term && cell.isHeard(now) {
		return false
	}
	if !d.updateChain(now, cell, encodedChain) {
		d.pending.FaultyLinks = append(d.pending.FaultyLinks, link)
		return false
	}
	offset := wire.FromMicroseconds(probe.ClockUs+probe.MinRoundTripUs/2) - now
	if term != cell.term || link != cell.link {
		cell.setLink(link)
		cell.term, cell.clockOffset, cell.windowOffset, cell.windowStart = term, offset, offset, now
	}
	d.isViewStale = d.isViewStale || !cell.hasLease
	cell.heardAt, cell.hasLease, cell.roundTrip = now, true, wire.FromMicroseconds(probe.MinRoundTripUs)
	cell.hasDedicatedHosts, cell.leaderAddress = probe.HasDedicatedHosts, probe.LeaderAddress
	cell.queueLimits = queueLimits{probe.MaxQueueBytes, probe.MaxTierQueueBytes}
	cell.probeCount++
	if cell.probeCount >= minRoundTripSamples {
		cell.reports.minTimeLeft = linger.ComputeReportFloor(d.findLeastRoundTrip(now))
	}
	cell.observeClock(now, offset)
	if probe.HostClockUs != 0 {
		cell.hostClock = clockBound{wire.FromMicroseconds(probe.HostClockUs), wire.FromMicroseconds(probe.ClockUs)}
	}
	if len(probe.Plan) > 0 {
		d.plan = probe.Plan
		d.applyPlan(now, d.stages...)
	}
	if probe.Assignment != nil && d.findLowestCell(now) == cell.index {
		d.applyAssignment(probe.Assignment)
	}
	if probe.Roster != nil && d.findLowestCell(now) == cell.index {
		d.roster, d.isViewStale = probe.Roster, true
	}
	if d.isViewStale {
		d.updateView(now)
	}
	return true
}

// findLowestCell requires that some cell is heard.
func (d *Dispatcher) findLowestCell(now time.Duration) uint32 {
	return uint32(slices.IndexFunc(d.cells, func(cell *cellSession) bool { return cell.isHeard(now) }))
}

func (d *Dispatcher) applyAssignment(assignment *wire.Assignment) {
	d.isViewStale = true
	for _, pool := range d.pools {
		pool.role = assignment.GetRole(pool.stageID)
	}
}

// NeedsOtherCells reports whether the host of a log node of ownCell may be given work, or still has some. Otherwise it
// only tells workers where the shards are, for which its own cell's leader is enough.
func (d *Dispatcher) NeedsOtherCells(ownCell int) bool {
	cell := d.getCell(uint32(ownCell))
	return !cell.hasLease || !cell.hasDedicatedHosts || len(d.stages) > 0 ||
		slices.ContainsFunc(d.pools, func(pool *workerPool) bool { return pool.role != wire.ShardRole_SHARD_ROLE_NONE }) ||
		slices.ContainsFunc(d.router.outboxes, func(box *outbox) bool { return !box.isEmpty() }) ||
		slices.ContainsFunc(d.cells, func(other *cellSession) bool { return !other.reports.isEmpty() })
}

// isClosing reports whether the host is stopping or has no cell's lease.
func (d *Dispatcher) isClosing() bool { return d.router.shards.IsClosing }

// updateView makes the steering, the stages, the links and the workers follow the roster and the roles.
func (d *Dispatcher) updateView(now time.Duration) {
	var roster *wire.Roster
	hasLease, isCellMissing := false, false
	for _, cell := range d.cells {
		if cell.hasLease {
			roster, hasLease = d.roster, true
		} else if cell.term != 0 {
			isCellMissing = true
		}
	}
	d.isViewStale, d.router.shards.IsClosing = false, !hasLease || d.leaveAt != Never
	d.router.shards.SetRoster(roster)
	// Closing a link before its acknowledgements would repeat items that have arrived.
	addresses := d.router.listAwaitedAddresses()
	for _, pool := range d.pools {
		if pool.role == wire.ShardRole_SHARD_ROLE_ACTIVE {
			d.openStage(now, pool)
		}
		d.updateDirectory(pool, isCellMissing)
		if d.isClosing() {
			d.retireStage(now, pool)
		}
		addresses = append(addresses, d.listShardAddresses(pool.stageID)...)
	}
	slices.Sort(addresses)
	d.pending.PeerAddresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == d.config.Address })
}

// updateChain follows the newest of the cells' current chains. It returns false for one that gives
// a known ID to another stage, which a cell can do after it has lost the end of its log.
func (d *Dispatcher) updateChain(now time.Duration, cell *cellSession, encoded []byte) (isCompatible bool) {
	if len(encoded) == 0 {
		return true
	}
	previous, chain := d.table, &pb.Chain{}
	switch {
	case proto.Unmarshal(encoded, chain) != nil:
		return true
	case previous != nil && route.FindConflict(chain, previous.Chain) >= 0:
		return false
	}
	cell.chain = chain
	var chains []*pb.Chain
	for _, other := range d.cells {
		chains = append(chains, other.chain)
	}
	chain = proto.CloneOf(route.FindNewest(chains))
	if previous != nil {
		// Queued requests and workers may use the IDs that a forced recovery has lost.
		chain.Stages = append(chain.Stages, previous.Chain.Stages[min(len(chain.Stages), len(previous.Chain.Stages)):]...)
		chain.Streams = append(chain.Streams, previous.Chain.Streams[min(len(chain.Streams), len(previous.Chain.Streams)):]...)
		if proto.Equal(chain, previous.Chain) {
			return true
		}
	}
	d.table, d.isViewStale = route.NewTable(chain), true
	d.pending.FeatureLevel = chain.FeatureLevel
	for index := len(d.pools); index < len(d.table.Chain.Stages); index++ {
		d.pools = append(d.pools, &workerPool{stageID: uint32(index), index: index})
	}
	for _, stage := range d.stages {
		stage.scheduler.UpdateChain(d.table.Chain)
		if chain.Policy != previous.Chain.Policy || restoresPayload(previous.Chain, chain) ||
			!slices.Equal(d.getConfig(stage).BatchBy, previous.Chain.Stages[stage.pool.index].BatchBy) {
			d.retireStage(now, stage.pool) // its items and workers open it again, with the new policy and batch keys
		}
	}
	d.resolveWorkers()
	return true
}

// applyPlan leaves the stages with their previous plan if this one is invalid.
func (d *Dispatcher) applyPlan(now time.Duration, stages ...*hostedStage) {
	if plan := new(scheduler.Plan); len(stages) > 0 && plan.UnmarshalBinary(d.plan) == nil {
		for _, stage := range stages {
			stage.scheduler.SetPlan(now, plan)
		}
	}
}

// expireLeases returns the time of the next call.
func (d *Dispatcher) expireLeases(now time.Duration) (wakeAt time.Duration) {
	wakeAt = Never
	for _, cell := range d.cells {
		switch expiresAt := cell.heardAt + leaseTimeout; {
		case now < expiresAt:
			wakeAt = min(wakeAt, expiresAt)
		case cell.hasLease:
			cell.hasLease, d.isViewStale = false, true
		}
	}
	if d.isViewStale {
		d.updateView(now)
	}
	return wakeAt
}

func (d *Dispatcher) getLeaseEnd() time.Duration {
	heardAt := -Never
	for _, cell := range d.cells {
		heardAt = max(heardAt, cell.heardAt)
	}
	return heardAt + leaseTimeout
}

func (d *Dispatcher) answerProbe(now time.Duration, cell *cellSession, probe *wire.Probe) {
	status := &wire.HostStatus{
		ClockUs: probe.ClockUs, CellCount: d.countHeardCells(now), IsLeaving: d.leaveAt != Never, Stages: d.reportStages(now, probe.OmitsCosts),
		LowestCell: d.findLowestCell(now), HostClockUs: now.Microseconds(), Load: float32(d.load.computeMean()), StealRatio: float32(d.load.stealRatio),
		RosterVersion: d.roster.GetVersion(), RosterHostCount: uint32(d.router.shards.CountListedHosts()), ChainVersion: cell.chain.GetVersion(),
	}
	for _, other := range d.cells {
		status.IsLeader = status.IsLeader || (other.leaderAddress == d.config.Address && other.isHeard(now))
		if other.hasLease { // one cell's outage must not take the budget of the others
			status.HeldBytes += int64(other.reports.outputBytes)
		}
	}
	for _, box := range d.router.outboxes {
		status.HeldBytes += int64(box.outputBytes)
	}
	for _, stage := range d.stages {
		status.HeldBytes += int64(stage.outputBytes)
	}
	if status.LowestCell == cell.index {
		status.Events, d.events = d.events, nil
	}
	d.cancellations.update(now, cell.index, probe.Cancellations)
	if probe.InventoryRound != 0 {
		d.inventoryAt = now
		d.abortQueuedVisits(now)
		status.Inventory = d.takeInventory(cell, probe.InventoryRound)
	}
	d.send(cell.link, &wire.DispatchMessage{Term: cell.term, Status: status})
}

func (d *Dispatcher) reportStages(now time.Duration, omitsCosts bool) []*wire.StageReport {
	reports := make([]*wire.StageReport, len(d.pools))
	for index, pool := range d.pools {
		report := &wire.StageReport{Stage: pool.stageID, Role: pool.role, LinkedWorkers: uint32(len(pool.slots) - pool.silentCount)}
		report.LimitedWorkers = min(uint32(d.countLimitedWorkers(pool)), report.LinkedWorkers)
		if stage := pool.stage; stage != nil {
			report.JoinedWorkers, report.Summary = uint32(stage.joinedCount), stage.getSummary(now)
			if omitsCosts {
				report.Summary = scheduler.OmitCosts(report.Summary)
			}
			pool.reportSlotGroups(report)
			report.Canary = stage.scheduler.DescribeCanary()
		}
		reports[index] = report
	}
	return reports
}

// takeInventory lists the requests of cell that this host will pass on or report.
func (d *Dispatcher) takeInventory(cell *cellSession, round uint64) *wire.Inventory {
	inventory := &wire.Inventory{Round: round, OutputQueues: d.listOutputQueues()}
	addID := func(id cellRequestID, base, step uint32) {
		if id.cell == cell.index {
			inventory.Terms, inventory.Sequences = append(inventory.Terms, id.Term), append(inventory.Sequences, id.Sequence)
			inventory.Bases, inventory.Steps = append(inventory.Bases, base), append(inventory.Steps, step)
		}
	}
	add := func(held *wire.Item) { addID(cellRequestID{getRequestID(held), held.Cell}, held.Base, held.Step) }
	for _, pool := range d.pools {
		for _, id := range d.listSupersededAttempts(pool) {
			addID(id, supersededBase, 0)
		}
	}
	var copiedBytes int
	for _, stage := range d.stages {
		for visit := range stage.items.All() {
			if visit.id.cell != cell.index {
				continue
			}
			copiedBytes += d.detachWaitingItem(visit, copiedBytes)
			if visit.isCopied && !d.cancellations.contains(visit.message) {
				continue // its batch may never return, and the copy may be lost
			}
			add(visit.message)
		}
	}
	for _, box := range append(slices.Clip(d.router.outboxes), &cell.reports) {
		for item := range box.listItems() {
			add(item)
		}
	}
	return inventory
}

// report queues a message about the request of source for its cell's leader.
func (d *Dispatcher) report(now time.Duration, kind wire.ItemKind, source *wire.Item) *wire.Item {
	report := newReport(kind, source)
	d.getCell(source.Cell).reports.add(now, report)
	return report
}

func newReport(kind wire.ItemKind, source *wire.Item) *wire.Item {
	return &wire.Item{
		Kind: kind, Cell: source.Cell, Term: source.Term, Sequence: source.Sequence, Capability: source.Capability, Base: source.Base, Step: source.Step,
	}
}
