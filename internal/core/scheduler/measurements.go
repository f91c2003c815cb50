package scheduler

import (
	"encoding/json"
	"fmt"
	"time"

	"gonum.org/v1/gonum/floats"
)

// measurements is what a scheduler has observed besides the cost model. A successor
// learns it again within a second, but plans its first batches without any reserve.
// Prices are left out: they follow the workers, which join a successor one by one.
type measurements struct {
	Stages  []stageMeasurements
	Classes []classMeasurements
}

type stageMeasurements struct {
	ItemCost, DispatchLatency   savedAverage
	MedianLatency, PrefetchLead savedQuantile
	Delays                      gridCurve
	UrgentVariance              float64
}

type classMeasurements struct {
	Index    uint8
	Margin   float64
	Deadline savedAverage
}

type savedAverage struct{ Weight, Sum, SquareSum float64 }

func (a *movingAverage) save() savedAverage { return savedAverage{a.weight, a.sum, a.squareSum} }

func (a savedAverage) restore(now time.Duration) movingAverage {
	return movingAverage{a.Weight, a.Sum, a.SquareSum, now}
}

type savedQuantile struct {
	Estimate    float64
	SampleCount int
}

func (q *movingQuantile) save() savedQuantile   { return savedQuantile{q.estimate, q.sampleCount} }
func (q savedQuantile) restore() movingQuantile { return movingQuantile{q.Estimate, q.SampleCount} }

// EncodeMeasurements returns the recent delays and deadlines, for RestoreMeasurements.
func (s *Scheduler) EncodeMeasurements(now time.Duration) ([]byte, error) {
	var saved measurements
	for _, stage := range s.stages {
		saved.Stages = append(saved.Stages, stageMeasurements{
			ItemCost: stage.meanItemCost.save(), DispatchLatency: stage.dispatchLatency.save(),
			MedianLatency: stage.medianLatency.save(), PrefetchLead: stage.prefetchLead.save(),
		})
	}
	if p, isDeadlinePolicy := s.policy.(*deadlinePolicy); isDeadlinePolicy {
		for index := range saved.Stages {
			plan := &p.plan.stages[index]
			saved.Stages[index].Delays, saved.Stages[index].UrgentVariance = plan.delays.weights, plan.urgentVariance
		}
		for index := range p.classes {
			if class := &p.classes[index]; class.deadline.weight > 0 && now-class.activeAt < classIdleTimeout {
				saved.Classes = append(saved.Classes, classMeasurements{uint8(index), class.margin, class.deadline.save()})
			}
		}
	}
	return json.Marshal(saved)
}

// RestoreMeasurements continues from those of a scheduler that has just stopped. Call
// it before the first Enqueue. It changes nothing if it fails.
func (s *Scheduler) RestoreMeasurements(now time.Duration, encoded []byte) error {
	var saved measurements
	if err := json.Unmarshal(encoded, &saved); err != nil {
		return fmt.Errorf("decode the scheduler's measurements: %w", err)
	}
	if len(saved.Stages) != len(s.stages) {
		return fmt.Errorf("the scheduler's measurements have %d stages, expected %d", len(saved.Stages), len(s.stages))
	}
	for index, stage := range s.stages {
		source := &saved.Stages[index]
		stage.meanItemCost, stage.dispatchLatency = source.ItemCost.restore(now), source.DispatchLatency.restore(now)
		stage.medianLatency, stage.prefetchLead = source.MedianLatency.restore(), source.PrefetchLead.restore()
	}
	if p, isDeadlinePolicy := s.policy.(*deadlinePolicy); isDeadlinePolicy {
		for index := range saved.Stages {
			source, plan := &saved.Stages[index], &p.plan.stages[index]
			plan.delays, plan.urgentVariance = delayHistogram{source.Delays, floats.Sum(source.Delays[:])}, source.UrgentVariance
		}
		for _, class := range saved.Classes {
			p.classes[class.Index%classCount] = deadlineClass{margin: class.Margin, deadline: class.Deadline.restore(now), activeAt: now, adjustedAt: now}
		}
	}
	return nil
}
