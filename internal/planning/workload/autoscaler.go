package workload

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// ScalingTick is how often a run calls ScaledStage.AddReplicaTime, and the least Autoscaler.Interval.
const ScalingTick = 100 * time.Millisecond

// Autoscaler resizes the fleet after warm-up to the scheduler's desired replicas. It needs a policy with one pool.
type Autoscaler struct {
	// Interval is the time between two decisions. If it is 0, the fleet is fixed.
	Interval time.Duration
	// StartDelay is the time from a decision until its new workers start.
	StartDelay time.Duration
	// StabilizationWindow is how long the largest desired count prevents a scale-down.
	StabilizationWindow time.Duration
}

// Validate returns an error unless a can scale fleet.
func (a Autoscaler) Validate(fleet Fleet) error {
	if a.Interval != 0 && a.Interval < ScalingTick || min(a.StartDelay, a.StabilizationWindow) < 0 {
		return fmt.Errorf("scaling interval %v must be 0 or at least %v, and start delay %v and stabilization window %v at least 0",
			a.Interval, ScalingTick, a.StartDelay, a.StabilizationWindow)
	}
	if a.Interval > 0 && slices.ContainsFunc(fleet.ListPlacements(Layout{}), func(placement Placement) bool { return placement.Pool > 0 }) {
		return fmt.Errorf("scaling interval is %v, expected 0 under a policy with several worker pools", a.Interval)
	}
	return nil
}

// FindScaledStage returns the first of the stages that share their workers with stage. They are scaled together.
func (l Layout) FindScaledStage(stage, stageCount int) int {
	return (l.FindGroup(stage, stageCount) | 1<<stage).First()
}

// ScaledStage is what an Autoscaler knows of one stage.
type ScaledStage struct {
	// desiredCounts covers the stabilization window, and readyTimes the workers that are starting. Both are oldest first.
	desiredCounts []int
	readyTimes    []time.Duration
	// replicaTime sums the time of the slots in the measured period, start-up included.
	replicaTime time.Duration
}

// Decide returns how many of the running workers stay: the fewest that hold the desired replicas. runningSlots has the slots of each,
// and a new worker has slotCount. It cancels the workers that are starting before it removes any that run.
func (s *ScaledStage) Decide(a Autoscaler, now time.Duration, desiredCount int, runningSlots []int, slotCount int) (keptCount int) {
	expiredCount := max(len(s.desiredCounts)-int(a.StabilizationWindow/a.Interval), 0)
	s.desiredCounts = append(s.desiredCounts[expiredCount:], desiredCount)
	replicaCount := slices.Max(s.desiredCounts)
	for ; keptCount < len(runningSlots) && replicaCount > 0; keptCount++ {
		replicaCount -= runningSlots[keptCount]
	}
	missingCount := (max(replicaCount, 0) + slotCount - 1) / slotCount
	for len(s.readyTimes) < missingCount {
		s.readyTimes = append(s.readyTimes, now+a.StartDelay)
	}
	s.readyTimes = s.readyTimes[:missingCount]
	return keptCount
}

// TakeReadyWorker reports whether a worker's start delay has ended. The caller then starts it.
func (s *ScaledStage) TakeReadyWorker(now time.Duration) bool {
	isReady := len(s.readyTimes) > 0 && s.readyTimes[0] <= now
	if isReady {
		s.readyTimes = s.readyTimes[1:]
	}
	return isReady
}

// AddReplicaTime counts duration for runningSlotCount slots, and for slotCount slots of each worker that is starting.
func (s *ScaledStage) AddReplicaTime(duration time.Duration, runningSlotCount, slotCount int) {
	s.replicaTime += time.Duration(runningSlotCount+len(s.readyTimes)*slotCount) * duration
}

// SumReplicaHours includes the time to start.
func SumReplicaHours(stages []ScaledStage) float64 {
	var sum time.Duration
	for _, stage := range stages {
		sum += stage.replicaTime
	}
	return sum.Hours()
}

// ComputeMeanFleet rounds each stage's mean over duration up.
func ComputeMeanFleet(stages []ScaledStage, cellCount int, duration time.Duration) Fleet {
	fleet := make(Fleet, cellCount)
	for index := range fleet {
		fleet[index] = [][]int{make([]int, len(stages))}
	}
	for index, stage := range stages {
		fleet[0][0][index] = int(math.Ceil(float64(stage.replicaTime) / float64(duration)))
	}
	return fleet
}
