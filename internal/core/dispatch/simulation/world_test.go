package simulation

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/route"
)

const (
	// maxEventCount is far above what a run needs, and ends a loop that makes no progress.
	maxEventCount = 2_000_000
	stageTimeout  = time.Second
	// The requests and the faults begin at startTime, and arrive for loadTime.
	startTime, loadTime = 400 * time.Millisecond, 1500 * time.Millisecond
)

// faultLevel selects what a run injects.
type faultLevel uint8

const (
	levelNone faultLevel = iota
	// levelPlanned has graceful stops, elections and policy changes. None may lose work.
	levelPlanned
	levelAll
)

func (l faultLevel) String() string {
	return [...]string{"no faults", "planned changes", "all faults"}[l]
}

type event struct {
	at       time.Duration
	sequence int
	action   func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || (h[i].at == h[j].at && h[i].sequence < h[j].sequence)
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// world is one run.
type world struct {
	random         *rand.Rand
	level          faultLevel
	cancelledShare float64
	// postponedShare of the requests cannot read an object at oddStep for up to 2 s.
	postponedShare float64
	hasCanaries    bool
	maxSlotCount   int
	// poison is behaviorSuccess, or that of the documents that are the run's only faults. With hasSharedLock, a hung handler blocks the other slots.
	poison        behavior
	hasSharedLock bool
	// hasPoolPolicies lets changePolicy also draw the policies that divide the workers into pools.
	hasPoolPolicies bool
	// hasOnlySlowHandlers means that the run has levelAll only because hedges repeat executions.
	hasOnlySlowHandlers bool
	// hasNoWorkerCrashes means that no request has behaviorCrash.
	hasNoWorkerCrashes bool
	// networkDelay and commitDelay are the least ones.
	networkDelay, commitDelay time.Duration
	// table is that of the latest chain, which the cells may not have yet.
	table *route.Table
	// reordersStages means that the run may change the chain order. Every cell has the last change of the stages by stagesChangedAt.
	reordersStages  bool
	stagesChangedAt time.Duration

	now                      time.Duration
	events                   eventHeap
	lastSequence, eventCount int
	lastLinkID               dispatch.LinkID

	nodes    []*node
	logNodes []*node
	// lostNode never restarts. It may be nil.
	lostNode *node
	cells    []*cell
	workers  []*worker
	// connections holds the dialling end of each connection that may be open at either end.
	connections       []*endpoint
	requests          []*request
	singleItemBatches map[batchKey]*singleItemBatch
	// atMostOnceRunAt is the time of the last execution at such a stage.
	atMostOnceRunAt      time.Duration
	sessionByIncarnation map[uint64]*session
	// unansweredBatches holds the accepts of each batch.
	unansweredBatches map[sentBatchKey][][]byte

	// healedAt is the end of the last fault, and movedAt the time of the last move of a stage.
	healedAt, movedAt time.Duration
	// recoveryTime runs from healedAt to the last outcome.
	recoveryTime time.Duration
	counters     map[string]int
	faultCount   int
	// minority holds the nodes that a lasting partition cuts off. None of them is elected.
	minority []*node
	// If memoryBytes is not 0, it is the limit of each log node, and each stage adds outputPadding to its output.
	memoryBytes   uint64
	outputPadding string
	// backlogTime extends maxRecoveryTime for requests that wait for memory.
	backlogTime time.Duration
	// traceOutput may be nil.
	traceOutput io.Writer
	violation   error
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), counters: map[string]int{}, singleItemBatches: map[batchKey]*singleItemBatch{}}
	w.unansweredBatches, w.sessionByIncarnation = map[sentBatchKey][][]byte{}, map[uint64]*session{}
	w.level = drawElement(w, []faultLevel{levelNone, levelPlanned, levelPlanned, levelAll, levelAll, levelAll, levelAll, levelAll})
	w.networkDelay, w.commitDelay = w.drawDuration(50*time.Microsecond, 1500*time.Microsecond), w.drawDuration(time.Millisecond, 8*time.Millisecond)
	chain := w.drawChain()
	w.cancelledShare, chain.Streams[0].FailLate = drawElement(w, []float64{0, 0, 0.2}), w.drawChance(0.25)
	w.table = route.NewTable(chain)
	for index := range 2 + w.random.IntN(drawElement(w, []int{4, 8})) {
		w.nodes = append(w.nodes, &node{machine: w.newMachine(fmt.Sprint("node-", index))})
	}
	w.logNodes = w.nodes[:min(2+w.random.IntN(2), len(w.nodes))]
	for index := range 1 + w.random.IntN(3) {
		w.cells = append(w.cells, &cell{world: w, index: index, chain: w.table.Chain, unfinished: map[dispatch.RequestID]*request{}, parts: map[dispatch.RequestID]*request{}})
	}
	for _, stages := range listGroups(w.table.Chain) {
		w.workers = append(w.workers, w.drawWorkers(stages)...)
	}
	return w
}

func (w *world) drawWorkers(stages []int) (workers []*worker) {
	for index := range 1 + w.random.IntN(4) {
		name := fmt.Sprint(w.table.Chain.Stages[stages[0]].Name, "-worker-", index)
		workers = append(workers, &worker{machine: w.newMachine(name), stages: slices.Clone(stages), slotCount: w.drawSlotCount()})
	}
	return workers
}

func (w *world) drawStage(id int) *pb.Stage {
	return &pb.Stage{
		Name: fmt.Sprint("stage", id), Effect: pb.EffectMode(1 + w.random.IntN(4)), MaxBatch: drawElement(w, []uint32{1, 4, 16}),
		TimeoutUs: stageTimeout.Microseconds(), MaxAttempts: 2 + w.random.Uint32N(3),
	}
}

// drawChain puts only such stages in a group as a batch can continue through.
func (w *world) drawChain() *pb.Chain {
	chain := &pb.Chain{Version: 1, Streams: []*pb.Stream{{Name: "urgent", DeadlineUs: 150_000}, {Name: "bulk", DeadlineUs: 1_000_000}}}
	for index := range 1 + w.random.IntN(5) {
		stage := w.drawStage(index)
		if index > 0 && !stage.Effect.IsExternal() && !isAtMostOnce(chain.Stages[index-1]) && w.drawChance(0.4) {
			previous := chain.Stages[index-1]
			if previous.Group == "" {
				previous.Group = fmt.Sprint("group", index-1)
			}
			stage.Group = previous.Group
		}
		chain.Stages = append(chain.Stages, stage)
	}
	w.drawRoutes(chain)
	return chain
}

// drawRoutes gives each stream of chain every stage, or some of the groups.
func (w *world) drawRoutes(chain *pb.Chain) {
	for _, stream := range chain.Streams {
		stream.Route = nil
		omittedShare := drawElement(w, []float64{0, 0.4})
		for _, group := range listGroups(chain) {
			if w.drawChance(omittedShare) || chain.Stages[group[0]].Inactive {
				continue
			}
			for _, index := range group {
				stream.Route = append(stream.Route, chain.Stages[index].Name)
			}
		}
	}
}

func isAtMostOnce(stage *pb.Stage) bool {
	return stage.Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
}

func drawElement[T any](w *world, values []T) T { return values[w.random.IntN(len(values))] }

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

func (w *world) drawDuration(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

func (w *world) schedule(delay time.Duration, action func()) {
	w.lastSequence++
	heap.Push(&w.events, &event{w.now + max(delay, 0), w.lastSequence, action})
}

// runUntil stops at the first violation.
func (w *world) runUntil(end time.Duration) {
	for len(w.events) > 0 && w.events[0].at <= end && w.violation == nil {
		next := heap.Pop(&w.events).(*event)
		w.now = next.at
		next.action()
		if w.eventCount++; w.eventCount > maxEventCount {
			w.reportViolation("livelock", "more than %d events", maxEventCount)
		}
	}
	w.now = max(w.now, end)
}

// waitUntil reports whether condition held by the time end.
func (w *world) waitUntil(end time.Duration, condition func() bool) bool {
	for !condition() {
		if w.now >= end || w.violation != nil {
			return false
		}
		w.runUntil(w.now + 10*time.Millisecond)
	}
	return true
}

// run returns the first violation, which begins with the name of its rule.
func (w *world) run() error { return w.runScenario(w.injectRandomFaults) }

func (w *world) injectRandomFaults() {
	if w.level == levelAll && w.drawChance(0.2) {
		w.checkProgressInPartition()
	} else {
		w.scheduleFaults(loadTime)
	}
}

// startProcesses runs the cluster without requests until startTime.
func (w *world) startProcesses() {
	w.trace("%s, %d nodes, %d cells, %v", w.level, len(w.nodes), len(w.cells), w.table.Chain.Stages)
	for _, n := range w.nodes {
		n.start()
	}
	for _, c := range w.cells {
		c.elect(drawElement(w, w.logNodes))
	}
	for _, worker := range w.workers {
		worker.start()
	}
	w.runUntil(startTime)
}

func (w *world) runScenario(injectFaults func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = errors.Join(w.violation, fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
	}()
	w.startProcesses()
	w.scheduleRequests(loadTime)
	injectFaults()
	w.runUntil(startTime + loadTime)
	w.healedAt = max(w.healedAt, w.now)
	w.checkConvergence()
	return w.violation
}

func (w *world) reportViolation(rule, format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("%s: at %v with %s: %s", rule, w.now, w.level, fmt.Sprintf(format, arguments...))
	}
}

func (w *world) trace(format string, arguments ...any) {
	if w.traceOutput != nil {
		fmt.Fprintf(w.traceOutput, "%9.3f ms %s\n", 1e3*w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// interval is a period of a run.
type interval struct{ start, end time.Duration }

// machine outlives its processes.
type machine struct {
	world       *world
	name        string
	pausedUntil time.Duration
	// Until slowUntil, each message to or from the machine takes extraDelay longer.
	slowUntil, extraDelay time.Duration
	// blockedUntil ends the partition that holds up what the machine sends to another.
	blockedUntil map[*machine]time.Duration
	// outages holds the periods in which a fault may have kept the machine from its peers.
	outages []interval
	// halfOpenLinks holds the times for which its peers kept their links to a process of it that had crashed.
	halfOpenLinks []interval
}

func (w *world) newMachine(name string) *machine {
	return &machine{world: w, name: name, blockedUntil: map[*machine]time.Duration{}}
}

func (m *machine) recordOutage(duration time.Duration) {
	m.outages = append(m.outages, interval{m.world.now, m.world.now + duration})
	m.world.healedAt = max(m.world.healedAt, m.world.now+duration)
}

// sumOutages adds up the outages that overlap the time since start.
func (m *machine) sumOutages(start time.Duration) time.Duration {
	return sumIntervals(m.outages, start)
}

func sumIntervals(intervals []interval, start time.Duration) (sum time.Duration) {
	for _, outage := range intervals {
		if outage.end >= start {
			sum += outage.end - outage.start
		}
	}
	return sum
}

// process runs events on a machine, with a clock of its own.
type process struct {
	*machine
	clockOffset time.Duration
	hasExited   bool
	endpoints   []*endpoint
	// takeOutput runs after each group of events, and at the time that it returns.
	takeOutput func() (wakeAt time.Duration)
	// wakeAt is on the world's clock.
	wakeAt time.Duration
}

func (m *machine) newProcess(takeOutput func() time.Duration) *process {
	return &process{machine: m, clockOffset: m.world.drawDuration(-m.world.now, 100*time.Hour), takeOutput: takeOutput, wakeAt: dispatch.Never}
}

func (p *process) getTime() time.Duration { return p.world.now + p.clockOffset }

// post runs action after delay and any pause, unless the process exits first.
func (p *process) post(delay time.Duration, action func()) {
	p.scheduleUnpaused(delay, func() {
		action()
		// A delay groups events, as a busy loop does.
		p.requestWake(p.world.now + drawElement(p.world, []time.Duration{0, 0, 0, 100 * time.Microsecond}))
	})
}

// scheduleUnpaused lets the events that a pause has held up run in any order.
func (p *process) scheduleUnpaused(delay time.Duration, action func()) {
	w := p.world
	w.schedule(delay, func() {
		switch {
		case p.hasExited:
		case w.now < p.pausedUntil:
			p.scheduleUnpaused(p.pausedUntil-w.now+w.drawDuration(0, time.Millisecond), action)
		default:
			action()
		}
	})
}

func (p *process) requestWake(at time.Duration) {
	if at >= p.wakeAt {
		return
	}
	p.wakeAt = at
	p.scheduleUnpaused(at-p.world.now, func() {
		if p.wakeAt != at {
			return
		}
		p.wakeAt = dispatch.Never
		if next := p.takeOutput(); next < dispatch.Never {
			p.requestWake(max(next-p.clockOffset, p.world.now+10*time.Microsecond))
		}
	})
}

// exit ends the process. Its peers learn of it only after closeDelay.
func (p *process) exit(closeDelay time.Duration) {
	p.hasExited = true
	for _, end := range slices.Clone(p.endpoints) {
		end.close(closeDelay)
	}
}
