package simulation

import (
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// behavior is how the handlers treat a request.
type behavior uint8

const (
	behaviorSuccess behavior = iota
	// behaviorFixed returns oddStatus at oddStep, every time.
	behaviorFixed
	// behaviorRandom draws a status for each execution, so two copies can end differently.
	behaviorRandom
	// behaviorSlow and behaviorCrash are faults of the worker at oddStep.
	behaviorSlow
	behaviorCrash
	// behaviorSkip skips to skipTarget at oddStep, every time.
	behaviorSkip
	// behaviorDeclined never starts at the stage of oddStep. behaviorDelayed does once it has paused three workers.
	behaviorDeclined
	behaviorDelayed
	// behaviorHang never returns at oddStep.
	behaviorHang
)

var oddStatuses = []wire.ItemStatus{
	wire.ItemStatus_ITEM_STATUS_FINAL, wire.ItemStatus_ITEM_STATUS_FAILED, wire.ItemStatus_ITEM_STATUS_RETRYABLE, wire.ItemStatus_ITEM_STATUS_IN_DOUBT,
}

// request is all that has happened to one submission.
type request struct {
	name       string
	cell       *cell
	id         dispatch.RequestID
	accept     []byte
	capability uint64
	stream     int
	// route holds the stage at each step.
	route    []uint32
	deadline time.Duration

	behavior  behavior
	oddStep   int
	oddStatus wire.ItemStatus
	deferral  deferral
	// skipTarget is empty, or the name that leads to resumeStep.
	skipTarget string
	resumeStep int
	// The stage of oddStep postpones the request until unreadableUntil.
	unreadableUntil time.Duration
	// isLong means that every run at oddStep takes defectTime.
	isLong bool
	// longRunNumber is 0, or the number of the run at oddStep that takes longRunTime.
	longRunNumber int

	// runCounts is indexed by step, and failedCounts, which counts retryable and in-doubt attempts, by stage.
	runCounts, failedCounts []int
	outputs                 map[string]bool
	// intentSenders holds the sender of each nonce.
	intentSenders     map[uint64]*machine
	submittedAt       time.Duration
	isCancelRequested bool
	wasInHungBatch    bool
	// spanLossCounts holds, by the step of their first member, the batches with later members that the request has crashed or hung.
	spanLossCounts map[int]int

	// The remaining fields describe what has committed.
	isAccepted bool
	// abortCode is that of an outcome that checkAbort has seen.
	abortCode string
	logged    dispatch.LoggedState
	// checkpoints holds the input at each step that has one.
	checkpoints map[uint32]string
	// lineage is the last output in a checkpoint or an effect.
	lineage     string
	effectSteps []uint32

	// partList has committed at splitStep, and joinedInput at the join.
	partList    *wire.PartList
	splitStep   uint32
	joinedInput []byte
	parts       []*request
	// Only a part has the remaining fields.
	parent    *request
	partIndex int
	outcome   *wire.Item
	// loggedInDoubt is nil, or what was logged before effect_unknown. A paused worker may still run under its intent, as for a whole request.
	loggedInDoubt *dispatch.LoggedState
}

func (r *request) getStageIndex(step int) int { return int(r.route[step]) }

func (w *world) getStage(r *request, step int) *pb.Stage { return w.table.GetStage(r.route[step]) }

func (r *request) isSkipped(step int) bool { return step > r.oddStep && step < r.resumeStep }

// listEnteredStages returns the stages of the first stepCount steps that are not skipped.
func (r *request) listEnteredStages(stepCount int) (stages []uint32) {
	for step, id := range r.route[:stepCount] {
		if !r.isSkipped(step) {
			stages = append(stages, id)
		}
	}
	return stages
}

func (w *world) findRequest(encodedAccept []byte) *request {
	accept, err := new(wire.AcceptDecoder).Decode(encodedAccept)
	if err != nil {
		panic(err)
	}
	return w.requests[accept.Request.SizeBytes]
}

// findRequestOfItem relies on submit, which makes the sequences of different cells collide.
func (w *world) findRequestOfItem(item *wire.Item) *request {
	if part := w.cells[item.Cell].parts[dispatch.RequestID{Term: item.Term, Sequence: item.Sequence}]; part != nil {
		return part
	}
	return w.cells[item.Cell].submitted[item.Sequence]
}

// scheduleRequests submits bursts over loadTime.
func (w *world) scheduleRequests(loadTime time.Duration) {
	for range 20 + w.random.IntN(80) {
		w.schedule(w.drawDuration(0, loadTime), func() {
			for range drawElement(w, []int{1, 1, 2, 8}) {
				w.submit(w.drawBehavior())
			}
		})
	}
}

func (w *world) drawBehavior() behavior {
	switch isFaulty := w.level == levelAll && w.poison == behaviorSuccess; {
	case w.drawChance(0.05):
		return behaviorFixed
	case w.drawChance(0.08):
		return behaviorSkip
	case w.drawChance(0.15):
		return behaviorRandom
	case isFaulty && w.drawChance(0.01):
		return behaviorSlow
	case isFaulty && !w.hasOnlySlowHandlers && !w.hasNoWorkerCrashes && w.drawChance(0.002):
		return behaviorCrash
	}
	return behaviorSuccess
}

// submit gives a request to a random log node that believes it leads the cell, if there is one.
func (w *world) submit(b behavior) {
	c := drawElement(w, w.cells)
	var leaders []*leader
	for _, n := range w.logNodes {
		if n.host != nil && n.host.members[c.index].leader != nil && w.now >= n.pausedUntil {
			leaders = append(leaders, n.host.members[c.index].leader)
		}
	}
	if len(leaders) == 0 {
		return
	}
	l, stream := drawElement(w, leaders), w.random.IntN(2)
	stages := route.NewTable(l.chain).GetRoute(c.chain.Streams[stream].Name)
	stageCount := len(stages)
	if !slices.IsSorted(stages) {
		w.counters["requests on a reordered route"]++
	}
	if stageCount < len(c.chain.Stages) {
		w.counters["requests on a partial route"]++
	}
	r := w.newRequest(c, dispatch.RequestID{Term: l.term, Sequence: uint64(len(c.submitted))}, stream, stages, b)
	if b == behaviorSkip {
		w.drawSkip(r)
	}
	w.drawUnreadableTime(r)
	r.deadline, c.submitted = w.now+time.Duration(c.chain.Streams[r.stream].DeadlineUs)*time.Microsecond, append(c.submitted, r)
	w.trace("%s is sequence %d of term %d of cell %d", r.name, r.id.Sequence, l.term, c.index)
	l.core.Accept(l.host.getTime(), l.newRequest(r))
	l.host.requestWake(w.now)
	if w.drawChance(w.cancelledShare) {
		w.schedule(w.drawDuration(0, drawElement(w, []time.Duration{10 * time.Millisecond, 200 * time.Millisecond})), func() { w.cancel(r) })
	}
}

// newRequest adds a request to the world.
func (w *world) newRequest(c *cell, id dispatch.RequestID, stream int, stages []uint32, b behavior) *request {
	r := &request{
		name: fmt.Sprint("request", len(w.requests)), cell: c, id: id, stream: stream, route: stages,
		behavior: b, oddStep: w.random.IntN(len(stages)), oddStatus: drawElement(w, oddStatuses), submittedAt: w.now,
		runCounts: make([]int, len(stages)), failedCounts: make([]int, len(w.table.Chain.Stages)), outputs: map[string]bool{}, checkpoints: map[uint32]string{},
		intentSenders: map[uint64]*machine{}, capability: w.random.Uint64(),
	}
	r.lineage, r.accept = r.name, wire.EncodeAccept(&wire.Accept{Request: &pb.Request{SizeBytes: int64(len(w.requests))}})
	w.requests = append(w.requests, r)
	return r
}

// drawSkip selects a target outside the route of r only if its position cannot change.
func (w *world) drawSkip(r *request) {
	var laterIDs []uint32
	for id := range uint32(len(w.table.Chain.Stages)) {
		if slices.Index(r.route, id) > r.oddStep || !w.reordersStages && id > r.route[r.oddStep] {
			laterIDs = append(laterIDs, id)
		}
	}
	if len(laterIDs) == 0 {
		return
	}
	target := drawElement(w, laterIDs)
	r.skipTarget, r.resumeStep = w.table.GetStage(target).Name, slices.Index(r.route, target)
	if r.resumeStep < 0 {
		r.resumeStep, _ = slices.BinarySearch(r.route, target)
	}
}
