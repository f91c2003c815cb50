package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/history"
	"example.com/vireo/internal/report"
	"example.com/vireo/internal/workload"
)

// statusTimeout keeps a paused gateway or leader from stopping the samples.
const statusTimeout = 3 * report.TimelineStep

// measurements is what a load generator observed beside the requests. It is
// stored in the history's trailer. During a run, each field has one writer,
// apart from those that mutex guards.
type measurements struct {
	Fleet            workload.Fleet       `json:"fleet,omitempty"`
	Usage            map[string]RoleUsage `json:"usage,omitempty"`
	GeneratorCPU     time.Duration        `json:"generator_cpu_ns"`
	ServiceTimeRatio *float64             `json:"service_time_ratio,omitempty"`
	Exits            []Exit               `json:"exits,omitempty"`
	IDRanges         idRanges             `json:"id_ranges"`

	mutex    sync.Mutex
	Faults   []Fault  `json:"faults,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

func (m *measurements) addWarning(format string, arguments ...any) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.Warnings = append(m.Warnings, fmt.Sprintf(format, arguments...))
}

func (m *measurements) addFault(fault Fault) {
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

// pollStatus samples one cell in the middle of each timeline step. A cell
// without a leader leaves a gap.
func (r *loadRun) pollStatus(ctx context.Context, cell uint32) {
	for at := report.TimelineStep / 2; at < r.workload.End() && sleepUntil(ctx, r.start.Add(at)); {
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		cellStatus, err := r.admin.Admin().GetStatus(callContext, &pb.GetStatusRequest{Cell: cell})
		cancel()
		now := r.getElapsed()
		if err == nil {
			cellStatus.Streams = nil // the history has the clients' view of them
			r.history.RecordStatus(&history.StatusSample{ReceivedUs: now.Microseconds(), Status: cellStatus})
		}
		for at <= now {
			at += report.TimelineStep
		}
	}
}

func (r *loadRun) measureOwnCPU(ctx context.Context) {
	sleepUntil(ctx, r.getMeasurementStart())
	before := getOwnCPU()
	sleepUntil(ctx, r.start.Add(r.workload.End()))
	r.measurements.GeneratorCPU = getOwnCPU() - before
}

func getOwnCPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for an invalid argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
