package simulation

import (
	"container/heap"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
)

const (
	clusterID     = "simulation"
	faultDuration = 20 * time.Second
	// convergenceTimeout is the virtual time allowed after the last fault.
	convergenceTimeout = 60 * time.Second
	// maxEventsPerSecond ends a run in which messages multiply, as they do between
	// a leader and a follower that has lost acknowledged entries.
	maxEventsPerSecond = 50_000
)

// defects break the protocol on purpose, to show that the checkers notice.
type defects struct {
	// tamper changes a message in flight; returning false drops it.
	tamper                  func(*logpb.Envelope) bool
	acknowledgesBeforeSync  bool
	skipsBarrierQuorum      bool
	dropsProposals          bool
	damagesMajority         bool
	dropsEffectsAfterReplay bool
}

// settings are drawn once per seed, so that runs stress different code.
type settings struct {
	memberCount, firstCandidate int
	limits                      replica.Limits
	persistBytes                int64
	maxNetworkDelay             time.Duration
	maxDiskDelay                time.Duration
	// linkDelays has what each machine adds to every trip to or from it.
	linkDelays map[*machine]time.Duration
	// A round of a snapshot transfer takes between half and all of this.
	maxRoundDelay        time.Duration
	dropRate, replayRate float64
	meanFaultGap         time.Duration
	// powerLossRate is the share of crashes that also clear the memory.
	powerLossRate  float64
	lacksWitnesses bool
	// lacksSnapshotRoom makes a node discard its state for each snapshot.
	lacksSnapshotRoom bool
}

func drawSettings(random *rand.Rand) settings {
	return settings{
		memberCount: pickOne(random, 1, 3, 3, 3, 3, 3, 5, 5, 5),
		limits: replica.Limits{
			TailBytes: pickOne(random, 1, 4<<10, 1<<20), ReadBytes: pickOne(random, 16<<10, 64<<10),
			SegmentBytes: pickOne[int64](random, 8<<10, 64<<10), MinLogBytes: pickOne[int64](random, 1, 64<<10),
			MaxLogBytes: pickOne[int64](random, 256<<10, 4<<20), ExpiryPeriod: pickOne(random, time.Second, time.Hour),
		},
		persistBytes:    pickOne[int64](random, 2<<10, 8<<10),
		maxNetworkDelay: pickOne[time.Duration](random, 1, 7, 25) * time.Millisecond,
		maxDiskDelay:    pickOne[time.Duration](random, 1, 5, 40) * time.Millisecond,
		maxRoundDelay:   pickOne[time.Duration](random, 20, 300, 300, 3000) * time.Millisecond,
		dropRate:        pickOne(random, 0, 0.01, 0.1),
		replayRate:      pickOne(random, 0, 0.01, 0.05),
		meanFaultGap:    pickOne[time.Duration](random, 100, 400, 1500) * time.Millisecond,
		powerLossRate:   pickOne(random, 0.1, 0.5, 0.9),
		lacksWitnesses:  random.IntN(8) == 0,
	}
}

func pickOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// world is one run.
type world struct {
	settings
	defects                      defects
	random                       *rand.Rand
	logHandler                   slog.Handler
	now                          time.Duration
	events                       eventQueue
	eventCount, eventsThisSecond int

	machines []*machine
	// cutLinks holds the (sender, receiver) pairs whose messages are lost.
	cutLinks    map[[2]*machine]bool
	replacement *replacement
	isHealed    bool
	history     history
	// counters record which rare paths the run reached.
	counters map[string]int
}

// violation is the panic value that ends a run.
type violation string

func (w *world) fail(format string, arguments ...any) {
	panic(violation(fmt.Sprintf("at %v: ", w.now) + fmt.Sprintf(format, arguments...)))
}

func (w *world) check(err error) {
	if err != nil {
		w.fail("unexpected error: %v", err)
	}
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, event{w.now + delay, w.eventCount, run})
}

func (w *world) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// hasFault is true with the given probability until the world is healed.
func (w *world) hasFault(probability float64) bool {
	return !w.isHealed && w.random.Float64() < probability
}

func (w *world) runUntil(end time.Duration) {
	for len(w.events) > 0 && w.events[0].at <= end {
		next := heap.Pop(&w.events).(event)
		w.setTime(next.at)
		if w.eventsThisSecond++; w.eventsThisSecond > maxEventsPerSecond {
			w.fail("message storm: over %d events in one second", maxEventsPerSecond)
		}
		next.run()
	}
	w.setTime(end)
}

func (w *world) setTime(now time.Duration) {
	if now/time.Second != w.now/time.Second {
		w.eventsThisSecond = 0
	}
	w.now = now
}

func newWorld(seed uint64, broken defects) *world {
	random := rand.New(rand.NewPCG(seed, 0))
	return &world{
		settings: drawSettings(random), defects: broken, random: random, logHandler: slog.DiscardHandler,
		cutLinks: map[[2]*machine]bool{}, counters: map[string]int{}, history: newHistory(),
	}
}

// run executes scenario and returns the first violation.
func (w *world) run(scenario func(*world)) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("%s", value)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, value, debug.Stack())
		}
		for _, m := range w.machines {
			m.stop()
		}
	}()
	w.bootstrap()
	w.runClient()
	scenario(w)
	return nil
}

func injectFaultsAndConverge(w *world) {
	w.scheduleFault(w.drawFaults())
	w.runUntil(faultDuration)
	w.heal()
	if w.random.IntN(2) == 0 {
		w.resumeWithoutMinority()
	}
	w.converge()
}

// send passes an encoded copy of envelope through the network.
func (w *world) send(sender *machine, name string, envelope *logpb.Envelope) {
	w.history.recordMessage(sender, envelope.Raft)
	receiver := w.findMachine(name)
	if w.cutLinks[[2]*machine{sender, receiver}] || w.hasFault(w.dropRate) {
		return
	}
	if w.isBeyondTolerance(envelope.Report.GetPlan()) {
		envelope.Report.Plan = nil
	}
	encoded, err := envelope.MarshalVT()
	w.check(err)
	deliver := func() {
		decoded := &logpb.Envelope{}
		w.check(decoded.UnmarshalVTUnsafe(encoded))
		// Whichever process runs by then gets the message.
		if p := receiver.process; p != nil && (w.defects.tamper == nil || w.defects.tamper(decoded)) {
			p.runOrDefer(func() { p.replica.Receive(decoded) })
		}
	}
	w.schedule(w.drawDelay(w.maxNetworkDelay)+w.linkDelays[sender]+w.linkDelays[receiver], deliver)
	if w.hasFault(w.replayRate) {
		w.schedule(w.drawDelay(3*time.Second), deliver)
	}
}

func (w *world) findMachine(name string) *machine {
	for _, m := range w.machines {
		if m.Name == name {
			return m
		}
	}
	w.fail("no machine is named %q", name)
	return nil
}

func (w *world) listMembers() []replica.Member {
	var members []replica.Member
	for _, m := range w.listMachines() {
		members = append(members, m.Member)
	}
	return members
}

// listMachines returns the machines that have not been decommissioned.
func (w *world) listMachines() []*machine {
	var machines []*machine
	for _, m := range w.machines {
		if !m.isDecommissioned {
			machines = append(machines, m)
		}
	}
	return machines
}

// listLeaders returns the processes that believe they lead, stale ones included.
func (w *world) listLeaders() []*process {
	var leaders []*process
	for _, m := range w.machines {
		if p := m.process; p != nil && p.leadingTerm != 0 {
			leaders = append(leaders, p)
		}
	}
	return leaders
}
