package dispatch

import (
	"cmp"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/impairment"
	"example.com/vireo/internal/core/placement"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/core/steering"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds a Leader's side of its links to the hosts of dispatchers.

const (
	// A host is probed at every tick, or once per idleProbeInterval unless it has a backlog or 1/busyWorkerDivisor of the workers that serve a stage.
	idleProbeInterval = 4 * scheduler.ExchangeInterval
	busyWorkerDivisor = 8
	// Cost models change slowly, and are most of a summary. A leader that sends no plans requests them once per costInterval.
	costInterval = 8 * scheduler.ExchangeInterval
	// Without requests or without a queue, a host needs a plan only to start a queue warm, and gets one per idlePlanInterval.
	idlePlanInterval = time.Second
	// A host is silent after minSilentProbes without an answer. Probes are counted, not time, so
	// that a leader that has stalled does not take the hosts for silent.
	minSilentProbes = 6
	// joinTime is how long the hosts take to greet a new leader.
	joinTime = 100 * time.Millisecond
	// After a long pause a leader's links have timed out, and it has probably been replaced. The hosts get redialTime.
	redialTime = 1500 * time.Millisecond
	// A round trip counts as at most maxRoundTrip, so that one pause does not look like a slow network.
	maxRoundTrip = 20 * time.Millisecond
	// A host with maxComparableLoad may be slow only because of its traffic, which would follow a move.
	maxComparableLoad = 0.7
	// A host that has had a roster and greets a leader late has been cut off, and may be flapping.
	assumedOutage = time.Second
)

type inventoryState uint8

const (
	inventoryAnswered inventoryState = iota
	inventoryDue
	inventoryRequested
)

// host is a process that can dispatch stages, as one Leader sees it.
type host struct {
	*wire.HostHello
	link LinkID
	// status is the last answer, or nil. reported and joinedWorkers have its content by stage.
	status        *wire.HostStatus
	reported      placement.Host
	joinedWorkers []int
	hasQueue      bool
	isBusy        bool
	isDraining    bool
	clock         clockBound
	minRoundTrip  time.Duration
	roundTrips    delayRecord
	meter         impairment.Meter
	hostHealth

	// probedAt is the time of the last probe, and the others that of the last with a plan or a request for costs.
	probedAt, planSentAt, costsRequestedAt time.Duration
	// unansweredProbes counts those from awaitedAt on.
	unansweredProbes int
	awaitedAt        time.Duration
	isSilent         bool
	backoff          silenceBackoff

	// chainVersion is the last that the host was sent.
	chainVersion uint64
	// committedSequence is the next acknowledgement of the host's reports, or 0.
	committedSequence    uint64
	needsAcknowledgement bool
	verdicts             []*wire.IntentVerdict
	inventoryState       inventoryState
	// answeredRound is the last inventory that the host has answered, with outputQueues.
	answeredRound uint64
	outputQueues  []*wire.OutputQueue
	// workerList is nil until the host has answered a WorkerQuery.
	workerList *wire.WorkerList
}

func (h *host) isResponsive() bool { return h.status != nil && !h.isSilent }

// isImpairedOrLost accepts a nil host.
func (h *host) isImpairedOrLost() bool { return h == nil || h.meter.IsImpaired() }

func (h *host) takeCommittedSequence() uint64 {
	sequence := h.committedSequence
	h.committedSequence, h.needsAcknowledgement = 0, false
	return sequence
}

func (l *Leader) findHostByLink(link LinkID) *host {
	for _, h := range l.hosts {
		if h.link == link {
			return h
		}
	}
	return nil
}

func (l *Leader) findHost(address string) *host {
	for _, h := range l.hosts {
		if h.Address == address {
			return h
		}
	}
	return nil
}

// addHost replaces an earlier link of the same host, which is dead but may not have closed yet.
// The host greets a term once per link, so a late hello on a dead link must not replace the live one.
func (l *Leader) addHost(now time.Duration, link LinkID, hello *wire.HostHello) {
	if previous := l.findHost(hello.Address); previous != nil && previous.link > link {
		return
	} else if previous != nil {
		l.CloseLink(now, previous.link)
	}
	stageCount := len(l.table.Chain.Stages)
	added := &host{
		HostHello: hello, link: link, probedAt: -Never, planSentAt: -Never, costsRequestedAt: -Never,
		minRoundTrip: maxRoundTrip, joinedWorkers: make([]int, stageCount), hostHealth: newHostHealth(now),
		reported: placement.Host{IsDedicated: hello.IsDedicated, Zone: hello.Zone, LinkedWorkers: make([]int, stageCount), Roles: make([]wire.ShardRole, stageCount)},
	}
	if hello.Name == l.config.Name {
		l.ownAddress = hello.Address
	}
	l.hosts = append(l.hosts, added)
	slices.SortStableFunc(l.hosts, func(a, b *host) int { return cmp.Compare(a.Name, b.Name) })
	l.router.addLink(link, hello.Address)
	l.probeHost(now, added, nil)
}

// CloseLink reports the end of a host's link.
func (l *Leader) CloseLink(now time.Duration, link LinkID) {
	if l.findHostByLink(link) == nil {
		return
	}
	l.hosts = slices.DeleteFunc(l.hosts, func(h *host) bool { return h.link == link })
	l.router.closeLink(link)
	l.restartInventory(now)
	l.tickAt, l.hostLostAt = now, now
}

// ListServingHosts returns the hosts that answer and are not draining.
func (l *Leader) ListServingHosts() (hosts []*wire.HostHello) {
	for _, h := range l.hosts {
		if h.isResponsive() && !h.isDraining {
			hosts = append(hosts, h.HostHello)
		}
	}
	return hosts
}

// IsCoordinator reports whether no host hears the leader of a lower cell. A host in reserve would not know.
func (l *Leader) IsCoordinator() bool {
	return slices.ContainsFunc(l.hosts, func(h *host) bool { return h.isResponsive() && !l.isReserve(h) }) &&
		!slices.ContainsFunc(l.hosts, func(h *host) bool { return h.isResponsive() && int(h.status.LowestCell) < l.config.Cell })
}

func (l *Leader) detectSilentHosts(now time.Duration) {
	for _, h := range l.hosts {
		h.backoff.applyDecay(now)
		if !h.isSilent && h.unansweredProbes >= minSilentProbes<<h.backoff.exponent {
			h.isSilent = true
			l.restartInventory(now)
		}
	}
}

// probeHost sends a probe unless the host is idle and has had one lately. plan may be nil.
func (l *Leader) probeHost(now time.Duration, h *host, plan []byte) {
	assignment := l.coordinator.getAssignment(h)
	needsRoster := l.needsRoster(now, h)
	isBusy := h.isBusy || h.unansweredProbes > 0 || h.committedSequence != 0 || h.inventoryState == inventoryDue ||
		h.chainVersion != l.table.Chain.Version
	// The first assignment needs current answers, since the first ones may precede another cell's probe.
	if !isBusy && !needsRoster && assignment == nil && l.roster != nil && now < h.probedAt+idleProbeInterval {
		return
	}
	probe := &wire.Probe{
		Cell: uint32(l.config.Cell), LeaderAddress: l.ownAddress, ClockUs: (now + l.config.ClockOffset).Microseconds(), Assignment: assignment,
		HasDedicatedHosts: l.hasDedicatedHosts || now < l.joinedAt+shardJoinTime,
	}
	probe.OmitsCosts = plan == nil && now < h.costsRequestedAt+costInterval && now >= l.joinedAt
	if !probe.OmitsCosts {
		h.costsRequestedAt = now
	}
	limits, cellCount := l.computeQueueLimits(l.countFreeMemoryBytes()), int64(l.config.CellCount)
	probe.MaxQueueBytes, probe.MaxTierQueueBytes = limits.streamLimit*cellCount, limits.tierLimit*cellCount
	if !h.isSilent {
		probe.Cancellations = l.cancellations
	}
	if plan != nil && !h.isSilent && (h.hasQueue && !l.isIdle(now) || now >= h.planSentAt+idlePlanInterval) {
		probe.Plan, h.planSentAt = plan, now
	}
	if h.status != nil {
		probe.MinRoundTripUs, probe.HostClockUs = h.minRoundTrip.Microseconds(), h.clock.convertTime(now).Microseconds()
	}
	if h.chainVersion != l.table.Chain.Version || h.probedAt == -Never {
		probe.Chain, h.chainVersion = l.encodedChain, l.table.Chain.Version
	}
	if needsRoster {
		probe.Roster = l.roster
	}
	if h.inventoryState == inventoryDue {
		probe.InventoryRound, h.inventoryState = l.inventory.round, inventoryRequested
	}
	h.probedAt = now
	if h.unansweredProbes == 0 {
		h.awaitedAt = now
	}
	h.unansweredProbes++
	l.send(h.link, &wire.DispatchMessage{Probe: probe, CommittedSequence: h.takeCommittedSequence()})
}

// markAlive follows any message: a host with a backlog answers probes late, but keeps reporting.
func (h *host) markAlive(now time.Duration) {
	if h.isSilent {
		h.backoff.recordFalseAlarm(now)
	}
	h.unansweredProbes, h.isSilent = 0, false
}

func (l *Leader) handleStatus(now time.Duration, h *host, status *wire.HostStatus) {
	roundTrip := now + l.config.ClockOffset - wire.FromMicroseconds(status.ClockUs)
	h.minRoundTrip = min(h.minRoundTrip, max(roundTrip, 0))
	h.clock.observeSample(now, wire.FromMicroseconds(status.HostClockUs))
	if h.Address != l.ownAddress {
		l.minRoundTrip = min(l.minRoundTrip, h.minRoundTrip)
		l.roundTripCount++
		l.recordDelay(now, &h.roundTrips, roundTrip)
	}
	if h.status == nil && h.Address != l.ownAddress && status.RosterVersion != 0 && now >= l.joinedAt+shardJoinTime {
		h.meter.RecordOutage(now, assumedOutage)
	}
	if status.Load < maxComparableLoad {
		h.meter.Record(roundTrip)
	}
	isFirst := h.status == nil
	h.status, h.hasQueue, h.isBusy, h.reported.IsLeader = status, false, false, status.IsLeader
	h.reported.Load, h.reported.StealRatio = float64(status.Load), float64(status.StealRatio)
	for _, report := range status.Stages {
		l.handleStageReport(now, h, report, h.meter.IsImpaired() || isFirst && l.impairments.IsSlow(roundTrip))
	}
	if isFirst {
		l.updateRoster(now)
	}
	for _, event := range status.Events {
		l.pending.Events = append(l.pending.Events, Event{pb.EventKind(event.Kind), event.Message})
	}
	if status.Inventory != nil {
		l.handleInventory(now, h, status.Inventory)
	}
}

// handleStageReport ignores the summary of an impaired host that the stage does not depend on. Its delays and losses describe only its link.
func (l *Leader) handleStageReport(now time.Duration, h *host, report *wire.StageReport, isImpaired bool) {
	index := int(report.Stage)
	if l.table.GetStage(report.Stage) == nil {
		return
	}
	shard := scheduler.Shard{Name: h.Address, LinkedWorkers: int(report.LinkedWorkers), JoinedWorkers: int(report.JoinedWorkers)}
	linkedCount := shard.LinkedWorkers - int(report.LimitedWorkers)
	if report.Role != wire.ShardRole_SHARD_ROLE_NONE && linkedCount > h.reported.LinkedWorkers[index] {
		h.gainedWorkerAt = now
	}
	h.reported.Roles[index], h.reported.LinkedWorkers[index], h.joinedWorkers[index] = report.Role, linkedCount, shard.JoinedWorkers
	if len(report.Summary) == 0 {
		return
	}
	h.hasQueue = true
	if isImpaired && slices.ContainsFunc(l.router.shards.ListShards(report.Stage), func(other steering.Shard) bool {
		return other.Address != h.Address && other.Rank >= rankWellLinked && !l.findHost(other.Address).isImpairedOrLost()
	}) {
		return
	}
	summary := new(scheduler.Summary)
	if summary.UnmarshalBinary(report.Summary) == nil {
		summary.Shard = shard
		summary.Shard.SlotGroups = listSlotGroups(report)
		l.planner.ObserveSummary(now, summary)
		// A stage that shares its slots may have none at any shard.
		hasWorkerShare := busyWorkerDivisor*shard.JoinedWorkers >= max(l.countJoinedWorkers(index), len(report.SharedStageSets))
		h.isBusy = h.isBusy || hasWorkerShare || summary.CountQueued() > shard.JoinedWorkers
	}
}

func (l *Leader) countJoinedWorkers(stageIndex int) (count int) {
	for _, h := range l.hosts {
		if h.isResponsive() {
			count += h.joinedWorkers[stageIndex]
		}
	}
	return count
}
