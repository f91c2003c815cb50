package gateway

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

func TestPageOfRetriesEndsBeforeOneThatDoesNotFitOnDisk(t *testing.T) {
	cluster := startCluster(t, 1)
	cell, g := cluster.cell, cluster.startGateway(Options{})
	var failures []*wire.StoredFailure
	for index, generation := range []uint32{1, 2, 1, 1, 2, 1, 1} {
		failures = append(failures, &wire.StoredFailure{OmitsContent: index == 2 || index == 5, Failure: &pb.Failure{
			Stream: "team-a", Key: strconv.Itoa(index), RequestId: &pb.RequestID{Sequence: uint64(index)}, Generation: generation,
			ResumeStage: "decode", DeadlineUs: slowDeadline.Microseconds(),
		}})
	}
	cell.update(func() { cell.failures, cell.maxRetryCount = failures, 1 })
	page, cause := g.retryFailures(t.Context(), "Bearer "+teamToken, &pb.RetryFailuresRequest{Filter: &pb.FailureFilter{Stream: "team-a"}})
	require.Nil(t, cause)
	require.Equal(t, pb.CodeStorageFull, page.Refusal.GetCode())
	require.Equal(t, (&failureCursor{position: ledger.GetFailurePosition(failures[2])}).formatPageToken(), page.NextPageToken)
	var keys []string
	for _, result := range page.Results {
		keys = append(keys, result.Failure.Key)
	}
	require.ElementsMatch(t, []string{"0", "2"}, keys, "the next page reports the others")
	require.EqualValues(t, 1, page.OtherGenerationCount)
}
