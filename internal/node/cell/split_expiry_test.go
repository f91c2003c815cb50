package cell_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

func startSplitCell(t *testing.T) *testCell {
	c := startCell(t, "none", "none", "idempotent", "none")
	c.keepFailures(func(chain *pb.Chain) {
		chain.Stages[0].Split, chain.Stages[3].Join = &pb.Split{MaxParts: 1}, &pb.Join{From: "stage-0"}
	})
	return c
}

// expireSplitOnFullDisk gives the request "k" one part with a large checkpoint, leaves the disk less space than
// that, and sets fail_late. It returns the input of the checkpoint, which the log then holds once.
func (c *testCell) expireSplitOnFullDisk(splitter *testWorker) (input string) {
	const inputBytes = 100_000
	input = strings.Repeat("i", inputBytes)
	parts := &wire.PartList{Parts: []*wire.Part{{Content: []byte("page")}}}
	splitter.sendStatus(splitter.receiveBatch("k"), wire.ItemStatus_ITEM_STATUS_SPLIT, wire.EncodePartList(parts))
	c.connectWorker("stage-1").runBatch("k", input)
	testwait.Until(c.t, "the checkpoint of the part is logged", func() bool { return c.countLoggedCopies(input) == 1 })

	c.node.SetDiskSpace(inputBytes/2, 1<<20)
	c.keepFailures(func(chain *pb.Chain) { chain.Streams[0].FailLate = true })
	return input
}

func TestExpiredSplitLogsNoListThatExceedsTheFreeDiskSpace(t *testing.T) {
	c := startSplitCell(t)
	gateway := c.connectGateway()
	submission := gateway.newSubmission(modeAccept, "k", "scan")
	submission.RemainingUs = time.Second.Microseconds()
	gateway.send(submission)
	input := c.expireSplitOnFullDisk(c.connectWorker("stage-0"))
	require.Equal(t, pb.CodeDeadlineExceeded, gateway.receiveLastReply(submission).Outcome.GetError().GetCode())
	require.Equal(t, 1, c.countLoggedCopies(input))
}

func TestExpiredRetryLogsNoListThatExceedsTheFreeDiskSpace(t *testing.T) {
	c := startSplitCell(t)
	gateway, splitter := c.connectGateway(), c.connectWorker("stage-0")
	submission := gateway.submit("k", "scan")
	splitter.sendStatus(splitter.receiveBatch("k"), wire.ItemStatus_ITEM_STATUS_FAILED, []byte("bad deploy"))
	require.NotNil(t, gateway.receiveLastReply(submission).Outcome.GetError())
	retries := c.listRetries()
	retries[0].DeadlineUs = time.Second.Microseconds()
	require.NotNil(t, c.startRetries(retries)[0].RequestId)

	input := c.expireSplitOnFullDisk(splitter)
	// The deadline and several inventories pass meanwhile.
	require.Never(t, func() bool { return c.countLoggedCopies(input) > 1 }, 3*time.Second, 100*time.Millisecond)

	c.node.SetDiskSpace(1<<30, 1<<20)
	testwait.Until(t, "the retry has failed", func() bool { return len(c.listRetries()) == 1 })
	require.Equal(t, 2, c.countLoggedCopies(input))
}
