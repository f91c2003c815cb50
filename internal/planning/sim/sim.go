// Package sim runs the production leaders, dispatchers, workers and gates against a
// workload on a virtual clock. It models what surrounds them: clients, the network,
// processor time, the replicated log and the stages' handlers.
//
// A run is a pure function of its Config.
package sim

import (
	"context"
	"fmt"
	"time"

	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// maxNodeCount limits the dispatchers, and the gateways.
const maxNodeCount = 256

// Platform holds the delays that the cluster adds to the work of the stages.
type Platform struct {
	// RoundTrip is the median time of a message and its answer between two processes.
	RoundTrip time.Duration
	// Commit is the median time from a proposal to its commit.
	Commit time.Duration
	// FixedShare is the part of those medians that neither Jitter nor a machine's factors scale, such as the wire's time.
	FixedShare float64
	// Jitter is the sigma of the log-normal factor on the rest of each delay,
	// whose 99th percentile is exp(2.33 * Jitter) times its median.
	Jitter float64
	// HostSpread is the sigma of a log-normal factor that each machine keeps for HostInterval on average, or for the whole run if that is 0.
	HostSpread   float64
	HostInterval time.Duration
	// SlowShare is the share of the time that each machine spends in slow periods of 50 to 500 ms.
	SlowShare float64
	// WorkerSteal is the mean share by which other tenants lengthen a handler. HostSpread divides it between the machines.
	WorkerSteal float64
	// ClientLinger is the wait of a call, and of its outcome, to share a message between a client and a gateway.
	ClientLinger time.Duration
	// BatchOverhead is the time that a worker spends on a batch beyond its modelled cost.
	BatchOverhead time.Duration
	// Costs occupy the event loops of leaders and dispatchers, and a slot where they exceed BatchOverhead.
	Costs Costs
	// LinkBytesPerSecond, if positive, limits each connection of a dispatcher.
	LinkBytesPerSecond float64
	// DispatcherCount is the number of dedicated dispatchers. Without any, the log nodes dispatch.
	DispatcherCount int
	GatewayCount    int
	// ZoneCount is the number of zones over which the nodes of each role are spread, or 0.
	ZoneCount int
	// Failover is the time from the loss of a leader to the start of its successor.
	Failover time.Duration
	// MaxPause, if positive, is the longest pause of a log node or a dispatcher. Pauses
	// are log-uniform from a tenth of it.
	MaxPause time.Duration
	// Congestion, if positive, is the share by which network and commit delays rise for 3 s at a time.
	Congestion float64
	// InterferenceInterval is the mean time between pauses, and between periods of congestion.
	InterferenceInterval time.Duration
}

// NewLocalPlatform returns the delays that were measured on one 32-core machine at 60,000 requests/s.
func NewLocalPlatform() Platform {
	return Platform{
		RoundTrip: 550 * time.Microsecond, Commit: 2200 * time.Microsecond, Jitter: 0.7,
		BatchOverhead: 300 * time.Microsecond, Failover: 400 * time.Millisecond, InterferenceInterval: 15 * time.Second, GatewayCount: 2,
	}
}

// SharedCostFactor is the CPU time on the VMs of NewSharedPlatform, whose network takes
// their own cores, over that of NewMeasuredCosts; see journal/platform-costs.md.
const SharedCostFactor = 1.7

// NewSharedPlatform returns the delays that were traced on separate VMs of shared hosts, at 60,000 requests/s;
// see journal/simulator-calibration.md.
func NewSharedPlatform() Platform {
	platform := NewLocalPlatform()
	platform.RoundTrip, platform.Commit = 2300*time.Microsecond, 2700*time.Microsecond
	platform.FixedShare, platform.Jitter, platform.HostSpread, platform.SlowShare = 0.45, 0.7, 0.75, 0.05
	platform.HostInterval, platform.WorkerSteal, platform.ClientLinger = 14*time.Second, 0.05, time.Millisecond
	return platform
}

// Validate returns an error that names a value outside its range.
func (p Platform) Validate() error {
	if min(p.RoundTrip, p.Commit, p.BatchOverhead, p.Failover) < 0 || max(p.RoundTrip, p.Commit, p.BatchOverhead, p.Failover) > time.Minute {
		return fmt.Errorf("round trip %v, commit delay %v, batch overhead %v and failover %v must each be between 0 and 1m",
			p.RoundTrip, p.Commit, p.BatchOverhead, p.Failover)
	}
	if p.MaxPause < 0 || p.MaxPause > time.Minute || !(p.Congestion >= 0 && p.Congestion <= 100) {
		return fmt.Errorf("max pause %v must be between 0 and 1m, and congestion %g between 0 and 100", p.MaxPause, p.Congestion)
	}
	if (p.MaxPause > 0 || p.Congestion > 0) && p.InterferenceInterval < 100*time.Millisecond {
		return fmt.Errorf("interference interval must be at least 100ms, got %v", p.InterferenceInterval)
	}
	if !(p.LinkBytesPerSecond >= 0) {
		return fmt.Errorf("the link rate is %g bytes/s, expected at least 0", p.LinkBytesPerSecond)
	}
	if p.DispatcherCount < 0 || p.GatewayCount < 1 || max(p.DispatcherCount, p.GatewayCount) > maxNodeCount {
		return fmt.Errorf("got %d dispatchers and %d gateways, expected at most %d of each and at least 1 gateway",
			p.DispatcherCount, p.GatewayCount, maxNodeCount)
	}
	if !(p.HostSpread >= 0 && p.HostSpread <= 2) || !(p.SlowShare >= 0 && p.SlowShare <= 1) {
		return fmt.Errorf("host spread %g must be between 0 and 2, and slow share %g between 0 and 1", p.HostSpread, p.SlowShare)
	}
	if !(p.FixedShare >= 0 && p.FixedShare <= 1) || !(p.WorkerSteal >= 0 && p.WorkerSteal <= 1) {
		return fmt.Errorf("fixed share %g and worker steal %g must each be between 0 and 1", p.FixedShare, p.WorkerSteal)
	}
	if p.HostInterval != 0 && p.HostInterval < hostStep {
		return fmt.Errorf("host interval must be 0 or at least %v, got %v", hostStep, p.HostInterval)
	}
	if p.ClientLinger < 0 || p.ClientLinger > time.Minute {
		return fmt.Errorf("client linger must be between 0 and 1m, got %v", p.ClientLinger)
	}
	if !(p.Jitter >= 0 && p.Jitter <= 2) {
		return fmt.Errorf("jitter must be between 0 and 2, got %g", p.Jitter)
	}
	return p.Costs.validate()
}

// Config describes one run.
type Config struct {
	Workload *workload.Workload
	Policy   string
	Fleet    workload.Fleet
	Layout   workload.Layout
	// PartitionCount is chosen from Fleet if it is 0.
	PartitionCount int
	Platform       Platform
	Disturbances
	Autoscaler workload.Autoscaler
	// AdmitAll disables admission control, to measure a scheduling policy by itself.
	AdmitAll bool
	// StopsAtFailure ends the run once a stream has more misses than the whole run
	// allows it. The report then covers only the requests that had ended.
	StopsAtFailure bool
	// Streams with fewer than MinGroupRequests requests are evaluated and reported in groups of about
	// that many, which have one deadline and route, and the name of their first stream.
	MinGroupRequests int
	// ObserveMiss, if set, is called for each measured request that is not on time.
	ObserveMiss func(report.Result)
}

// Run simulates the workload and returns its report.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	result, _, err := Measure(ctx, config)
	return result, err
}

// Measure is Run that also returns the platform's activity.
func Measure(ctx context.Context, config Config) (*report.Report, *Usage, error) {
	if err := config.Platform.Validate(); err != nil {
		return nil, nil, err
	}
	if err := config.Autoscaler.Validate(config.Fleet); err != nil {
		return nil, nil, err
	}
	if _, err := baseline.ParsePolicy(config.Policy); err != nil {
		return nil, nil, err
	}
	if err := config.Workload.CheckZones(config.Platform.ZoneCount); err != nil {
		return nil, nil, err
	}
	if _, err := config.divideCells(); err != nil {
		return nil, nil, err
	}
	simulated := newCluster(&config)
	if err := simulated.run(ctx); err != nil {
		return nil, nil, err
	}
	simulated.collector.SetLayout(config.Layout)
	result := simulated.collector.BuildReport(config.Policy, simulated.computeMeanFleet())
	result.Holds = result.Holds && !simulated.isStopped
	result.ReplicaHours = workload.SumReplicaHours(simulated.scaledStages)
	warnOfUnreachedFaults(result, config.Workload)
	if simulated.groups != nil {
		result.Streams = simulated.groups.listFirstStreams(result.Streams)
	}
	usage := simulated.buildUsage()
	if costs := &config.Platform.Costs; *costs != (Costs{}) && result.Offered > 0 && !simulated.isStopped {
		result.CPUMicrosPerRequest = usage.computeMicrosPerRequest(costs, float64(result.Offered)/config.Workload.DurationSeconds)
	}
	return result, usage, nil
}
