package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// lostOutage is recorded for a machine whose process has lost its state.
const lostOutage = 2 * time.Second

type fault struct {
	name      string
	isPlanned bool
	inject    func(*world)
}

var faults = []fault{
	{"host leaves", true, (*world).stopHostGracefully},
	{"worker leaves", true, (*world).stopWorkerGracefully},
	{"election", true, (*world).startElection},
	{"policy change", true, (*world).changePolicy},
	{"host crash", false, (*world).crashHost},
	{"worker crash", false, (*world).crashWorker},
	{"unavailable handler", false, (*world).disableHandler},
	{"pause", false, (*world).pauseMachine},
	{"partition", false, func(w *world) { w.partitionNetwork(w.drawMachine(), w.drawFaultTime()) }},
	{"long partition", false, func(w *world) {
		w.partitionNetwork(drawElement(w, w.nodes).machine, w.drawDuration(time.Second, 2*time.Second))
	}},
	{"broken links", false, (*world).breakLinks},
	{"slow network", false, (*world).slowMachine},
	{"stalled log", false, (*world).stallLog},
}

// scheduleFaults uses a random subset of the kinds, since some hide the effects of others.
// A fault often follows the previous one within the time of a recovery.
func (w *world) scheduleFaults(loadTime time.Duration) {
	var enabled []fault
	for w.level != levelNone && len(enabled) == 0 {
		enabled = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return (w.level == levelPlanned && !f.isPlanned) || w.drawChance(0.5) })
	}
	var delay time.Duration
	for index := 0; len(enabled) > 0 && (index < 2 || w.drawChance(0.88)); index++ {
		if delay += w.drawDuration(0, 60*time.Millisecond); delay >= loadTime || w.drawChance(0.6) {
			delay = w.drawDuration(0, loadTime)
		}
		next := drawElement(w, enabled)
		w.schedule(delay, func() {
			w.trace("fault: %s", next.name)
			w.counters["fault: "+next.name]++
			w.faultCount++
			next.inject(w)
		})
	}
}

// drawFaultTime is sometimes longer than a host's lease, and than the wait for a lost intent.
func (w *world) drawFaultTime() time.Duration {
	return w.drawDuration(0, drawElement(w, []time.Duration{
		20 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, 300 * time.Millisecond, time.Second, 3 * time.Second,
	}))
}

func (w *world) drawMachine() *machine {
	if w.drawChance(0.7) {
		return drawElement(w, w.nodes).machine
	}
	return drawElement(w, w.workers).machine
}

// stopHostGracefully is part of a rolling restart in a run of planned changes: it waits
// until the previous node is back and has had the time to become a standby.
func (w *world) stopHostGracefully() {
	h := drawElement(w, w.nodes).host
	if h == nil || h.isLeaving || (w.level == levelPlanned && slices.ContainsFunc(w.nodes, func(n *node) bool {
		return n.host == nil || n.host.isLeaving || w.now < n.host.startedAt+400*time.Millisecond
	})) {
		return
	}
	h.post(0, func() { h.leave(w.drawDuration(0, 200*time.Millisecond)) })
}

func (w *world) stopWorkerGracefully() {
	if s := drawElement(w, w.workers).session; s != nil {
		s.post(0, s.core.Leave)
	}
}

// startElection leaves the old leader running for a while, unless the change is planned.
func (w *world) startElection() {
	if c := drawElement(w, w.cells); w.level == levelPlanned {
		c.depose(w.drawDuration(0, 20*time.Millisecond), 0)
	} else {
		c.depose(w.drawDuration(0, 300*time.Millisecond), w.drawFaultTime())
	}
}

// changePolicy also changes the routes.
func (w *world) changePolicy() {
	chain := proto.CloneOf(w.table.Chain)
	policies := []string{"", "fifo", "slack"}
	if w.hasPoolPolicies {
		policies = append(policies, "silo", "tiers")
	}
	chain.Policy = drawElement(w, policies)
	w.drawRoutes(chain)
	if w.hasCanaries {
		w.drawCanaries(chain)
	}
	w.applyChain(chain, 50*time.Millisecond)
}

// applyChain updates each cell within maxDelay. A cell that misses a change gives the later ones lower versions.
func (w *world) applyChain(chain *pb.Chain, maxDelay time.Duration) {
	chain.Version++
	w.table = route.NewTable(chain)
	for _, c := range w.cells {
		w.schedule(w.drawDuration(0, maxDelay), func() {
			if chain.Version < c.sourceVersion {
				return
			}
			copied := proto.CloneOf(chain)
			if c.index > 0 {
				copied.Version = c.chain.Version + 1
			}
			c.chain, c.sourceVersion = copied, chain.Version
			if l := c.leader; l != nil {
				l.host.post(0, l.adoptChain)
			}
		})
	}
}

// loseConnections prepares a crash of p, and returns the time until its peers notice. After
// a power loss they get no reset.
func (w *world) loseConnections(p *process) (closeDelay time.Duration) {
	for _, end := range p.endpoints {
		end.loseMessages()
	}
	if w.drawChance(0.3) {
		closeDelay = w.drawFaultTime()
	}
	p.halfOpenLinks = append(p.halfOpenLinks, interval{w.now, w.now + closeDelay})
	p.recordOutage(closeDelay + 50*time.Millisecond)
	return closeDelay
}

// crashHost may lose one node for good, if two others remain.
func (w *world) crashHost() {
	h := drawElement(w, w.nodes).host
	if h == nil {
		return
	}
	if w.lostNode == nil && len(w.nodes) > 2 && w.drawChance(0.3) {
		w.lostNode = h.node
		w.counters["nodes lost for good"]++
	}
	h.recordOutage(lostOutage)
	h.stop(w.loseConnections(h.process), w.drawFaultTime())
}

func (w *world) crashWorker() {
	if s := drawElement(w, w.workers).session; s != nil {
		downtime := w.drawFaultTime()
		s.recordOutage(downtime)
		s.stop(w.loseConnections(s.process), downtime)
	}
}

func (w *world) disableHandler() {
	if s := drawElement(w, w.workers).session; s != nil {
		s.slots[w.faultCount%len(s.slots)].refusesBatch = true
	}
}

func (w *world) pauseMachine() {
	m, duration := w.drawMachine(), w.drawFaultTime()
	w.trace("%s pauses for %v", m.name, duration)
	m.pausedUntil = max(m.pausedUntil, w.now+duration)
	m.recordOutage(duration + maxRedialDelay)
	for _, c := range w.cells {
		if c.leader != nil && c.leader.host.machine == m && duration > 200*time.Millisecond {
			c.depose(200*time.Millisecond, duration+w.drawDuration(0, 100*time.Millisecond))
		}
	}
}

// partitionNetwork blocks one or both directions between a machine and some others. The
// workers may still reach a host that the coordinator has replaced, which gives a stage two live dispatchers.
func (w *world) partitionNetwork(m *machine, duration time.Duration) {
	direction, nodeShare, workerShare := w.random.IntN(3), drawElement(w, []float64{0, 0.4, 1}), drawElement(w, []float64{0, 0.5, 1})
	block := func(other *machine, share float64) {
		if other != m && w.drawChance(share) {
			w.blockLinks(m, other, direction, duration)
		}
	}
	for _, n := range w.nodes {
		block(n.machine, nodeShare)
	}
	for _, k := range w.workers {
		block(k.machine, workerShare)
	}
	if m.recordOutage(duration + maxRedialDelay); w.drawChance(0.5) {
		w.schedule(w.drawDuration(0, duration), func() { w.breakLinksOf(m) })
	}
}

// blockLinks holds up what m receives if direction is 0, what it sends if that is 1, and otherwise both.
func (w *world) blockLinks(m, other *machine, direction int, duration time.Duration) {
	w.trace("%s is cut off from %s for %v, in direction %d", m.name, other.name, duration, direction)
	if direction != 0 {
		m.blockedUntil[other] = max(m.blockedUntil[other], w.now+duration)
	}
	if direction != 1 {
		other.blockedUntil[m] = max(other.blockedUntil[m], w.now+duration)
	}
	other.recordOutage(duration + maxRedialDelay)
}

func (w *world) breakLinks() { w.breakLinksOf(w.drawMachine()) }

// breakLinksOf closes some links of m. The two ends notice at different times.
func (w *world) breakLinksOf(m *machine) {
	share := drawElement(w, []float64{0.2, 0.6, 1})
	w.connections = slices.DeleteFunc(w.connections, func(end *endpoint) bool { return end.isClosed && end.peer.isClosed })
	for _, end := range w.connections {
		if end.isClosed || (end.process.machine != m && end.peer.process.machine != m) || !w.drawChance(share) {
			continue
		}
		first, closeDelay := drawElement(w, []*endpoint{end, end.peer}), w.drawDuration(0, drawElement(w, []time.Duration{0, 300 * time.Millisecond}))
		first.process.post(0, func() {
			first.process.recordOutage(closeDelay + maxRedialDelay)
			first.peer.process.recordOutage(closeDelay + maxRedialDelay)
			first.loseMessages()
			first.close(closeDelay)
		})
	}
}

func (w *world) slowMachine() {
	m, duration := w.drawMachine(), w.drawFaultTime()
	m.slowUntil, m.extraDelay = w.now+duration, w.drawDuration(0, drawElement(w, []time.Duration{20 * time.Millisecond, 200 * time.Millisecond}))
	m.recordOutage(duration + m.extraDelay)
}

func (w *world) stallLog() {
	c := drawElement(w, w.cells)
	c.stalledUntil = max(c.stalledUntil, w.now+w.drawFaultTime())
	w.healedAt = max(w.healedAt, c.stalledUntil)
}
