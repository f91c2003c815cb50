package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file holds a Leader's side of its links to the hosts of dispatchers.

const (
	// A host is probed at every tick, or once per idleProbeInterval while it has no stage.
	idleProbeInterval = 4 * scheduler.ExchangeInterval
	// A host is silent after minSilentProbes without an answer. Probes are counted, not time, so
	// that a leader that has stalled does not blame the hosts.
	minSilentProbes = 6
	// A backlog can make one host after another look silent, and each move adds to it. So the count
	// doubles whenever a silent dispatcher answers after all, and halves after silenceBackoffTime without that.
	maxSilenceBackoff  = 5
	silenceBackoffTime = 5 * time.Second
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
	// status is the last answer, or nil.
	status           *wire.HostStatus
	probedAt         time.Duration
	unansweredProbes int
	// wasDispatcher means that the host had a stage when it fell silent.
	isSilent, wasDispatcher bool

	roundTrip    delayMean
	minRoundTrip time.Duration
	rating       hostRating

	// chainVersion and placements are the last that the host was sent.
	chainVersion uint64
	placements   placements
	// committedSequence is the next acknowledgement of the host's reports, or 0.
	committedSequence    uint64
	needsAcknowledgement bool
	verdicts             []*wire.IntentVerdict
	inventoryState       inventoryState
}

// isResponsive accepts a nil host.
func (h *host) isResponsive() bool { return h != nil && h.status != nil && !h.isSilent }

// countLinkedWorkers accepts a nil host.
func (h *host) countLinkedWorkers(stage uint32) uint32 {
	if h != nil {
		for _, report := range h.status.GetStages() {
			if report.Stage == stage {
				return report.LinkedWorkers
			}
		}
	}
	return 0
}

func (h *host) takeAcknowledgements() (acknowledgements []*wire.Acknowledgement) {
	if h.committedSequence != 0 {
		acknowledgements = []*wire.Acknowledgement{{Sequence: h.committedSequence}}
	}
	h.committedSequence, h.needsAcknowledgement = 0, false
	return acknowledgements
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
	added := &host{HostHello: hello, link: link, probedAt: -Never, minRoundTrip: maxDelaySample}
	l.hosts = append(l.hosts, added)
	l.probeHost(now, added, nil)
	l.redirectOutboxes(now)
}

// CloseLink reports the end of a host's link.
func (l *Leader) CloseLink(now time.Duration, link LinkID) {
	if l.findHostByLink(link) == nil {
		return
	}
	l.hosts = slices.DeleteFunc(l.hosts, func(h *host) bool { return h.link == link })
	for _, box := range l.outboxes {
		box.closeLink(link)
	}
	l.restartInventory(now)
	l.tickAt = now
}

func (l *Leader) mergePlacements(now time.Duration, received []*wire.Placement) {
	if l.placements.merge(received) {
		l.redirectOutboxes(now)
	}
}

func (l *Leader) redirectOutboxes(now time.Duration) {
	for _, box := range l.outboxes {
		var link LinkID
		if h := l.findHost(l.placements.find(box.stage).GetAddress()); h != nil {
			link = h.link
		}
		box.redirect(now, link)
	}
}

// IsCoordinator reports whether no host hears the leader of a lower cell.
func (l *Leader) IsCoordinator() bool {
	return slices.ContainsFunc(l.hosts, (*host).isResponsive) &&
		!slices.ContainsFunc(l.hosts, func(h *host) bool { return h.isResponsive() && int(h.status.LowestCell) < l.config.Cell })
}

func (l *Leader) detectSilentHosts(now time.Duration) {
	if l.silenceBackoff > 0 && now-l.silenceBackoffAt >= silenceBackoffTime {
		l.silenceBackoff, l.silenceBackoffAt = l.silenceBackoff-1, now
	}
	for _, h := range l.hosts {
		if !h.isSilent && h.unansweredProbes >= minSilentProbes<<l.silenceBackoff {
			h.isSilent, h.wasDispatcher = true, l.placements.countStages(h.Address) > 0
			l.restartInventory(now)
		}
	}
}

// probeHost sends a probe unless the host is idle and has had one lately. plan may be nil.
func (l *Leader) probeHost(now time.Duration, h *host, plan []byte) {
	hasNewPlacements := !slices.Equal(h.placements, l.placements)
	isBusy := l.placements.countStages(h.Address) > 0 || h.unansweredProbes > 0 || h.committedSequence != 0 || h.inventoryState == inventoryDue
	// The first placement needs current answers, since the first ones may precede another cell's probe.
	if !isBusy && !hasNewPlacements && len(l.placements) > 0 && now < h.probedAt+idleProbeInterval {
		return
	}
	probe := &wire.Probe{
		Cell: uint32(l.config.Cell), LeaderName: l.config.Name, ClockUs: (now + l.config.ClockOffset).Microseconds(),
	}
	message := &wire.DispatchMessage{Probe: probe}
	if !h.isSilent {
		probe.Plan, probe.Cancellations = plan, l.cancellations
	}
	if h.status != nil {
		probe.MinRoundTripUs = h.minRoundTrip.Microseconds()
	}
	// A host drops the probes of a leader that it takes to be deposed, so what it must
	// have is repeated until it answers.
	if h.chainVersion != l.table.Chain.Version || h.status == nil {
		probe.Chain, h.chainVersion = l.encodedChain, l.table.Chain.Version
	}
	if hasNewPlacements || h.unansweredProbes > 0 {
		message.Placements, h.placements = l.placements, l.placements
	}
	if h.inventoryState == inventoryDue {
		probe.InventoryRound, h.inventoryState = l.inventory.round, inventoryRequested
	}
	message.Acknowledgements = h.takeAcknowledgements()
	h.probedAt = now
	h.unansweredProbes++
	l.send(h, message)
}

// markAlive follows any message: a host with a backlog answers probes late, but keeps
// acknowledging and reporting.
func (l *Leader) markAlive(now time.Duration, h *host) {
	if h.isSilent && h.wasDispatcher {
		l.silenceBackoff, l.silenceBackoffAt = min(l.silenceBackoff+1, maxSilenceBackoff), now
	}
	h.unansweredProbes, h.isSilent = 0, false
}

func (l *Leader) handleStatus(now time.Duration, h *host, status *wire.HostStatus) {
	roundTrip := now + l.config.ClockOffset - wire.FromMicroseconds(status.ClockUs)
	h.roundTrip.add(now, roundTrip)
	h.minRoundTrip = min(h.minRoundTrip, max(roundTrip, 0))
	h.status = status
	for _, report := range status.Stages {
		summary := new(scheduler.Summary)
		if len(report.Summary) > 0 && l.placements.find(report.Stage).GetAddress() == h.Address && summary.UnmarshalBinary(report.Summary) == nil {
			l.planner.ObserveSummary(now, summary)
		}
	}
	for _, event := range status.Events {
		l.pending.Events = append(l.pending.Events, Event{pb.EventKind(event.Kind), event.Message})
	}
	if status.Inventory != nil {
		l.handleInventory(now, h, status.Inventory)
	}
}
