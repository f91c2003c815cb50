package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

// testScheduler runs every Stage of a chain and their Planner on one clock.
type testScheduler struct {
	*Planner
	stages []*Stage
	// wakeAts holds the time of each stage's next Schedule.
	wakeAts    []time.Duration
	exchangeAt time.Duration
	plan       *Plan
	decisions  Decisions
	// linkedWorkers holds, for a stage that has been replaced, the workers that will join it.
	linkedWorkers map[int]int
}

func newTestScheduler(tb testing.TB, chain *pb.Chain, model []byte) *testScheduler {
	policy, err := ParsePolicy(chain.Policy)
	require.NoError(tb, err)
	s := &testScheduler{wakeAts: make([]time.Duration, len(chain.Stages))}
	s.Planner, err = NewPlanner(chain, policy, model)
	require.NoError(tb, err)
	s.plan = s.Update(0)
	for index := range chain.Stages {
		s.stages = append(s.stages, NewStage(chain, index, policy))
		s.stages[index].SetPlan(0, s.plan)
	}
	return s
}

// Stage returns the stage at index for one event.
func (s *testScheduler) Stage(index int) *Stage {
	s.wakeAts[index] = -Never
	return s.stages[index]
}

func (s *testScheduler) exchange(now time.Duration) {
	s.exchangeAt = now + ExchangeInterval
	for _, stage := range s.stages {
		summary := stage.Summarize(now)
		if count := s.linkedWorkers[stage.index]; count > 0 {
			summary.Shard = Shard{LinkedWorkers: count, JoinedWorkers: stage.usableWorkers}
		}
		s.ObserveSummary(now, summary)
	}
	s.plan = s.Update(now)
	for index := range s.stages {
		s.Stage(index).SetPlan(now, s.plan)
	}
}

// Schedule returns the decisions of all stages.
func (s *testScheduler) Schedule(now time.Duration) *Decisions {
	if now >= s.exchangeAt {
		s.exchange(now)
	}
	all := &s.decisions
	all.reset()
	all.WakeAt = s.exchangeAt
	for index, stage := range s.stages {
		if s.wakeAts[index] <= now {
			decisions := stage.Schedule(now)
			all.Batches, all.Revocations = append(all.Batches, decisions.Batches...), append(all.Revocations, decisions.Revocations...)
			all.Failures, s.wakeAts[index] = append(all.Failures, decisions.Failures...), decisions.WakeAt
		}
		all.WakeAt = min(all.WakeAt, s.wakeAts[index])
	}
	return all
}

func (s *testScheduler) Add(now time.Duration, request *Request) {
	request.History = History{TotalTime: request.Deadline - now}
}

func (s *testScheduler) Finish(now time.Duration, request *Request) {
	s.ObserveOutcome(now, request.Stream, request.Deadline, request.History)
}
