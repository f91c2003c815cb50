package scheduler

import (
	"container/list"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// timeline is a ring of time steps, each with the batches that end in it.
type timeline [1 << 14][]*Batch

// BenchmarkStageVisit measures Enqueue, Schedule and CompleteBatch per request and
// stage, with six stages at 150,000 requests/s and a Schedule every 50µs.
func BenchmarkStageVisit(b *testing.B) {
	b.Run("1500 workers", func(b *testing.B) {
		measureStageVisits(b, testStage{workers: 250, setup: 8 * ms, itemCost: 1200 * time.Microsecond, effect: effectNone})
	})
	b.Run("1500 workers during collections", func(b *testing.B) {
		go collectContinuously(b.Context())
		measureStageVisits(b, testStage{workers: 250, setup: 8 * ms, itemCost: 1200 * time.Microsecond, effect: effectNone})
	})
	b.Run("free stages", func(b *testing.B) { measureStageVisits(b, testStage{workers: 16, effect: effectNone}) })
}

// collectContinuously keeps the write barrier on, as it is while a leader's heap is marked.
func collectContinuously(ctx context.Context) {
	live := list.New()
	for range 1 << 21 {
		live.PushBack(nil)
	}
	for ctx.Err() == nil {
		runtime.GC()
	}
	runtime.KeepAlive(live)
}

func measureStageVisits(b *testing.B, stage testStage) {
	const step, requestsPerSecond, warmUp = 50 * time.Microsecond, 150_000, 3 * time.Second
	stages := []testStage{stage, stage, stage, stage, stage, stage}
	s := newColdCell(b, newTestChain("", stages), nil, stages...).scheduler
	deadlines := []time.Duration{150 * ms, 500 * ms, 2 * time.Second, 2 * time.Second}
	random := rand.New(rand.NewPCG(1, 2))
	computeRunTime := func(batch *Batch) time.Duration {
		return stage.setup + stage.itemCost*time.Duration(len(batch.Items)) + time.Microsecond
	}
	var ends timeline
	var free []*Request
	var added, visits, batches int
	for now := step; now <= warmUp || visits < b.N; now += step {
		if now == warmUp {
			b.ResetTimer()
			visits, batches = 0, 0
		}
		for ; added < int(now.Seconds()*requestsPerSecond); added++ {
			if len(free) == 0 {
				free = append(free, &Request{})
			}
			request := free[len(free)-1]
			free = free[:len(free)-1]
			*request = Request{Deadline: now + deadlines[random.IntN(len(deadlines))], SizeBytes: random.Int64N(200 << 10), Type: "pdf"}
			s.Add(now, request)
			s.Stage(0).Enqueue(now, request)
		}
		ending := &ends[int(now/step)%len(ends)]
		for _, batch := range *ending {
			s.Stage(batch.Stage).CompleteBatch(now, batch, computeRunTime(batch), 0)
			visits, batches = visits+len(batch.Items), batches+1
			for _, item := range batch.Items {
				if batch.Stage < len(stages)-1 {
					s.Stage(batch.Stage+1).Enqueue(now, item.Request)
				} else {
					s.Finish(now, item.Request)
					free = append(free, item.Request)
				}
			}
		}
		*ending = (*ending)[:0]
		for _, batch := range s.Schedule(now).Batches {
			slot := &ends[int((now+computeRunTime(batch)+4*step)/step)%len(ends)]
			*slot = append(*slot, batch)
		}
	}
	b.ReportMetric(float64(visits)/float64(batches), "items/batch")
}

// BenchmarkExchange measures one round of summaries and plans between six idle stages and a planner.
func BenchmarkExchange(b *testing.B) {
	c := newWarmCell(b, "", slices.Repeat([]testStage{newTestStage(4)}, 6)...)
	for b.Loop() {
		c.now += ExchangeInterval
		for _, stage := range c.scheduler.stages {
			summary := new(Summary)
			require.NoError(b, summary.UnmarshalBinary(encode(b, stage.Summarize(c.now))))
			c.scheduler.ObserveSummary(c.now, summary)
		}
		encoded := encode(b, c.scheduler.Update(c.now))
		for _, stage := range c.scheduler.stages {
			plan := new(Plan)
			require.NoError(b, plan.UnmarshalBinary(encoded))
			stage.SetPlan(c.now, plan)
		}
	}
}
