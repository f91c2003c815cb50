package cell_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

// keepFailures sets keep_failed, together with the changes of edit.
func (c *testCell) keepFailures(edit func(*pb.Chain)) {
	_, admin := connectAdmin(c.t, c)
	chain, err := admin.GetChain(c.t.Context(), &pb.GetChainRequest{})
	require.NoError(c.t, err)
	chain.Version++
	chain.Streams[0].KeepFailedUs = time.Hour.Microseconds()
	edit(chain)
	_, err = admin.ApplyChain(c.t.Context(), &pb.ApplyChainRequest{Chain: chain, FeatureLevel: feature.Supported})
	require.NoError(c.t, err)
}

func (w *testWorker) sendStatus(batch *wire.Batch, status wire.ItemStatus, output []byte) {
	result := wire.NewBatchResult(1)
	result.Epoch, result.Id, result.RunUs, result.Statuses[0], result.Outputs[0] = batch.Epoch, batch.Id, 1000, status, output
	w.send(&wire.FromWorker{Result: result})
}

// failRequests submits each key with payload, and fails it at stage-0.
func (c *testCell) failRequests(payload string, keys ...string) {
	gateway, worker := c.connectGateway(), c.connectWorker("stage-0")
	for _, key := range keys {
		submission := gateway.submit(key, payload)
		worker.sendStatus(worker.receiveBatch(key), wire.ItemStatus_ITEM_STATUS_FAILED, []byte("bad deploy"))
		require.NotNil(c.t, gateway.receiveLastReply(submission).Outcome.GetError())
	}
}

// listRetries returns what a gateway sends for the failures that have no retry.
func (c *testCell) listRetries() (retries []*wire.AdmittedRetry) {
	request := &wire.ListCellFailuresRequest{Filter: &pb.FailureFilter{Stream: streamName}, MaxCount: pb.MaxFailurePageSize}
	page, err := wire.NewCellFailuresClient(c.connectControl()).ListCellFailures(c.t.Context(), request)
	require.NoError(c.t, err)
	for _, stored := range page.Failures {
		retries = append(retries, &wire.AdmittedRetry{Stored: stored, DeadlineUs: deadline.Microseconds()})
	}
	return retries
}

func (c *testCell) startRetries(retries []*wire.AdmittedRetry) []*pb.RetryResult {
	request := &wire.StartRetriesRequest{Stream: streamName, Retries: retries, CallId: 1}
	response, err := wire.NewCellFailuresClient(c.connectControl()).StartRetries(c.t.Context(), request)
	require.NoError(c.t, err)
	return response.Results
}

func TestLeaderStartsOnlyTheRetriesThatFitOnDisk(t *testing.T) {
	const payloadBytes, marginBytes = 100_000, 1 << 20
	c := startCell(t, "none")
	c.keepFailures(func(*pb.Chain) {})
	c.failRequests(strings.Repeat("p", payloadBytes), "a", "b", "c", "d")
	retries := c.listRetries()
	c.node.SetDiskSpace(marginBytes+10*payloadBytes, marginBytes)
	require.Len(t, c.startRetries(retries), 2)
	require.Len(t, c.startRetries(retries), 2, "a repetition of the call needs no space for those")
	require.Len(t, c.listRetries(), 2)

	c.node.SetDiskSpace(marginBytes+10*payloadBytes, marginBytes)
	results := c.startRetries(retries)
	require.Len(t, results, 4)
	for _, result := range results {
		require.NotNil(t, result.RequestId, result.SkipReason)
	}
}

func TestLeaderAcceptsOnlyTheRequestsThatFitOnDisk(t *testing.T) {
	const payloadBytes, marginBytes = 100_000, 1 << 20
	c, payload := startCell(t, "none"), strings.Repeat("p", payloadBytes)
	gateway := c.connectGateway()
	c.node.SetDiskSpace(marginBytes+10*payloadBytes, marginBytes)
	gateway.submit("a", payload)
	gateway.submit("b", payload)
	submission := gateway.newSubmission(modeAccept, "c", payload)
	gateway.send(submission)
	require.Equal(t, pb.CodeStorageFull, gateway.receiveReply(submission).Error.GetCode())
	gateway.submit("a", payload) // a resend needs no space
}

func TestLeaderSkipsARetryWhoseStageWasRemovedAfterItsAdmission(t *testing.T) {
	c := startCell(t, "none", "none")
	c.keepFailures(func(*pb.Chain) {})
	c.failRequests("payload", "a")
	retries := c.listRetries()
	c.keepFailures(func(chain *pb.Chain) { chain.Stages[1].Inactive = true })
	require.Equal(t, pb.CodeStageRemoved, c.startRetries(retries)[0].SkipReason.GetCode())
	require.Len(t, c.listRetries(), 1)
}

func TestFailedPartLogsNoSecondCopyOfItsInput(t *testing.T) {
	c := startCell(t, "none", "none", "idempotent", "none")
	c.keepFailures(func(chain *pb.Chain) {
		chain.Stages[0].Split, chain.Stages[3].Join = &pb.Split{MaxParts: 2}, &pb.Join{From: "stage-0"}
		chain.Stages[1].MaxBatch, chain.Stages[2].MaxBatch = 1, 1
	})
	c.connectGateway().submit("k", "scan")
	splitter, input := c.connectWorker("stage-0"), strings.Repeat("i", 2000)
	parts := &wire.PartList{Parts: []*wire.Part{{Content: []byte("first")}, {Content: []byte("second")}}}
	splitter.sendStatus(splitter.receiveBatch("k"), wire.ItemStatus_ITEM_STATUS_SPLIT, wire.EncodePartList(parts))
	c.connectWorker("stage-1").runBatch("k", input)
	last := c.connectWorker("stage-2")
	last.sendStatus(last.receiveBatch("k"), wire.ItemStatus_ITEM_STATUS_FAILED, []byte("bad page"))
	testwait.Until(t, "the failure of the part is logged", func() bool { return c.countLoggedCopies("bad page") > 0 })
	c.listRetries() // waits for a commit
	require.Equal(t, 1, c.countLoggedCopies(input))

	c.restart() // the next leader has the failed part only from the ledger
	gateway := c.connectGateway()
	c.connectWorker("stage-1").runBatch("k", "other")
	c.connectWorker("stage-2").runBatch("k", "result")
	require.NotNil(t, gateway.call(modeGet, "k", "").Outcome.GetError())
	c.restart()
	c.connectGateway()
	require.NotNil(t, c.startRetries(c.listRetries())[0].RequestId)
	require.Equal(t, input, string(c.connectWorker("stage-2").receiveBatch("k").Inputs[0]))
}
