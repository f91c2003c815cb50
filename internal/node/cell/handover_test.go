package cell_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// waitForLeader returns the first of members that announces a term.
func waitForLeader(members []*testCell) *testCell {
	leaders := make(chan *testCell, len(members))
	for _, member := range members {
		link := member.dialWorker("stage-0", 0).link
		defer link.Close()
		go func() {
			for message := new(wire.ToWorker); link.Receive(message) == nil; message = new(wire.ToWorker) {
				if message.Leadership.GetLeading() {
					leaders <- member
					return
				}
			}
		}()
	}
	return <-leaders
}

// handOver stops leader, and returns its successor once each of workers has been told to hold its results.
func handOver(members []*testCell, leader *testCell, workers ...*testWorker) *testCell {
	go leader.stop()
	for _, worker := range workers {
		worker.receiveUntil(func(message *wire.ToWorker) bool { return message.HoldResults })
	}
	return waitForLeader(slices.DeleteFunc(slices.Clone(members), func(member *testCell) bool { return member == leader }))
}

// joinSuccessor returns w on a link to successor, to which it has reported heldIDs.
func (w *testWorker) joinSuccessor(successor *testCell, heldIDs ...uint64) *testWorker {
	joined := successor.dialWorker(w.stage, w.incarnation)
	joined.send(&wire.FromWorker{ReadyTerm: joined.waitForTerm(), Held: &wire.HeldBatches{Ids: heldIDs}})
	return joined
}

// startSecondStage returns a batch of request k that a worker of stage-1 has received.
func startSecondStage(t *testing.T) (members []*testCell, leader *testCell, worker *testWorker, batch *wire.Batch) {
	members = startMembers(t, 3, "none", "none")
	leader = waitForLeader(members)
	leader.connectGateway().submit("k", "payload")
	leader.connectWorker("stage-0").runBatch("k", "first output")
	worker = leader.connectWorker("stage-1")
	return members, leader, worker, worker.receiveBatch("k")
}

func TestSuccessorRepeatsOnlyTheStageOfABatchThatNoWorkerHolds(t *testing.T) {
	for name, joinSuccessor := range map[string]func(*testWorker, *testCell, *wire.Batch) *testWorker{
		"the worker has dropped it": func(w *testWorker, successor *testCell, batch *wire.Batch) *testWorker {
			joined := w.joinSuccessor(successor)
			joined.sendResult(batch, "", "not reported as held")
			return joined
		},
		"the worker never joins": func(_ *testWorker, successor *testCell, _ *wire.Batch) *testWorker {
			return successor.connectWorker("stage-1")
		},
		"another incarnation claims it": func(w *testWorker, successor *testCell, batch *wire.Batch) *testWorker {
			w.incarnation++
			joined := w.joinSuccessor(successor, batch.Id)
			joined.sendResult(batch, "", "from another process")
			return joined
		},
		"the worker fails after it has joined": func(w *testWorker, successor *testCell, batch *wire.Batch) *testWorker {
			_ = w.joinSuccessor(successor, batch.Id).link.Close()
			return successor.connectWorker("stage-1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			members, leader, worker, batch := startSecondStage(t)
			successor := handOver(members, leader, worker)
			worker = joinSuccessor(worker, successor, batch)
			repeated := worker.receiveBatch("k")
			require.Greater(t, repeated.Term, batch.Term)
			require.Equal(t, "first output", string(repeated.Inputs[0]))
			worker.sendResult(repeated, "", "from the second term")
			requireResult(t, "from the second term", successor.connectGateway().call(modeGet, "k", ""))
		})
	}
}

func TestSuccessorKnowsTheKeysOfFinishedAndWaitingRequests(t *testing.T) {
	members := startMembers(t, 3, "none")
	leader := waitForLeader(members)
	gateway, worker := leader.connectGateway(), leader.connectWorker("stage-0")
	finished := gateway.submit("finished", "payload")
	worker.runBatch("finished", "result")
	requireResult(t, "result", gateway.receiveLastReply(finished))
	_ = worker.link.Close()
	gateway.submit("waiting", "payload")

	gateway = handOver(members, leader).connectGateway()
	requireResult(t, "result", gateway.call(modeAccept, "finished", "payload"))
	require.Equal(t, pb.CodeConflict, gateway.call(modeAccept, "waiting", "other").Error.GetCode())
}

// A hedge gives the same state: a worker holds a batch whose request has left that stage.
func TestSuccessorIgnoresAHeldResultOfAStageThatHasBeenLogged(t *testing.T) {
	members := startMembers(t, 3, "none", "none")
	leader := waitForLeader(members)
	leader.connectGateway().submit("k", "payload")
	worker := leader.connectWorker("stage-0")
	batch := worker.receiveBatch("k")
	go leader.stop()
	worker.receiveUntil(func(message *wire.ToWorker) bool { return message.HoldResults })
	worker.sendResult(batch, "", "first output") // it is usually logged before the transfer
	successor := handOver(members, leader)
	worker.joinSuccessor(successor, batch.Id).sendResult(batch, "", "first output")

	last := successor.connectWorker("stage-1")
	next := last.receiveBatch("k")
	require.Equal(t, "first output", string(next.Inputs[0]))
	last.sendResult(next, "", "second output")
	requireResult(t, "second output", successor.connectGateway().call(modeGet, "k", ""))
}

func TestTwoStoppingMembersDoNotKeepHandingOverToEachOther(t *testing.T) {
	members := startMembers(t, 3, "none")
	leader := waitForLeader(members)
	firstTerm := leader.connectGateway().term
	successor := handOver(members, leader)
	// The third member is down, so that the two have no other choice.
	members[slices.IndexFunc(members, func(member *testCell) bool { return member != leader && member != successor })].stop()
	successor.stop()
	leader.stop()
	for _, member := range members {
		member.start()
	}
	// Each makes two handovers at most. The rest is for the restart and for unplanned elections.
	require.Less(t, waitForLeader(members).connectGateway().term, firstTerm+20)
}
