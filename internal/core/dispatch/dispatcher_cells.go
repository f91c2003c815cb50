package dispatch

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds a Dispatcher's side of its links to the cells' leaders.

const (
	// heardTimeout is how long after a probe its cell counts as having a leader.
	heardTimeout = 4 * idleProbeInterval
	// A host that hears no leader for leaseTimeout gives up its stages. It may be cut
	// off, with a claim that keeps the workers from the stages' new hosts.
	leaseTimeout = 2 * time.Second
	// blockedTimeout is how long transfers may stay unacknowledged before the coordinator is told.
	blockedTimeout = 500 * time.Millisecond
	// The estimate of a cell's clock follows the fastest probe of the last one or two clockWindows.
	clockWindow = 500 * time.Millisecond
	// maxCellCount bounds the memory that a message can make a host allocate.
	maxCellCount = 1 << 12
)

// cellSession is what a host knows of one cell.
type cellSession struct {
	index uint32
	term  uint64
	// reports.link is the link to the leader of term, or 0.
	reports   outbox
	heardAt   time.Duration
	isLocal   bool
	roundTrip time.Duration

	// clockOffset converts the host's clock to the log clock. It is for scheduling only.
	// windowOffset is the estimate of the window that began at windowStart.
	clockOffset, windowOffset, windowStart time.Duration
}

func (c *cellSession) isHeard(now time.Duration) bool {
	return c.reports.link != 0 && now-c.heardAt < heardTimeout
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
		if cell.reports.link == link {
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
		if cell.isHeard(now) && !cell.isLocal {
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
	d.updateChain(now, probe.Chain)
	cell := d.getCell(probe.Cell)
	if term < cell.term && cell.isHeard(now) {
		return false
	}
	offset := wire.FromMicroseconds(probe.ClockUs+probe.MinRoundTripUs/2) - now
	if term != cell.term || link != cell.reports.link {
		cell.reports.closeLink(cell.reports.link)
		cell.reports.redirect(now, link)
		cell.term, cell.clockOffset, cell.windowOffset, cell.windowStart = term, offset, offset, now
	}
	cell.heardAt, cell.isLocal, cell.roundTrip = now, probe.LeaderName == d.config.Name, wire.FromMicroseconds(probe.MinRoundTripUs)
	cell.observeClock(now, offset)
	d.announceMissingCell(now)
	if len(probe.Plan) > 0 {
		d.plan = probe.Plan
		d.applyPlan(now, d.stages...)
	}
	return true
}

// announceMissingCell lets the workers find the other side of a partition; see leader_partition.go.
func (d *Dispatcher) announceMissingCell(now time.Duration) {
	isMissing := slices.ContainsFunc(d.cells, func(cell *cellSession) bool { return now > cell.heardAt+leaseTimeout })
	if isMissing == d.isCellMissing {
		return
	}
	d.isCellMissing = isMissing
	for _, worker := range d.workers {
		worker.placement = nil
		d.sendDirectory(worker)
	}
}

// updateChain ignores a chain that is empty, invalid or not newer.
func (d *Dispatcher) updateChain(now time.Duration, encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	chain := &pb.Chain{}
	if proto.Unmarshal(encoded, chain) != nil || (d.table != nil && chain.Version <= d.table.Chain.Version) {
		return
	}
	previous := d.table
	d.table = route.NewTable(chain)
	for _, stage := range d.stages {
		stage.scheduler.UpdateChain(d.table.Fused)
		if chain.Policy != previous.Chain.Policy {
			d.retireStage(now, stage) // applyPlacements starts it again, with the new policy
		}
	}
	for _, worker := range d.workers {
		d.resolveWorker(worker)
	}
}

// applyPlan leaves the stages with their previous plan if this one is invalid.
func (d *Dispatcher) applyPlan(now time.Duration, stages ...*hostedStage) {
	if plan := new(scheduler.Plan); len(stages) > 0 && plan.UnmarshalBinary(d.plan) == nil {
		for _, stage := range stages {
			stage.scheduler.SetPlan(now, plan)
		}
	}
}

// expireLease returns the time of the next call.
func (d *Dispatcher) expireLease(now time.Duration) (wakeAt time.Duration) {
	if len(d.stages) == 0 {
		return Never
	}
	if expiresAt := d.getLeaseEnd(); now < expiresAt {
		return expiresAt
	}
	for _, stage := range d.stages {
		d.retireStage(now, stage)
	}
	return Never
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
		ClockUs: probe.ClockUs, CellCount: d.countHeardCells(now), IsLeaving: d.leaveAt != Never, Stages: d.reportStages(now),
		StallRatio: d.stallRatio, HopUs: d.hop.get(now).Microseconds(),
		LowestCell: uint32(slices.IndexFunc(d.cells, func(other *cellSession) bool { return other.isHeard(now) })),
	}
	for _, other := range d.cells {
		status.IsLeader = status.IsLeader || (other.isLocal && other.isHeard(now))
		status.HeldBytes += int64(other.reports.outputBytes)
	}
	for _, box := range d.outboxes {
		status.HeldBytes += int64(box.outputBytes)
		if !box.isEmpty() && now-box.progressAt >= blockedTimeout {
			status.BlockedAddresses = append(status.BlockedAddresses, d.placements.find(box.stage).GetAddress())
		}
	}
	for _, stage := range d.stages {
		status.HeldBytes += int64(stage.outputBytes)
	}
	if status.LowestCell == cell.index {
		status.Events, d.events = d.events, nil
	}
	if d.cancellations.update(now, cell.index, probe.Cancellations); probe.InventoryRound != 0 {
		d.abortQueuedVisits(now)
		status.Inventory = d.takeInventory(cell, probe.InventoryRound)
	}
	d.send(cell.reports.link, &wire.DispatchMessage{Term: cell.term, Placements: d.placements, Status: status})
}

func (d *Dispatcher) reportStages(now time.Duration) []*wire.StageReport {
	if d.table == nil {
		return nil
	}
	reports := make([]*wire.StageReport, len(d.table.Units))
	for index := range reports {
		reports[index] = &wire.StageReport{Stage: d.table.GetUnitID(index)}
		if stage := d.findActiveStage(reports[index].Stage); stage != nil {
			reports[index].Summary = stage.getSummary(now)
		}
	}
	for _, worker := range d.workers {
		if index, found := d.table.FindUnit(worker.stageID); found && worker.isResolved {
			reports[index].LinkedWorkers++
		}
	}
	return reports
}

// takeInventory lists the requests of cell that this host will pass on or report.
func (d *Dispatcher) takeInventory(cell *cellSession, round uint64) *wire.Inventory {
	inventory := &wire.Inventory{Round: round}
	add := func(held *wire.Item) {
		if held.Cell == cell.index {
			inventory.Terms, inventory.Sequences = append(inventory.Terms, held.Term), append(inventory.Sequences, held.Sequence)
			inventory.Bases = append(inventory.Bases, held.Base)
		}
	}
	for _, stage := range d.stages {
		for visit := range stage.items.All() {
			add(visit.message)
		}
	}
	for _, box := range append(slices.Clip(d.outboxes), &cell.reports) {
		for item := range box.listItems() {
			add(item)
		}
	}
	return inventory
}

// report queues a message about the request of source for its cell's leader.
func (d *Dispatcher) report(now time.Duration, kind wire.ItemKind, source *wire.Item) *wire.Item {
	report := &wire.Item{Kind: kind, Cell: source.Cell, Term: source.Term, Sequence: source.Sequence, Base: source.Base, Step: source.Step}
	d.getCell(source.Cell).reports.add(now, report)
	return report
}
