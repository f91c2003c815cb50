package simulation

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// cancel repeats the cancellation to each leader until r has an outcome, as a gateway does.
func (w *world) cancel(r *request) {
	if r.cell.unfinished[r.id] != r && (r.isAccepted || r.id.Term < r.cell.term) {
		return
	}
	if l := r.cell.leader; l != nil && l.dispatched[r] != nil {
		r.isCancelRequested = true
		l.host.post(0, func() { l.core.Cancel(l.dispatched[r]) })
	}
	w.schedule(50*time.Millisecond, func() { w.cancel(r) })
}

// checkAbort checks an outcome that ends r before its stage at step.
func (w *world) checkAbort(r *request, outcome *wire.Item, step int) {
	switch r.abortCode = outcome.Failure.Code; {
	case r.abortCode == pb.CodeCancelled && !r.isCancelRequested,
		r.abortCode == pb.CodeDeadlineExceeded && (!r.cell.chain.Streams[r.stream].FailLate || w.now <= r.deadline):
		w.reportViolation("failure_without_cause", "%s, due at %v, ends with %v", r.name, r.deadline, outcome.Failure)
	case isAtMostOnce(w.getStage(r, step)) && r.runCounts[step] > 0:
		w.reportViolation("hidden_effect", "%s ends with %q although at_most_once %s has run", r.name, r.abortCode, w.getStage(r, step).Name)
	}
}

// checkRunAfterAbort allows only a copy that a fault had hidden to run, and no at_most_once stage.
func (w *world) checkRunAfterAbort(r *request, stage *pb.Stage) {
	if r.abortCode != "" && (w.level != levelAll || w.hasOnlySlowHandlers || isAtMostOnce(stage)) {
		w.reportViolation("run_after_abort", "%s runs %s after the outcome %q", stage.Name, r.name, r.abortCode)
	}
}

func (w *world) checkLateStart(r *request) {
	if r.cell.chain.Streams[r.stream].FailLate && w.now > r.deadline {
		w.reportViolation("late_start", "%s starts %v after its deadline", r.name, w.now-r.deadline)
	}
}
