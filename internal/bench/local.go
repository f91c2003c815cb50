package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
)

const searchedLogLines = 5000

// exitCausePattern matches the line with which a node ends.
var exitCausePattern = regexp.MustCompile(`(?m)^(panic|fatal error|vireo): .*|exiting on a poison document`)

// Local describes the cluster that RunLocal starts.
type Local struct {
	Policy string
	Fleet  workload.Fleet
	Layout workload.Layout
	// Autoscaler resizes Fleet, unless it is zero.
	Autoscaler workload.Autoscaler
	// DispatcherCount and PartitionCount are those of localcluster.Options.
	DispatcherCount, PartitionCount int
	// ZoneCount is the number of zones over which the nodes of each role are spread, or 0. Each gets a gateway.
	ZoneCount int
	// Work is "sleep" or "burn".
	Work string
	// DataDirectory must be empty or absent, and is kept after the run. If it is
	// not set, a temporary directory is used and deleted.
	DataDirectory string
	// Profile writes CPU profiles of the measured interval to DataDirectory/profiles.
	Profile bool
	// Binary is the vireo executable; empty selects this process's own.
	Binary string
	// Chain, if set, replaces the workload's chain at bootstrap. The stages that it lacks get no workers.
	Chain *pb.Chain
	// Configure, if set, changes the cluster's options before its start.
	Configure func(*localcluster.Options)
	// Operate, if set, runs beside the load, until its context ends at the latest.
	Operate func(ctx context.Context, cluster *localcluster.Cluster, measurementStart time.Time)
	// ListStageChanges must be set if Operate changes the stages. It is called after that has returned.
	ListStageChanges func() []StageChange
	// LastStreamStart, if set, keeps the workload's last stream silent until its release.
	LastStreamStart *Latch
	// MaxOvertime is how long the load and its measurement may continue beyond the
	// workload's duration. They do until every fault has begun, Operate has returned,
	// and a later request has been accepted.
	MaxOvertime time.Duration
}

// RunLocal starts a cluster on this machine, runs the workload with its faults,
// stops the cluster and reports.
func RunLocal(ctx context.Context, options Options, local Local) (*Report, error) {
	if err := cmp.Or(options.Workload.CheckZones(local.ZoneCount), local.Autoscaler.Validate(local.Fleet)); err != nil {
		return nil, err
	}
	if local.DataDirectory == "" {
		directory, err := os.MkdirTemp("", "vireo-bench-")
		if err != nil {
			return nil, err
		}
		defer func() { _ = os.RemoveAll(directory) }()
		local.DataDirectory = directory
	} else if entries, err := os.ReadDir(local.DataDirectory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("data directory: %w", err)
	} else if len(entries) > 0 {
		return nil, fmt.Errorf("data directory %s is not empty: a run starts without data and without a cost profile", local.DataDirectory)
	}
	options.printProgress("Starting a cluster with %s.", local.Fleet.Describe(local.Layout))
	cluster, err := startCluster(ctx, options.Workload, local)
	if err != nil {
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	defer cluster.stop()
	target := Target{
		Client:     cluster.NewClientConfig(cluster.Token),
		AdminToken: cluster.AdminToken,
		Index:      cluster.simulation.Index,
	}
	run, err := startLoadRun(ctx, options, target, true)
	if err != nil {
		return nil, err
	}
	defer run.release()
	if err := run.executeOnCluster(ctx, cluster, local); err != nil {
		return nil, err
	}
	cluster.stop()
	if err := importServiceRecords(cluster.simulation.RecordFile, func(*pb.RequestID) bool { return true }, run.history); err != nil {
		return nil, fmt.Errorf("read the index service's records: %w", err)
	}
	run.sources = append(run.sources, serviceSources...)
	return run.finish()
}

// localCluster is a cluster with the means to disturb it.
type localCluster struct {
	*localcluster.Cluster
	simulation *testbed.Simulation
	// relay is nil unless the workload has a partition or a delay.
	relay *fault.Relay
}

func startCluster(ctx context.Context, w *workload.Workload, local Local) (*localCluster, error) {
	options, simulation, err := testbed.NewOptions(w, local.Policy, local.Fleet, local.Layout, local.Work)
	if err != nil {
		return nil, err
	}
	options.Binary, options.DataDirectory, options.InitialChain = local.Binary, local.DataDirectory, local.Chain
	options.DispatcherCount, options.PartitionCount = local.DispatcherCount, local.PartitionCount
	if local.ZoneCount > 0 {
		options.GetZone, options.MinGatewayCount = newZoneAssigner(local.ZoneCount), local.ZoneCount
	}
	if local.Configure != nil {
		local.Configure(&options)
	}
	cluster := &localCluster{simulation: simulation}
	if hasFault(w, workload.FaultPartition) || hasFault(w, workload.FaultDelay) {
		if cluster.relay, err = fault.StartRelay(); err != nil {
			return nil, err
		}
		options.FormatProxyURL = cluster.relay.FormatURL
	}
	if cluster.Cluster, err = localcluster.Start(ctx, options); err != nil && cluster.relay != nil {
		cluster.relay.Close()
	}
	return cluster, err
}

// newZoneAssigner returns a localcluster.Options.GetZone that gives the nodes of each role the zones in turn.
func newZoneAssigner(zoneCount int) func(string, localcluster.Role) string {
	var mutex sync.Mutex
	counts := map[localcluster.Role]int{}
	return func(_ string, role localcluster.Role) string {
		mutex.Lock()
		defer mutex.Unlock()
		counts[role]++
		return workload.GetZoneName(counts[role]-1, zoneCount)
	}
}

// stop heals every partition first, so that the nodes can drain.
func (cluster *localCluster) stop() {
	if cluster.relay != nil {
		defer cluster.relay.Close()
		cluster.relay.Heal(cluster.ListNodes()...)
	}
	cluster.Stop()
}

func hasFault(w *workload.Workload, kind workload.FaultKind) bool {
	return slices.ContainsFunc(w.Faults, func(other workload.Fault) bool { return other.Kind == kind })
}

func (r *loadRun) executeOnCluster(ctx context.Context, cluster *localCluster, local Local) error {
	if err := cluster.simulation.SetMeasurementStart(ctx, r.getMeasurementStart()); err != nil {
		return err
	}
	r.extended, r.lastStreamStart = r.workload.Clone(), local.LastStreamStart
	r.extended.DurationSeconds += local.MaxOvertime.Seconds()
	injector := newFaultInjector(r, cluster)
	tasks := []func(context.Context){
		injector.injectFaults,
		func(ctx context.Context) { r.measureUsage(ctx, cluster.Cluster) },
		func(ctx context.Context) { r.measureTraffic(ctx, cluster.Cluster) },
		func(ctx context.Context) {
			if local.Operate != nil {
				local.Operate(ctx, cluster.Cluster, r.getMeasurementStart())
			}
			injector.pendingFaults.Wait()
			r.waitForAccept(ctx)
			r.endOfOvertime.Release()
		},
	}
	if local.Profile {
		tasks = append(tasks, func(ctx context.Context) { r.collectProfiles(ctx, cluster.Cluster, local.DataDirectory) })
	}
	var scaler *autoscaler
	if local.Autoscaler.Interval > 0 {
		scaler = newAutoscaler(r, cluster.Cluster, local)
		tasks = append(tasks, scaler.scaleFleet)
	}
	if err := r.execute(ctx, tasks...); err != nil {
		return err
	}
	r.measurements.Fleet, r.measurements.Overtime = local.Fleet, max(0, r.endOfOvertime.end-r.workload.End())
	r.measurements.Layout = local.Layout
	if scaler != nil {
		r.measurements.Fleet = workload.ComputeMeanFleet(scaler.stages, len(local.Fleet), r.workload.Duration())
		r.measurements.ReplicaHours = workload.SumReplicaHours(scaler.stages)
	}
	r.measurements.Exits = listExits(cluster.Cluster, r.getMeasurementStart())
	if len(r.workload.Faults) == 0 { // otherwise the faults' kills would count twice
		r.measurements.KillSeconds = listKillSeconds(cluster.Cluster, r.getMeasurementStart())
	}
	if local.ListStageChanges != nil {
		r.stageLists = r.convertStageChanges(cmp.Or(local.Chain, r.workload.Chain("")), local.ListStageChanges())
	}
	return nil
}

func listKillSeconds(cluster *localcluster.Cluster, origin time.Time) (seconds []float64) {
	for _, node := range cluster.ListNodes(localcluster.RoleWorker, localcluster.RoleDispatcher, localcluster.RoleLog, localcluster.RoleSpare) {
		for _, killTime := range node.ListKillTimes() {
			seconds = append(seconds, killTime.Sub(origin).Seconds())
		}
	}
	return seconds
}

// listExits quotes each exit's cause from its node's log, because the log is
// usually deleted after the run.
func listExits(cluster *localcluster.Cluster, origin time.Time) []Exit {
	var exits []Exit
	causes := map[*localcluster.Node][]string{}
	// The logs are read from their ends, so exits and causes are paired from the last.
	for _, exit := range slices.Backward(cluster.ListUnexpectedExits()) {
		remaining, isRead := causes[exit.Node]
		if !isRead {
			remaining = exitCausePattern.FindAllString(exit.Node.ReadLogTail(searchedLogLines), -1)
		}
		record := Exit{Seconds: exit.Time.Sub(origin).Seconds(), Node: exit.Node.Name, Status: exit.Status}
		if last := len(remaining) - 1; last >= 0 {
			record.Message, remaining = remaining[last], remaining[:last]
		}
		exits, causes[exit.Node] = append(exits, record), remaining
	}
	slices.Reverse(exits)
	return exits
}
