package scheduler

import (
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Config configures a Scheduler.
type Config struct {
	Chain     *pb.Chain
	CellCount int
	// Model is optional and comes from EncodeModel.
	Model []byte
	// ParsePolicy defaults to the function of that name.
	ParsePolicy PolicyParser
}

// Scheduler runs every Stage of a chain and their Planner on one clock.
type Scheduler struct {
	*Planner
	stages []*Stage
	// wakeAts holds the time of each stage's next Schedule.
	wakeAts    []time.Duration
	exchangeAt time.Duration
	decisions  Decisions
}

// New returns a scheduler without workers or requests.
func New(config Config) (*Scheduler, error) {
	if config.ParsePolicy == nil {
		config.ParsePolicy = ParsePolicy
	}
	policy, err := config.ParsePolicy(config.Chain.GetPolicy())
	if err != nil {
		return nil, err
	}
	s := &Scheduler{wakeAts: make([]time.Duration, len(config.Chain.GetStages()))}
	if s.Planner, err = NewPlanner(config.Chain, policy, config.Model); err != nil {
		return nil, err
	}
	s.SetCellCount(config.CellCount)
	for index := range s.wakeAts {
		s.stages = append(s.stages, NewStage(config.Chain, index, policy))
		s.stages[index].SetPlan(0, s.Update(0))
	}
	return s, nil
}

// UpdateChain applies new streams and stage limits.
func (s *Scheduler) UpdateChain(chain *pb.Chain) {
	s.Planner.UpdateChain(chain)
	for _, stage := range s.stages {
		stage.UpdateChain(chain)
	}
}

// Stage returns the stage at index for one event.
func (s *Scheduler) Stage(index int) *Stage {
	s.wakeAts[index] = -Never
	return s.stages[index]
}

// Schedule returns the decisions of all stages.
func (s *Scheduler) Schedule(now time.Duration) *Decisions {
	if now >= s.exchangeAt {
		s.exchangeAt = now + ExchangeInterval
		for _, stage := range s.stages {
			s.ObserveSummary(now, stage.Summarize(now))
		}
		plan := s.Update(now)
		for index := range s.stages {
			s.Stage(index).SetPlan(now, plan)
		}
	}
	all := &s.decisions
	all.reset()
	all.WakeAt = s.exchangeAt
	for index, stage := range s.stages {
		if s.wakeAts[index] <= now {
			decisions := stage.Schedule(now)
			all.Batches, all.Revocations = append(all.Batches, decisions.Batches...), append(all.Revocations, decisions.Revocations...)
			all.Retried, all.Failures = append(all.Retried, decisions.Retried...), append(all.Failures, decisions.Failures...)
			s.wakeAts[index] = decisions.WakeAt
		}
		all.WakeAt = min(all.WakeAt, s.wakeAts[index])
	}
	return all
}

// Add registers a new or recovered request.
func (s *Scheduler) Add(now time.Duration, request *Request) {
	request.History = History{TotalTime: request.Deadline - now}
	s.ObserveArrival(now, request.Stream, request.History.TotalTime)
}

// Finish reports that the outcome of request has committed.
func (s *Scheduler) Finish(now time.Duration, request *Request) {
	if request.lastWorker != nil {
		s.ObserveOutcome(now, request.Stream, request.Deadline, request.History)
	}
	request.visit = visitID{}
}
