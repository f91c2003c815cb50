package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file splits requests. A part is a request of the world, to which every other rule applies too.

func TestPartsUnderFaults(t *testing.T) {
	runSeeds(t, *seedCount, func(w *world) error {
		w.addSplit()
		w.cancelledShare = drawElement(w, []float64{0, 0.5})
		if w.level == levelAll && w.drawChance(0.2) {
			w.postponedShare = 0.1 // an unreadable object takes longer than a partition may
			return w.runScenario(w.checkRecoveryWithPostponements)
		}
		return w.run()
	}, map[string]uint64{
		"joins": 100, "joins with failed parts": 100, "failures by a part": 100, "recovered parts": 100,
		"parts whose accept was lost": 2000, "cancelled parts": 300,
	})
}

func TestPartsWithAFullByteBudgetUnderFaults(t *testing.T) {
	runSeeds(t, max(*seedCount/20, 1), func(w *world) error {
		w.addSplit()
		w.memoryBytes, w.outputPadding = 2<<20, strings.Repeat(" ", 2<<10)
		w.level, w.backlogTime = levelAll, 2*time.Minute // the budget holds the parts of a few requests
		return w.runScenario(func() { w.scheduleFaults(loadTime) })
	}, map[string]uint64{"joins": 15})
}

// checkRecoveryWithPostponements adds a leader's longest delay to the recovery time only of the requests that were postponed.
func (w *world) checkRecoveryWithPostponements() {
	const maxPostponementDelay = 10240 * time.Millisecond
	w.scheduleFaults(loadTime)
	w.healedAt = max(w.healedAt, startTime+loadTime)
	for w.now < w.healedAt && w.violation == nil {
		w.runUntil(w.healedAt)
	}
	isUnreadable := func(r *request) bool { return r.unreadableUntil > 0 }
	isOverdue := func(r *request) bool {
		return isUnfinished(r) && !isUnreadable(r) && !slices.ContainsFunc(r.parts, isUnreadable)
	}
	if !w.waitUntil(w.now+maxRecoveryTime, func() bool { return !slices.ContainsFunc(w.requests, isOverdue) }) && w.violation == nil {
		w.reportViolation("no_outcome", "%s was not postponed, and the faults ended at %v", w.requests[slices.IndexFunc(w.requests, isOverdue)].name, w.healedAt)
	}
	w.backlogTime = maxPostponementDelay
}

// addSplit makes the first stage that can split do so, and the last one join, if the chain has both.
func (w *world) addSplit() {
	chain := w.table.Chain
	first := slices.IndexFunc(chain.Stages, func(stage *pb.Stage) bool { return !isAtMostOnce(stage) })
	if first < 0 || first == len(chain.Stages)-1 {
		return
	}
	chain.Stages[first].Split = &pb.Split{MaxParts: 8}
	chain.Stages[len(chain.Stages)-1].Join = &pb.Join{From: chain.Stages[first].Name, ContinuesOnPartFailure: w.drawChance(0.5)}
	for _, stream := range chain.Streams {
		stream.Route = nil
	}
	w.table = route.NewTable(chain)
}

// splitItem gives some items of result another number of parts in each execution.
func (w *world) splitItem(r *request, stage *pb.Stage, result *wire.BatchResult, index int) {
	// A change of the routes can omit the join, which a cluster would refuse.
	hasJoin := slices.ContainsFunc(r.route, func(id uint32) bool { return w.table.GetStage(id).Join != nil })
	if stage.Split == nil || !hasJoin || r.skipTarget != "" || result.Statuses[index] != wire.ItemStatus_ITEM_STATUS_SUCCEEDED || w.drawChance(0.3) {
		return
	}
	list := &wire.PartList{Remainder: &wire.Part{Content: result.Outputs[index]}}
	for part := range 1 + w.random.IntN(4) {
		list.Parts = append(list.Parts, &wire.Part{SizeBytes: 1000, Content: fmt.Appendf(nil, "%s#%d", result.Outputs[index], part)})
	}
	result.Statuses[index], result.Outputs[index] = wire.ItemStatus_ITEM_STATUS_SPLIT, wire.EncodePartList(list)
}

// readInput returns the output that stands for input, which may be the results of parts.
func (w *world) readInput(r *request, input []byte) string {
	if !wire.IsPartList(input) {
		return string(input)
	}
	if !bytes.Equal(input, r.joinedInput) {
		w.reportViolation("wrong_join", "%s is joined from other results than those that have committed", r.name)
	}
	return r.checkpoints[r.partList.GetJoinStep()]
}

// newPart is the LeaderConfig.NewPart of l.
func (l *leader) newPart(dispatched *dispatch.Request, id dispatch.RequestID, index int) *dispatch.Request {
	w, c, parent := l.cell.world, l.cell, dispatched.Owner.(*request)
	if !proto.Equal(wire.DecodePartList(dispatched.Input), parent.partList) {
		w.reportViolation("uncommitted_parts", "part %d of %s starts from a list that has not committed", index, parent.name)
	}
	r := c.parts[id]
	if r == nil {
		stages := parent.route[dispatched.Step:wire.DecodePartList(dispatched.Input).JoinStep]
		r = w.newRequest(c, id, parent.stream, stages, w.drawBehavior())
		r.parent, r.partIndex, r.deadline, r.submittedAt = parent, index, parent.deadline, parent.submittedAt
		w.drawUnreadableTime(r)
		c.parts[id], parent.parts = r, append(parent.parts, r)
	} else if !r.isAccepted {
		w.counters["parts whose accept was lost"]++
	}
	if r.parent != parent || r.partIndex != index {
		w.reportViolation("shared_id", "part %d of %s has the ID of %s", index, parent.name, r.name)
	}
	l.dispatched[r] = &dispatch.Request{Owner: r, Accept: r.accept, Capability: r.capability}
	return l.dispatched[r]
}

// recoverParts follows the recovery of the whole requests.
func (l *leader) recoverParts() {
	logged := map[dispatch.RequestID]dispatch.LoggedState{}
	for id, r := range l.cell.parts {
		if r.isAccepted && isUnfinished(r.parent) && r.parent.partList.IsOpenAt(r.parent.logged.Step) {
			logged[id], l.recoveredRetries[id] = r.logged, r.logged.Retry
			l.cell.world.counters["recovered parts"]++
		}
	}
	l.core.RecoverParts(l.host.getTime(), logged)
}

func (r *request) isRunByParts(stageID uint32) bool {
	return r.partList != nil && slices.Contains(r.route[r.splitStep:r.partList.JoinStep], stageID)
}

// endPart checks the last checkpoint of a part as the outcome that it stands for.
func (c *cell) endPart(r *request, item *wire.Item) {
	outcome := &wire.Item{Term: r.id.Term, Effects: item.Effects, Timings: item.Timings, Input: item.Input}
	if failed := wire.DecodePartList(item.Input); failed != nil {
		outcome.Input, outcome.Failure = nil, failed.Parts[0].Error
	}
	switch failure := outcome.Failure; failure.GetCode() {
	case "", pb.CodeStageError:
		outcome.Step = uint32(strings.Count(string(outcome.Input)+failure.GetMessage(), "/"))
	case pb.CodeCancelled:
		c.world.counters["cancelled parts"]++
	default: // it has a timing at the stage that it has failed at
		outcome.Step = uint32(len(pb.ListEnteredStages((&wire.PackedOutcome{Timings: item.Timings}).Unpack().Stages, r.route)) - 1)
		if strings.HasPrefix(failure.Message, "the dispatcher of") {
			outcome.Term = 0
		}
	}
	r.isCancelRequested = r.parent.isCancelRequested
	c.world.checkOutcome(r, outcome)
	if outcome.Failure.GetCode() == pb.CodeEffectUnknown {
		r.loggedInDoubt = new(r.logged)
	}
	r.outcome, r.logged = outcome, dispatch.LoggedState{Step: item.Step, Input: item.Input, Timings: item.Timings}
	delete(c.unfinished, r.id)
}

// checkPartList returns item with the output that stands for its input, if that is a list of parts.
func (w *world) checkPartList(r *request, item *wire.Item) *wire.Item {
	list := wire.DecodePartList(item.Input)
	if list == nil {
		return item
	}
	output := string(list.Remainder.Content)
	if r.partList == nil {
		r.partList, r.splitStep = list, item.Step
	} else {
		w.checkJoin(r, list)
		output += strings.Repeat("/parts", int(list.JoinStep-r.splitStep))
		r.outputs[output] = true
	}
	if !list.IsOpenAt(item.Step) {
		r.joinedInput = item.Input
	}
	return &wire.Item{Step: item.Step, Effects: item.Effects, Input: []byte(output)}
}

func (w *world) checkJoin(r *request, list *wire.PartList) {
	w.counters["joins"]++
	if len(list.Parts) != len(r.partList.Parts) || len(r.parts) != len(list.Parts) {
		w.reportViolation("wrong_join", "%s joins %d parts, but was split into %d, of which %d ran", r.name, len(list.Parts), len(r.partList.Parts), len(r.parts))
		return
	}
	for _, part := range r.parts {
		joined := list.Parts[part.partIndex]
		if part.outcome == nil || !bytes.Equal(joined.Content, part.outcome.Input) || !proto.Equal(joined.Error, part.outcome.Failure) {
			w.reportViolation("wrong_join", "%s joins %v for %s, which has committed %v", r.name, joined, part.name, part.outcome)
		}
		if joined.Error == nil {
			continue
		}
		w.counters["joins with failed parts"]++
		if part.abortCode != "" || !w.getStage(r, int(list.JoinStep)).Join.ContinuesOnPartFailure {
			w.reportViolation("hidden_failure", "%s is joined although %s has failed with %v", r.name, part.name, joined.Error)
		}
	}
}

// checkSplitOutcome takes the outcome of a request that waits for its parts.
func (w *world) checkSplitOutcome(r *request, outcome *wire.Item) {
	w.counters["failures by a part"]++
	code := outcome.Failure.GetCode()
	hasCause := code == pb.CodeCancelled && r.isCancelRequested
	for _, part := range r.parts {
		switch partCode := part.outcome.GetFailure().GetCode(); {
		case part.outcome == nil:
			w.reportViolation("early_outcome", "%s ends with %q before %s", r.name, code, part.name)
		case partCode == pb.CodeEffectUnknown && code != partCode:
			w.reportViolation("hidden_effect", "%s ends with %q although %s is in doubt", r.name, code, part.name)
		case partCode != "" && partCode == code:
			hasCause = true
		}
	}
	isAborted := slices.Contains([]string{pb.CodeCancelled, pb.CodeDeadlineExceeded, pb.CodeEffectUnknown}, code)
	if !hasCause || !isAborted && w.getStage(r, int(r.partList.JoinStep)).Join.ContinuesOnPartFailure {
		w.reportViolation("failure_without_cause", "%s ends with %v, which its parts do not explain", r.name, outcome.Failure)
	}
}

// checkRevealedDoubt takes the outcome of a request that does not wait for its parts. If it stands for a cancellation
// or an expiry after a part has ended in doubt, it returns that outcome.
func (w *world) checkRevealedDoubt(r *request, outcome *wire.Item) *wire.Item {
	isInDoubt := slices.ContainsFunc(r.parts, func(part *request) bool { return part.outcome.GetFailure().GetCode() == pb.CodeEffectUnknown })
	code := outcome.Failure.GetCode()
	if isInDoubt && (code == pb.CodeCancelled || code == pb.CodeDeadlineExceeded) {
		w.reportViolation("hidden_effect", "%s ends with %q although a part is in doubt", r.name, code)
	}
	if !isInDoubt || !strings.HasPrefix(outcome.Failure.GetMessage(), "a part may have had") {
		return outcome
	}
	aborted := proto.CloneOf(outcome)
	aborted.Failure.Code = pb.CodeDeadlineExceeded
	if strings.HasSuffix(outcome.Failure.Message, dispatch.NewCancelledError().Message) {
		aborted.Failure.Code = pb.CodeCancelled
	}
	return aborted
}

// checkListedPartStages checks that a cancellation or an expiry lists each at_most_once stage that a part has run as completed.
func (w *world) checkListedPartStages(r *request, outcome *wire.Item) {
	if code := outcome.Failure.GetCode(); code != pb.CodeCancelled && code != pb.CodeDeadlineExceeded {
		return
	}
	stages := (&wire.PackedOutcome{Timings: outcome.Timings}).Unpack().Stages
	for _, part := range r.parts {
		for step, id := range part.route {
			isCompleted := int(id) < len(stages) && stages[id].BatchSize > 0
			// A part that has used up its attempts was declined or asked for a retry, and so has had no effect.
			hasEffect := isAtMostOnce(w.table.GetStage(id)) && part.runCounts[step] > 0 && part.outcome.GetFailure().GetCode() != pb.CodeAttemptsExhausted
			if hasEffect && !isCompleted {
				w.reportViolation("hidden_effect", "%s ends with %v and without stage %d, which %s has run", r.name, outcome.Failure, id, part.name)
			}
		}
	}
}
