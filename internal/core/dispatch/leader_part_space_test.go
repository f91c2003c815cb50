package dispatch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// partLoad describes requests on newSplitChain(4), whose parts pass two stages.
type partLoad struct {
	requestCount, partCount int
	// checkpointBytes and resultBytes are the outputs of the two stages.
	checkpointBytes, resultBytes int
	// heldTickCount is how long the last heldPartCount parts of each request wait at their first stage. holdsJoin makes the join wait instead.
	heldTickCount, heldPartCount int
	holdsJoin                    bool
	optionBytes                  int
}

func (load partLoad) submit(m *splitModel) {
	content := make([]byte, pb.MaxPayloadBytes)
	m.runStage = func(r *Request, work, report *wire.Item) bool {
		isHeld := int(m.now/splitTickInterval) < load.heldTickCount
		switch work.Route[0] {
		case 0:
			report.Input = encodeTestParts(load.partCount, "")
		case 1:
			report.Input = content[:load.checkpointBytes]
			return !isHeld || load.holdsJoin || int(r.partIndex) < load.partCount-load.heldPartCount
		case 2:
			report.Input = content[:load.resultBytes]
		default:
			return !isHeld || !load.holdsJoin
		}
		return true
	}
	for range load.requestCount {
		m.submit(func(accept *wire.Accept, _ *Request) {
			accept.Request.Options = []*pb.Option{{Name: "language", Value: strings.Repeat("x", load.optionBytes)}}
		})
	}
}

func skipLargeLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("copies gigabytes on one goroutine, which takes minutes under the race detector")
	}
}

func TestSplitRequestsFinishWithinSmallBudgets(t *testing.T) {
	skipLargeLoad(t)
	for name, load := range map[string]partLoad{
		"a held part":                  {requestCount: 30, partCount: 20, resultBytes: 150_000, heldTickCount: 20, heldPartCount: 1},
		"half of the parts held":       {requestCount: 60, partCount: 20, resultBytes: 150_000, heldTickCount: 20, heldPartCount: 10},
		"a held join":                  {requestCount: 30, partCount: 20, resultBytes: 150_000, heldTickCount: 40, holdsJoin: true},
		"results above their limit":    {requestCount: 1, partCount: 1000, resultBytes: 150_000},
		"large checkpoints":            {requestCount: 2, partCount: 400, checkpointBytes: 200_000, resultBytes: 10_000},
		"results above the checkpoint": {requestCount: 60, partCount: 20, checkpointBytes: 100_000, resultBytes: 200_000},
		"options that each part has":   {requestCount: 3, partCount: 1000, heldTickCount: 5, heldPartCount: 1000, optionBytes: 1000},
	} {
		for _, limit := range []string{"disk", "memory"} {
			t.Run(name+" on little "+limit, func(t *testing.T) {
				t.Parallel()
				m := newSplitModel(t, 1, newSplitChain(4))
				if limit == "disk" {
					m.diskBytes = 96 << 20
				} else {
					m.budgetBytes = 24 << 20
				}
				load.submit(m)
				m.requireDrained()
				require.Less(t, m.peakStateBytes, m.budgetBytes+pb.MaxInlinePartBytes)
				for _, r := range m.submitted {
					if totalBytes := load.partCount * load.resultBytes; totalBytes > pb.MaxInlinePartBytes {
						require.Contains(t, r.outcome.Failure.GetMessage(), fmt.Sprintf("have %d bytes", totalBytes))
					} else {
						require.Nil(t, r.outcome.Failure)
					}
				}
			})
		}
	}
}

func TestRandomSplitLoadsFinishAcrossFailovers(t *testing.T) {
	skipLargeLoad(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newSplitModel(t, seed, newSplitChain(4))
			random := m.random
			m.diskBytes, m.budgetBytes = (48+random.Int64N(64))<<20, (8+random.Int64N(32))<<20
			load := partLoad{
				requestCount: 10 + random.IntN(20), partCount: 1 + random.IntN(30), checkpointBytes: random.IntN(2) * random.IntN(pb.MaxPayloadBytes),
				resultBytes: random.IntN(pb.MaxPayloadBytes), heldTickCount: random.IntN(30), holdsJoin: random.IntN(3) == 0, optionBytes: random.IntN(1000),
			}
			load.heldPartCount = random.IntN(load.partCount + 1)
			load.submit(m)
			for range 5 {
				m.runTicks(random.IntN(15))
				m.replaceLeader()
			}
			m.requireDrained()
			require.Less(t, m.peakStateBytes, m.budgetBytes+2*pb.MaxInlinePartBytes)
		})
	}
}

func TestCostOfPartsCoversTheirAccepts(t *testing.T) {
	m := newSplitModel(t, 1, newSplitChain(4))
	partLoad{requestCount: 1, partCount: 100, heldTickCount: 10, heldPartCount: 100, optionBytes: 1000}.submit(m)
	m.runTicks(5)
	require.Len(t, m.logged, 101)
	require.Greater(t, m.memory.partBytes-100*partOverheadBytes, m.countStateBytes())
	require.Greater(t, m.memory.partDiskBytes, DiskBytesPerLoggedByte*m.countStateBytes()*9/10)
}

func TestRetriedPartsWaitForDiskSpace(t *testing.T) {
	skipLargeLoad(t)
	m := newSplitModel(t, 1, newSplitChain(4))
	m.diskBytes = 48 << 20
	partLoad{heldTickCount: 10, heldPartCount: 1000, partCount: 1000}.submit(m)
	failed := &wire.PartList{JoinStep: 3}
	for range 1000 {
		failed.Parts = append(failed.Parts, &wire.Part{Error: &pb.Error{Code: pb.CodeStageError}, ResumePoint: &wire.Checkpoint{}})
	}
	for range 25 {
		m.submit(func(accept *wire.Accept, r *Request) {
			accept.Request.Options = []*pb.Option{{Name: "language", Value: strings.Repeat("x", 1000)}}
			r.IsRetry, r.Step, r.Input = true, 1, wire.EncodePartList(failed)
		})
	}
	m.runTicks(3)
	m.replaceLeader()
	m.requireDrained()
}

func TestPartsWithLargeInputsResumeAtTheirCheckpoints(t *testing.T) {
	m, input := newSplitModel(t, 1, newSplitChain(4)), make([]byte, 200_000)
	m.runStage = func(r *Request, _, report *wire.Item) bool {
		if r.IsPart() {
			report.Failure, report.ResumePoint = &pb.Error{Code: pb.CodeStageError}, wire.NewResumePoint(1, input)
		} else {
			report.Input = encodeTestParts(100, "")
		}
		return true
	}
	r := m.submit(nil)
	m.requireDrained()
	parts := r.outcome.ResumePoint.DecodePartList().Parts
	require.Len(t, parts, 100)
	for index, part := range parts {
		require.NotNil(t, part.ResumePoint, index)
		require.Equal(t, index < 20, part.ResumePoint.Step == 1, index)
	}
}

// An earlier release let the results of parts take the disk down to two thirds of the margin.
func TestSplitRequestsFinishOnADiskWithoutTheReserve(t *testing.T) {
	skipLargeLoad(t)
	m := newSplitModel(t, 1, newSplitChain(4))
	partLoad{requestCount: 40, partCount: 20, resultBytes: 150_000, heldTickCount: 20, heldPartCount: 3}.submit(m)
	m.runTicks(15)
	m.diskBytes = 2 * m.countStateBytes() * 18 / 17
	m.replaceLeader()
	m.requireDrained()
}

func TestSplitsThatFailTogetherLogOnlyTheListsThatFitOnDisk(t *testing.T) {
	const requestCount, partCount, checkpointBytes, fittingCount = 12, 5, 200_000, 3
	const listClaimBytes = DiskBytesPerLoggedByte * partCount * checkpointBytes
	for _, isRetry := range []bool{false, true} {
		chain := newSplitChain(4)
		chain.Streams[0].FailLate, chain.Streams[0].KeepFailedUs = true, time.Hour.Microseconds()
		m := newSplitModel(t, 1, chain)
		partLoad{requestCount: requestCount, partCount: partCount, checkpointBytes: checkpointBytes}.submit(m)
		runStage := m.runStage
		m.runStage = func(r *Request, work, report *wire.Item) bool { return work.Route[0] < 2 && runStage(r, work, report) }
		m.runTicks(10)
		var requests []*Request
		for r := range m.requests.All() {
			if !r.IsPart() {
				r.IsRetry, requests = isRetry, append(requests, r)
			}
		}
		// The model's margin is a twelfth of the disk, and a list leaves a third of that.
		m.diskBytes, m.now, m.queued = (2*m.countStateBytes()+fittingCount*listClaimBytes+listClaimBytes/4)*36/35, m.now+time.Hour, nil
		for m.CountUnfinishedRequests() == requestCount {
			m.tick()
		}
		countOmittedLists := func() int {
			return len(slices.DeleteFunc(slices.Clone(requests), func(r *Request) bool { return !r.ListExceedsDiskSpace }))
		}
		if isRetry {
			require.Equal(t, requestCount-fittingCount, m.CountUnfinishedRequests())
			m.requireDrained()
		} else {
			require.Zero(t, m.CountUnfinishedRequests())
			require.Equal(t, requestCount-fittingCount, countOmittedLists())
			m.requireDrained()
		}
		for _, r := range m.submitted {
			require.Len(t, r.outcome.ResumePoint.DecodePartList().Parts[partCount-1].ResumePoint.Input, checkpointBytes)
		}
	}
}
