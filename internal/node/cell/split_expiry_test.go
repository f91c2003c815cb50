package cell_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/internal/sys/testxfail"
)

func TestExpiredSplitLogsNoListThatExceedsTheFreeDiskSpace(t *testing.T) {
	const inputBytes = 100_000
	c := startCell(t, "none", "none", "idempotent", "none")
	c.keepFailures(func(chain *pb.Chain) {
		chain.Stages[0].Split, chain.Stages[3].Join = &pb.Split{MaxParts: 1}, &pb.Join{From: "stage-0"}
	})
	gateway := c.connectGateway()
	submission := gateway.newSubmission(modeAccept, "k", "scan")
	submission.RemainingUs = time.Second.Microseconds()
	gateway.send(submission)
	splitter, input := c.connectWorker("stage-0"), strings.Repeat("i", inputBytes)
	parts := &wire.PartList{Parts: []*wire.Part{{Content: []byte("page")}}}
	splitter.sendStatus(splitter.receiveBatch("k"), wire.ItemStatus_ITEM_STATUS_SPLIT, wire.EncodePartList(parts))
	c.connectWorker("stage-1").runBatch("k", input)
	testwait.Until(t, "the checkpoint of the part is logged", func() bool { return c.countLoggedCopies(input) == 1 })

	c.node.SetDiskSpace(inputBytes/2, 1<<20)
	c.node.SetKeptFailureSpace(inputBytes / 2)
	c.keepFailures(func(chain *pb.Chain) { chain.Streams[0].FailLate = true })
	require.Equal(t, pb.CodeDeadlineExceeded, gateway.receiveLastReply(submission).Outcome.GetError().GetCode())
	copyCount := c.countLoggedCopies(input)
	testxfail.ExpectFailure(t, "NPB4", func(t assert.TestingT) { assert.Equal(t, 1, copyCount) })
}
