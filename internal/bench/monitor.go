package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/history"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/goruntime"
)

// statusTimeout keeps a paused gateway or leader from stopping the samples.
const statusTimeout = 3 * report.TimelineStep

// measurements is what a load generator observed beside the requests. It is
// stored in the history's trailer. During a run, each field has one writer,
// apart from those that mutex guards.
type measurements struct {
	Fleet            workload.Fleet       `json:"fleet,omitempty"`
	Layout           workload.Layout      `json:"layout,omitzero"`
	Usage            map[string]RoleUsage `json:"usage,omitempty"`
	Traffic          map[string]Traffic   `json:"traffic,omitempty"`
	GeneratorCPU     time.Duration        `json:"generator_cpu_ns"`
	ServiceTimeRatio *float64             `json:"service_time_ratio,omitempty"`
	Exits            []Exit               `json:"exits,omitempty"`
	IDRanges         idRanges             `json:"id_ranges"`
	// ReplicaHours is set under an autoscaler. Fleet is then the mean.
	ReplicaHours float64 `json:"replica_hours,omitempty"`
	// KillSeconds has the time of each kill by Local.Operate of a node that can hold batches.
	KillSeconds []float64 `json:"kill_s,omitempty"`
	// TraceLowerBound is set for a trace, whose requests the history's workload lacks.
	TraceLowerBound *int `json:"trace_lower_bound,omitempty"`
	// Overtime is how long the load continued beyond the workload's duration.
	Overtime time.Duration `json:"overtime_ns,omitempty"`

	mutex    sync.Mutex
	Faults   []report.Fault `json:"faults,omitempty"`
	Warnings []string       `json:"warnings,omitempty"`
}

func (m *measurements) addWarning(format string, arguments ...any) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.Warnings = append(m.Warnings, fmt.Sprintf(format, arguments...))
}

func (m *measurements) addFault(fault report.Fault) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.Faults = append(m.Faults, fault)
}

func (o *Options) printProgress(format string, arguments ...any) {
	if o.Progress != nil {
		_, _ = fmt.Fprintf(o.Progress, format+"\n", arguments...)
	}
}

// showProgress prints the answers of each second, by their time of receipt.
func (r *loadRun) showProgress(ctx context.Context) {
	if wait := time.Until(r.start); wait > time.Second {
		r.printProgress("Waiting %v for the start time.", wait.Round(time.Second))
	}
	const format = "%-9s %7v %9v %9v %7v %7v %7v %7v"
	r.printProgress(format, "", "time", "sent", "on time", "late", "failed", "refused", "open")
	c := &r.counters
	for elapsed := time.Second; sleepUntil(ctx, r.start.Add(elapsed)); elapsed += time.Second {
		phase := "measuring"
		switch {
		case elapsed <= r.workload.Warmup():
			phase = "warm-up"
		case elapsed > r.workload.End():
			phase = "draining"
		}
		r.printProgress(format, phase, fmt.Sprintf("%.0f s", (elapsed-r.workload.Warmup()).Seconds()),
			c.sent.Swap(0), c.onTime.Swap(0), c.late.Swap(0), c.failed.Swap(0), c.refused.Swap(0), r.openRequests.Load())
	}
}

func (r *loadRun) pollStatuses(ctx context.Context) {
	_ = r.admin.FollowCells(ctx, func(ctx context.Context, cell int) error { // it ends only with ctx
		r.pollStatus(ctx, uint32(cell))
		return nil
	})
}

// pollStatus samples one cell in the middle of each timeline step. A cell
// without a leader leaves a gap.
func (r *loadRun) pollStatus(ctx context.Context, cell uint32) {
	for at := report.TimelineStep / 2; at < r.extended.End() && sleepUntil(ctx, r.start.Add(at)); {
		r.sampleStatus(ctx, cell, statusTimeout)
		for now := r.getElapsed(); at <= now; {
			at += report.TimelineStep
		}
	}
}

func (r *loadRun) sampleStatus(ctx context.Context, cell uint32, timeout time.Duration) (hasSucceeded bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	cellStatus, err := r.admin.Admin().GetStatus(ctx, &pb.GetStatusRequest{Cell: cell})
	if err == nil {
		r.recordStatus(r.getElapsed(), cellStatus)
	}
	return err == nil
}

func (r *loadRun) recordStatus(at time.Duration, cellStatus *pb.CellStatus) {
	cellStatus.Streams = nil // the history has the clients' view of them
	r.history.RecordStatus(&history.StatusSample{ReceivedUs: at.Microseconds(), Status: cellStatus})
}

// sampleFinalStatuses and initialStatuses give each cell's first and last term. On
// an overloaded machine every poll can time out, which would hide an election.
func (r *loadRun) sampleFinalStatuses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for _, initial := range r.initialStatuses {
		if !waitUntil(ctx, func() bool { return r.sampleStatus(ctx, initial.Cell, dialTimeout) }) {
			r.measurements.addWarning("The status of cell %d could not be read after the run, so elections may be missing.", initial.Cell)
		}
	}
}

func (r *loadRun) measureOwnCPU(ctx context.Context) {
	sleepUntil(ctx, r.getMeasurementStart())
	before := goruntime.ReadCPUTime()
	sleepUntil(ctx, r.start.Add(r.workload.End()))
	r.measurements.GeneratorCPU = goruntime.ReadCPUTime() - before
}
