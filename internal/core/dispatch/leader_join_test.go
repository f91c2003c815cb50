package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// drawSplitChain returns the same stages each time, with another order, other removed ones, and other splits and joins.
func drawSplitChain(random *rand.Rand) *pb.Chain {
	const stageCount = 8
	chain := newTestChain(slices.Repeat([]pb.EffectMode{pb.EffectMode_EFFECT_MODE_NONE}, stageCount)...)
	chain.Streams[0].FailLate = true
	var open *pb.Stage
	for position, id := range random.Perm(stageCount) {
		stage, isLast := chain.Stages[id], position == stageCount-1
		stage.Position, stage.Inactive = uint32(position), !isLast && random.IntN(6) == 0
		switch {
		case stage.Inactive:
		case open != nil && (isLast || random.IntN(3) == 0):
			stage.Join, open = &pb.Join{From: open.Name, ContinuesOnPartFailure: random.IntN(2) == 0}, nil
		case open == nil && !isLast:
			stage.Split, open = &pb.Split{MaxParts: 1 + random.Uint32N(5)}, stage
		}
	}
	return chain
}

// splitPromises runs each request as the chain at its accept describes it, and checks its outcome against that chain.
type splitPromises struct {
	*splitModel
	chains map[RequestID]*pb.Chain
	counts map[string]int
}

func (p *splitPromises) runStage(r *Request, work, report *wire.Item) bool {
	parent, step := r.locateInParent(work.Step)
	chain := p.chains[parent.ID]
	stage := chain.Stages[work.Route[0]]
	isPartStage := route.FindPartStages(chain, route.NewSet(chain, nil)).Contains(int(work.Route[0]))
	require.Equal(p.t, isPartStage, r.IsPart(), "stage %s", stage.Name)
	require.Equal(p.t, stage.Join != nil, wire.IsPartList(work.Input), "stage %s", stage.Name)
	switch {
	case p.random.IntN(2) == 0:
		return false
	case p.mustFailLate(p.now, r):
		report.Step, report.Timings, report.Failure = work.Step, work.Timings, &pb.Error{Code: pb.CodeDeadlineExceeded}
	case stage.Split != nil && chain.Stages[parent.Route[step+1]].Join != nil:
		report.Input = encodeTestParts(int(stage.Split.MaxParts), unprocessedPartName)
	case stage.Split != nil:
		report.Input = encodeTestParts(int(stage.Split.MaxParts), "")
	case r.IsPart() && p.random.IntN(10) == 0:
		report.Failure = &pb.Error{Code: []string{pb.CodeStageError, pb.CodeEffectUnknown}[p.random.IntN(2)]}
	case r.IsPart() && p.random.IntN(5) == 0:
		report.Step = uint32(len(r.Route))
	}
	return true
}

func (p *splitPromises) checkOutcome(r *loggedRequest) {
	t, chain, code := p.t, p.chains[r.request.ID], r.outcome.Failure.GetCode()
	require.Equal(t, r.partCounts, r.outcomeCounts)
	stages := (&wire.PackedOutcome{Timings: r.outcome.Timings}).Unpack().Stages
	for id, isCompleted := range r.completedStages {
		require.True(t, !isCompleted || int(id) < len(stages) && stages[id].BatchSize > 0, "the outcome %q omits stage %d, which a part has completed", code, id)
	}
	hasFatalFailure := false
	for id := range r.failedJoins {
		hasFatalFailure = hasFatalFailure || !chain.Stages[id].Join.ContinuesOnPartFailure
	}
	switch code {
	case "":
		require.False(t, hasFatalFailure, "a request has succeeded without a part that its join needed")
	case pb.CodeCancelled, pb.CodeDeadlineExceeded:
		require.False(t, r.partCounts.IsInDoubt, "the outcome %q hides an effect in doubt", code)
	case pb.CodeStageError:
		require.True(t, hasFatalFailure, "%v", r.outcome.Failure)
	}
	if p.counts[code]++; code == pb.CodeEffectUnknown && !hasFatalFailure {
		p.counts["aborted in doubt"]++
	}
}

func TestSplitRequestsKeepTheirPromisesAcrossStageChanges(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newSplitModel(t, seed, drawSplitChain(rand.New(rand.NewPCG(seed, 1))))
			p := &splitPromises{splitModel: m, chains: map[RequestID]*pb.Chain{}, counts: counts}
			m.runStage = p.runStage
			for range 60 {
				accepted := m.submit(func(_ *wire.Accept, r *Request) {
					r.Deadline = m.now + time.Duration(m.random.Int64N(int64(4*time.Second)))
				})
				p.chains[accepted.request.ID] = m.table.Chain
				switch m.random.IntN(10) {
				case 0, 1:
					m.UpdateChain(drawSplitChain(m.random))
				case 2:
					m.replaceLeader()
				case 3, 4, 5:
					m.Cancel(m.submitted[max(len(m.submitted)-1-m.random.IntN(20), 0)].request)
				}
				m.tick()
			}
			m.requireDrained()
			for _, r := range m.submitted {
				p.checkOutcome(r)
			}
		})
	}
	for _, name := range []string{"", pb.CodeCancelled, pb.CodeDeadlineExceeded, pb.CodeStageError, "aborted in doubt"} {
		require.Greater(t, counts[name], 10, "outcomes %q", name)
	}
}

// startFailingSplit returns a request whose second part waits until release is called, and whose first has failed. Its accept lists no splits.
func startFailingSplit(m *splitModel) (r *loggedRequest, release func()) {
	isReleased := false
	m.runStage = func(r *Request, work, report *wire.Item) bool {
		if work.Route[0] == 0 {
			report.Input = encodeTestParts(2, "")
		} else if r.IsPart() && r.partIndex == 0 {
			report.Failure = &pb.Error{Code: pb.CodeStageError, Message: "bad page"}
		}
		return r.partIndex == 0 || isReleased
	}
	return m.submit(func(accept *wire.Accept, _ *Request) { accept.Splits = nil }), func() { isReleased = true }
}

func TestAcceptWithoutSplitsKeepsThePolicyOfItsSplit(t *testing.T) {
	m := newSplitModel(t, 1, newSplitChain(3))
	r, release := startFailingSplit(m)
	m.runTicks(5)
	changed := newSplitChain(3)
	changed.Stages[2].Join.ContinuesOnPartFailure = true
	m.UpdateChain(changed)
	m.replaceLeader()
	release()
	m.requireDrained()
	require.Contains(t, r.outcome.Failure.GetMessage(), "1 of 2 parts failed")
}

func TestAcceptWithoutSplitsIsJoinedAfterItsSplitWasReplaced(t *testing.T) {
	m := newSplitModel(t, 1, newSplitChain(3))
	r, release := startFailingSplit(m)
	changed := newSplitChain(3)
	changed.Stages = append(changed.Stages, &pb.Stage{Name: "replacement", Split: changed.Stages[0].Split})
	changed.Stages[0].Inactive, changed.Stages[2].Join = true, &pb.Join{From: "replacement", ContinuesOnPartFailure: true}
	m.UpdateChain(changed)
	release()
	m.requireDrained()
	require.Nil(t, r.outcome.Failure)
	require.Equal(t, PartCounts{Total: 2, Failed: 1}, r.outcomeCounts)
}

func TestCostsAreLearnedFromTheStagesOfOnePart(t *testing.T) {
	m := newSplitModel(t, 1, newSplitChain(4))
	m.runStage = func(r *Request, work, report *wire.Item) bool {
		if work.Route[0] == 0 {
			report.Input = encodeTestParts(2, "")
		} else if r.IsPart() { // each part passes another stage
			report.Step, report.Timings = 2, wire.SetTiming(nil, 1+uint32(r.partIndex), &pb.StageTiming{RunUs: 1000, BatchSize: 1, Attempts: 1})
		}
		return true
	}
	r := m.submit(nil)
	m.requireDrained()
	require.EqualValues(t, 2, wire.SumStageMicroseconds(r.outcome.Timings)/1000)
	require.EqualValues(t, 1, wire.SumStageMicroseconds(r.request.OmitParallelTimings(r.outcome.Timings))/1000)
}
