package dispatch

import (
	"fmt"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A Leader does not know where a request is between two checkpoints. When a client reads one, it asks every
// host, in one round for all waiting reads. It keeps no answer, so it never repeats what a silent host has once said.

const (
	progressTimeout = 50 * time.Millisecond
	// One round is open at a time. The next starts minRoundInterval after it, or roundTimePerLookup
	// for each request and host that it asked, but progressTimeout at most.
	minRoundInterval, roundTimePerLookup = 5 * time.Millisecond, 10 * time.Microsecond
	// A read beyond these limits is answered at once. From sharedProgressReads on, a stream may have only
	// minStreamProgressReads, so that the streams that poll the most leave room for the others.
	maxProgressReads, sharedProgressReads          = 256, 192
	maxStreamProgressReads, minStreamProgressReads = 128, 4
	// Of a split request, only the first and the last partLookupsPerEnd unfinished parts are looked up.
	partLookupsPerEnd = 4
	maxBusyStreams    = 16

	heldDetail = "an operator holds the stage"
)

// ProgressRead is a question about an unfinished request. The caller sets the fields up to NeedsBusyWorkers.
type ProgressRead struct {
	Owner            any
	Request          *Request
	NeedsBusyWorkers bool
	// Progress is set once the read is in a LeaderOutput.
	Progress *pb.Progress

	// lookups has one element for Request, or one for each of some of its parts.
	lookups []*lookup
}

// lookup is an item of a ProgressQuery.
type lookup struct {
	request *Request
	// base is that of the copies that the hosts look for, and found is the furthest that one has.
	base  uint32
	found *wire.ItemProgress
}

type progressRounds struct {
	// waiting is for the next round, which does not start before startAt. open is empty between rounds.
	waiting, open []*ProgressRead
	// lookups holds those of open, in the order of the query.
	lookups []*lookup
	// streamCounts covers waiting and open.
	streamCounts    map[int]int
	round           uint64
	sentAt, startAt time.Duration
	// awaited holds the hosts that have not answered the open round, among them the silent ones, which were not asked.
	awaited []*host
	// busyWorkers sums the answers by the name of the stage. It is nil unless an open read needs it.
	busyWorkers map[string][]*pb.StreamWorkers
}

// postponement describes the last copy of a request that a shard has dropped.
type postponement struct {
	step        uint32
	postponedAt time.Duration
	// needsStore is false if the handler has declined the request.
	needsStore bool
}

// ReadProgress returns read in a LeaderOutput within twice progressTimeout.
func (l *Leader) ReadProgress(read *ProgressRead) {
	rounds, stream := &l.progress, read.Request.Stream
	totalCount, streamCount := len(rounds.waiting)+len(rounds.open), rounds.streamCounts[stream]
	if totalCount >= maxProgressReads || streamCount >= maxStreamProgressReads || totalCount >= sharedProgressReads && streamCount >= minStreamProgressReads {
		read.Progress = &pb.Progress{Detail: "too many reads of progress are open; read less often"}
		l.pending.ProgressReads = append(l.pending.ProgressReads, read)
		return
	}
	if rounds.streamCounts == nil {
		rounds.streamCounts = map[int]int{}
	}
	rounds.streamCounts[stream]++
	rounds.waiting = append(rounds.waiting, read)
}

// runProgressRounds returns the time of the next call.
func (l *Leader) runProgressRounds(now time.Duration) (wakeAt time.Duration) {
	rounds := &l.progress
	for {
		switch {
		case len(rounds.open) > 0 && now < rounds.sentAt+progressTimeout && rounds.needsAnswer():
			return rounds.sentAt + progressTimeout
		case len(rounds.open) > 0:
			l.finishProgressRound(now)
		case len(rounds.waiting) == 0:
			return Never
		case now < rounds.startAt:
			return rounds.startAt
		default:
			l.startProgressRound(now)
		}
	}
}

func (r *progressRounds) needsAnswer() bool {
	isIncomplete := r.busyWorkers != nil || slices.ContainsFunc(r.lookups, func(asked *lookup) bool { return asked.found == nil })
	return isIncomplete && slices.ContainsFunc(r.awaited, (*host).isResponsive)
}

func (l *Leader) startProgressRound(now time.Duration) {
	rounds := &l.progress
	rounds.round++
	rounds.open, rounds.waiting, rounds.sentAt, rounds.awaited = rounds.waiting, nil, now, slices.Clone(l.hosts)
	query := &wire.ProgressQuery{Round: rounds.round}
	for _, read := range rounds.open {
		for _, r := range read.Request.selectLookups() {
			read.lookups = append(read.lookups, &lookup{request: r, base: r.Step})
			query.Items = append(query.Items, &wire.Item{Cell: uint32(l.config.Cell), Term: r.ID.Term, Sequence: r.ID.Sequence, Base: r.Step, Capability: r.Capability})
		}
		rounds.lookups, query.NeedsBusyWorkers = append(rounds.lookups, read.lookups...), query.NeedsBusyWorkers || read.NeedsBusyWorkers
	}
	if query.NeedsBusyWorkers {
		rounds.busyWorkers = map[string][]*pb.StreamWorkers{}
	}
	for _, h := range l.hosts {
		if h.isResponsive() {
			l.send(h.link, &wire.DispatchMessage{ProgressQuery: query})
		}
	}
	rounds.startAt = now + min(max(time.Duration(len(query.Items)*len(l.hosts))*roundTimePerLookup, minRoundInterval), progressTimeout)
}

// selectLookups returns r, or else its parts that are likely to run now and to finish last.
func (r *Request) selectLookups() []*Request {
	parts := r.ListUnfinishedParts()
	switch {
	case len(parts) == 0:
		return []*Request{r}
	case len(parts) > 2*partLookupsPerEnd:
		return slices.Delete(parts, partLookupsPerEnd, len(parts)-partLookupsPerEnd)
	}
	return parts
}

func (r *progressRounds) handleAnswer(h *host, answer *wire.ProgressAnswer) {
	if answer.Round != r.round {
		return
	}
	r.awaited = slices.DeleteFunc(r.awaited, func(other *host) bool { return other == h })
	for _, stage := range answer.Stages {
		if r.busyWorkers != nil {
			r.busyWorkers[stage.Stage] = sumBusyWorkers(append(r.busyWorkers[stage.Stage], stage.Streams...))
		}
	}
	for _, item := range answer.Items {
		if int(item.Index) >= len(r.lookups) || item.Progress == nil {
			continue
		}
		asked := r.lookups[item.Index]
		isRunning := item.Progress.State == pb.ProgressState_PROGRESS_STATE_RUNNING
		if asked.found == nil || item.Step > asked.found.Step || item.Step == asked.found.Step && isRunning {
			asked.found = item
		}
	}
}

func (l *Leader) finishProgressRound(now time.Duration) {
	rounds := &l.progress
	for _, read := range rounds.open {
		read.Progress = l.describeRead(now, read)
		queuedStates := []pb.ProgressState{pb.ProgressState_PROGRESS_STATE_QUEUED, pb.ProgressState_PROGRESS_STATE_WAITING_FOR_RETRY}
		if read.NeedsBusyWorkers && slices.Contains(queuedStates, read.Progress.State) {
			busy := rounds.busyWorkers[read.Progress.Stage]
			read.Progress.BusyWorkers = busy[:min(len(busy), maxBusyStreams)]
		}
		rounds.streamCounts[read.Request.Stream]--
	}
	l.pending.ProgressReads = append(l.pending.ProgressReads, rounds.open...)
	rounds.open, rounds.lookups, rounds.awaited, rounds.busyWorkers = nil, nil, nil, nil
}

func (l *Leader) describeRead(now time.Duration, read *ProgressRead) *pb.Progress {
	r, first := read.Request, read.lookups[0]
	var progress *pb.Progress
	switch {
	case first.request == r:
		progress = l.describeLookup(now, first)
	case r.state == stateSplit:
		progress = l.describeParts(now, read)
	default: // its parts have ended since
		progress = l.describeLookup(now, &lookup{request: r, base: supersededBase})
	}
	doneCount, partCount := r.CountParts()
	progress.PartsDone, progress.PartCount = uint32(doneCount), uint32(partCount)
	return progress
}

// describeParts returns the state of a running part, or else of the first, with the estimate of the slowest.
func (l *Leader) describeParts(now time.Duration, read *ProgressRead) *pb.Progress {
	const running = pb.ProgressState_PROGRESS_STATE_RUNNING
	var selected *pb.Progress
	var remainingUs []int64
	for _, asked := range read.lookups {
		if asked.request.Step == uint32(len(asked.request.Route)) {
			continue // it has ended since
		}
		progress := l.describeLookup(now, asked)
		remainingUs = append(remainingUs, progress.EstimatedRemainingUs)
		if selected == nil || progress.State == running && selected.State != running {
			selected = progress
		}
	}
	if selected == nil {
		return &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_IN_TRANSIT, Detail: "the parts that were looked up have just ended"}
	}
	selected.EstimatedRemainingUs = 0
	if r := read.Request; slices.Min(remainingUs) > 0 {
		selected.EstimatedRemainingUs = l.addLaterStages(r, r.split.list.JoinStep-1, wire.FromMicroseconds(slices.Max(remainingUs))).Microseconds()
	}
	return selected
}

// describeLookup prefers what the Leader knows itself to the answers, which are older.
func (l *Leader) describeLookup(now time.Duration, asked *lookup) *pb.Progress {
	r := asked.request
	switch {
	case r.state == stateEnded:
		return &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_COMMITTING, Detail: "the log is committing its outcome"}
	case r.state == stateCommitting:
		return l.newProgress(r, r.Step, pb.ProgressState_PROGRESS_STATE_COMMITTING, "the log is committing the input of the stage")
	case now > l.progress.sentAt+2*progressTimeout:
		return &pb.Progress{Detail: "the leader was paused during the read"}
	case asked.base != r.Step || r.state == stateSplit:
		return &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_IN_TRANSIT, Detail: "it has just passed a checkpoint"}
	case asked.found != nil:
		progress := asked.found.Progress
		progress.EstimatedRemainingUs = l.addLaterStages(r, asked.found.Step, wire.FromMicroseconds(progress.EstimatedRemainingUs)).Microseconds()
		return progress
	case r.isPostponed:
		return l.describePostponement(now, r)
	}
	return l.describeUnlisted(now, r)
}

func (l *Leader) describePostponement(now time.Duration, r *Request) *pb.Progress {
	progress := l.newProgress(r, r.postponement.step, pb.ProgressState_PROGRESS_STATE_WAITING_FOR_RETRY, "the stage's handler has declined to start it")
	if r.postponement.needsStore {
		progress.State, progress.Detail = pb.ProgressState_PROGRESS_STATE_WAITING_FOR_STORE, "a worker could not reach the object store"
	}
	progress.StateAgeUs = max((now - r.postponement.postponedAt).Microseconds(), 1)
	return progress
}

// describeUnlisted covers a request that no host has reported.
func (l *Leader) describeUnlisted(now time.Duration, r *Request) *pb.Progress {
	id := r.Route[r.Step]
	switch {
	case len(l.progress.awaited) > 0:
		return &pb.Progress{Detail: fmt.Sprintf("dispatcher %q does not answer", l.progress.awaited[0].Name)}
	case now < l.joinedAt || len(l.hosts) == 0:
		return &pb.Progress{Detail: "the dispatchers have not reached the leader yet"}
	case r.deniedClaim != diskClaim{}:
		return &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_WAITING_FOR_SPACE, Detail: "the log nodes lack the disk space for a stage's output"}
	case r.droppedOutput != memoryClaim{}:
		return l.newProgress(r, r.droppedOutput.step, pb.ProgressState_PROGRESS_STATE_WAITING_FOR_SPACE, "the cluster lacks the memory for a stage's output")
	case r.HasIntent && (r.intentHost == nil || l.findHostByLink(r.intentHost.link) == nil):
		return &pb.Progress{Detail: fmt.Sprintf("the dispatcher that may be running it at stage %q has no link to the leader", l.table.GetStage(id).GetName())}
	case slices.ContainsFunc(l.router.shards.ListShards(id), l.router.shards.IsReachable):
		return &pb.Progress{State: pb.ProgressState_PROGRESS_STATE_IN_TRANSIT, Detail: "it is between two stages, or it was lost and will be sent again"}
	case l.table.GetStage(id).GetHeld():
		return l.newProgress(r, r.Step, pb.ProgressState_PROGRESS_STATE_HELD, heldDetail)
	}
	return l.newProgress(r, r.Step, pb.ProgressState_PROGRESS_STATE_QUEUED, "the stage has no worker that a dispatcher reaches")
}

// newProgress returns a state of r at step, which may be past its route.
func (l *Leader) newProgress(r *Request, step uint32, state pb.ProgressState, detail string) *pb.Progress {
	progress := &pb.Progress{State: state, Detail: detail}
	if int(step) < len(r.Route) {
		progress.Stage = l.table.GetStage(r.Route[step]).GetName()
	}
	return progress
}

// addLaterStages extends remaining, which ends with the stage at step, by the expected run time of r at the
// later ones. It returns 0 if remaining is 0, or if one that r is likely to visit is held or has no worker.
func (l *Leader) addLaterStages(r *Request, step uint32, remaining time.Duration) time.Duration {
	if remaining == 0 || int(step) >= len(r.Route) {
		return 0
	}
	model := l.planner.CostModel()
	for _, id := range r.Route[step+1:] {
		index := int(id)
		probability := model.VisitProbability(index, r.Stream, r.Type)
		hasWorker := slices.ContainsFunc(l.hosts, func(h *host) bool { return h.reported.LinkedWorkers[index] > 0 })
		if probability >= 0.5 && (!hasWorker || l.table.Chain.Stages[index].Held) {
			return 0
		}
		remaining += time.Duration(probability * float64(model.SetupCost(index)+model.ItemCost(index, r.Stream, r.SizeBytes, r.Type)))
	}
	return remaining
}
