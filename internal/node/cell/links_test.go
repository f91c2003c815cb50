package cell_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

const (
	modeAccept = wire.SubmissionMode_SUBMISSION_MODE_ACCEPT
	modeLookup = wire.SubmissionMode_SUBMISSION_MODE_RESEND_LOOKUP
	modeGet    = wire.SubmissionMode_SUBMISSION_MODE_GET
)

func requireResult(t *testing.T, expected string, reply *pb.Reply) {
	t.Helper()
	require.Equal(t, pb.Status_STATUS_FINISHED, reply.Status, reply)
	require.Nil(t, reply.Outcome.Error)
	require.Equal(t, expected, string(reply.Outcome.Result))
}

func TestKeyNamesOneRequestBeforeItsCommitAndAfterARestart(t *testing.T) {
	c := startCell(t, "none")
	gateway, worker := c.connectGateway(), c.connectWorker("stage-0")
	// In one message, the repeats arrive while the first accept is uncommitted.
	first, repeat, conflicting := gateway.newSubmission(modeAccept, "k", "a"), gateway.newSubmission(modeAccept, "k", "a"), gateway.newSubmission(modeAccept, "k", "b")
	gateway.send(first, repeat, conflicting)
	worker.runBatch("k", "result")
	original := gateway.receiveLastReply(first)
	requireResult(t, "result", original)
	require.False(t, original.Duplicate)
	require.Equal(t, pb.CodeConflict, gateway.receiveReply(conflicting).Error.GetCode())
	duplicates := []*pb.Reply{gateway.receiveLastReply(repeat), gateway.call(modeAccept, "k", "a")}

	c.restart()
	gateway = c.connectGateway()
	for _, duplicate := range append(duplicates, gateway.call(modeAccept, "k", "a"), gateway.call(modeLookup, "k", "a"), gateway.call(modeGet, "k", "")) {
		requireResult(t, "result", duplicate)
		require.True(t, duplicate.Duplicate)
		require.Equal(t, original.RequestId.Format(), duplicate.RequestId.Format())
	}
	require.Equal(t, pb.CodeConflict, gateway.call(modeAccept, "k", "b").Error.GetCode())
}

func TestOnlyASubmissionToTheCurrentTermAddsARequest(t *testing.T) {
	gateway := startCell(t, "none").connectGateway()
	stale := gateway.newSubmission(modeAccept, "k", "stale")
	require.NoError(t, gateway.link.Write(&wire.FromGateway{Term: gateway.term - 1, Submissions: []*wire.Submission{stale}}))
	require.Equal(t, pb.Status_STATUS_UNKNOWN, gateway.call(modeLookup, "k", "lookup").Status)
	require.Equal(t, pb.CodeNotFound, gateway.call(modeGet, "k", "").Error.GetCode())
	gateway.submit("k", "current") // a conflict if any of the above took the key
	require.Empty(t, gateway.unread[stale.Tag])
}

func TestIdempotentStageGetsTheSameInputInTheNextTerm(t *testing.T) {
	c := startCell(t, "none", "idempotent")
	c.connectGateway().submit("k", "payload")
	c.connectWorker("stage-0").runBatch("k", "first execution")
	require.Equal(t, "first execution", string(c.connectWorker("stage-1").receiveBatch("k").Inputs[0]))

	c.restart()
	worker := c.connectWorker("stage-1")
	batch := worker.receiveBatch("k")
	require.Equal(t, "first execution", string(batch.Inputs[0]))
	worker.sendResult(batch, "", "result")
	reply := c.connectGateway().call(modeGet, "k", "")
	requireResult(t, "result", reply)
	require.True(t, reply.Outcome.CompletedLate, "no member measured the outage, so it may have exceeded the deadline")
}

func TestAtMostOnceBatchInDoubtIsNeverSentAgain(t *testing.T) {
	for name, loseBatch := range map[string]func(*testCell, *testWorker){
		"the worker's link closes": func(_ *testCell, worker *testWorker) { _ = worker.link.Close() },
		"the term ends":            func(c *testCell, _ *testWorker) { c.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, "at_most_once")
			c.connectGateway().submit("lost", "payload")
			worker := c.connectWorker("stage-0")
			worker.receiveBatch("lost")
			loseBatch(c, worker)

			gateway, successor := c.connectGateway(), c.connectWorker("stage-0")
			require.Equal(t, pb.CodeEffectUnknown, gateway.call(modeGet, "lost", "").Outcome.GetError().GetCode())
			gateway.submit("next", "payload")
			successor.receiveBatch("next")
		})
	}
}

func TestAtMostOnceBatchThatNeverStartedRunsOnAnotherWorker(t *testing.T) {
	c := startCell(t, "at_most_once")
	gateway, worker := c.connectGateway(), c.connectWorker("stage-0")
	submission := gateway.submit("k", "payload")
	batch := worker.receiveBatch("k")
	worker.send(&wire.FromWorker{Leave: &wire.Leave{IsFinal: true}})
	worker.send(&wire.FromWorker{RevokedBatch: batch.Id})
	worker.receiveUntil(func(message *wire.ToWorker) bool { return message.ReleasedEpoch == 1 })
	c.connectWorker("stage-0").runBatch("k", "result")
	requireResult(t, "result", gateway.receiveLastReply(submission))
}

func TestInvalidResultNeverBecomesTheOutcome(t *testing.T) {
	c := startCell(t, "none")
	gateway, worker := c.connectGateway(), c.connectWorker("stage-0")
	submission := gateway.submit("k", "payload")
	batch := worker.receiveBatch("k")
	worker.sendResult(&wire.Batch{Epoch: batch.Epoch, Id: batch.Id + 1}, "", "of another batch")
	worker.sendResult(batch, "", "one of two", "two of two")
	c.connectWorker("stage-0").runBatch("k", "result")
	requireResult(t, "result", gateway.receiveLastReply(submission))
}

func TestEffectOfAStageThatDeclaresNoneFailsTheRequest(t *testing.T) {
	c := startCell(t, "none")
	gateway, worker := c.connectGateway(), c.connectWorker("stage-0")
	submission := gateway.submit("k", "payload")
	worker.sendResult(worker.receiveBatch("k"), "effect", "result")
	require.Contains(t, gateway.receiveLastReply(submission).Outcome.GetError().GetMessage(), "not transactional")
}

func TestPeerOfAnotherLayoutIsRejectedWithTheReason(t *testing.T) {
	c := startCell(t, "none")
	// With another cell count, a gateway would send a key's duplicate to another cell.
	link := c.dial(pki.RoleGateway, transport.ChannelGateway, &wire.FromGateway{Hello: &wire.GatewayHello{CellCount: 2}})
	var toGateway wire.ToGateway
	require.NoError(t, link.Receive(&toGateway))
	require.Contains(t, toGateway.Rejection, "expects cell 0 of 2")

	toWorker := c.dialWorker("absent", 1).receiveUntil(func(message *wire.ToWorker) bool { return message.Rejection != "" })
	require.Contains(t, toWorker.Rejection, `stage "absent" is not in the chain`)
}

func TestStoppedNodeHasNothingToReplay(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway().submit("k", "a")
	c.stop()
	stored, err := ledger.Open(filepath.Join(c.layout.GetDataDirectory(c.name), "ledger"), ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	index, term := stored.DurablePosition()
	require.Greater(t, index, uint64(2), "the chain, the term's first entry and the accept are durable")
	require.Positive(t, term)
}
