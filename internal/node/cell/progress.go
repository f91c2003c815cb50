package cell

import (
	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// continueRead takes a confirmed read of r, which was unfinished when it arrived.
func (l *leader) continueRead(caller waiter, submission *wire.Submission, r *request) {
	switch {
	case !submission.NeedsProgress || r.state == stateFinished:
		l.addWaiter(caller, r)
	case r.state == stateAccepting:
		caller.progress = &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_COMMITTING, Detail: "the log has just committed its accept"}
		l.addWaiter(caller, r)
	case r.isQueued:
		caller.progress = l.describeQueued(r)
		l.addWaiter(caller, r)
	default:
		l.core.ReadProgress(&dispatch.ProgressRead{Owner: caller, Request: &r.Request, NeedsBusyWorkers: submission.NeedsBusyWorkers})
	}
}

// finishRead replies with the outcome instead if that has committed meanwhile.
func (l *leader) finishRead(read *dispatch.ProgressRead) {
	caller := read.Owner.(waiter) // continueRead sets every owner
	caller.progress = read.Progress
	l.addWaiter(caller, getRequest(read.Request))
}
