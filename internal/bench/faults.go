package bench

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

const (
	// rejoinCheckTimeout ends a check that a paused gateway or leader holds up.
	rejoinCheckTimeout = 2 * time.Second
	copyLeadTime       = 2 * time.Second
)

// faultInjector applies a workload's faults to a local cluster, at their times.
type faultInjector struct {
	run     *loadRun
	cluster *localCluster
	// pendingFaults counts the faults that have neither begun nor been given up.
	pendingFaults sync.WaitGroup

	mutex sync.Mutex
	// isFaulty marks the nodes under a fault, which no other fault may draw.
	isFaulty map[*localcluster.Node]bool
}

func newFaultInjector(run *loadRun, cluster *localCluster) *faultInjector {
	f := &faultInjector{run: run, cluster: cluster, isFaulty: map[*localcluster.Node]bool{}}
	f.pendingFaults.Add(len(run.workload.Faults))
	return f
}

func (f *faultInjector) injectFaults(ctx context.Context) {
	w := f.run.workload
	if hasFault(w, workload.FaultRollback) {
		f.copyDataDirectories(ctx)
	}
	var faults sync.WaitGroup
	for index, fault := range w.Faults {
		faults.Go(func() {
			if err := f.injectFault(ctx, index); err != nil && ctx.Err() == nil {
				f.run.measurements.addWarning("The fault %q of %s at %g s did not run as specified: %v.", fault.Kind, fault.Target, fault.AtSeconds, err)
			}
		})
	}
	faults.Wait()
}

// copyDataDirectories takes the copies that a rollback restores. A copy briefly
// pauses its node, so the nodes take turns, at the very end of warm-up.
func (f *faultInjector) copyDataDirectories(ctx context.Context) {
	if !sleepUntil(ctx, f.run.getMeasurementStart().Add(-min(copyLeadTime, f.run.workload.Warmup()/2))) {
		return
	}
	for _, node := range f.cluster.ListNodes(localcluster.RoleLog) {
		if err := fault.CopyData(node); err != nil {
			f.run.measurements.addWarning("The data of %s could not be copied for a rollback: %v.", node.Name, err)
		}
	}
}

// injectFault applies one fault and undoes it, unless ctx ends first.
func (f *faultInjector) injectFault(ctx context.Context, index int) error {
	run, fault := f.run, &f.run.workload.Faults[index]
	markBegun := sync.OnceFunc(f.pendingFaults.Done)
	defer markBegun()
	start, _ := fault.Bounds(run.workload.Warmup())
	if start >= run.workload.End() || !sleepUntil(ctx, run.start.Add(start)) {
		return nil
	}
	nodes, err := f.waitForTargets(ctx, index)
	if err != nil {
		return err
	}
	defer f.releaseTargets(nodes)
	appliedAt := run.getElapsed()
	record := newFaultRecord(fault, nodes, appliedAt-run.workload.Warmup())
	hasBegun, undoAt := false, appliedAt
	defer func() {
		if hasBegun {
			run.measurements.addFault(record)
		}
	}()
	for episodeStart, episodeEnd := range fault.ListEpisodes {
		apply, undo := f.newActions(ctx, fault, nodes)
		if !sleepUntil(ctx, run.start.Add(appliedAt+episodeStart)) {
			return nil
		}
		if err := apply(); err != nil {
			return err
		}
		hasBegun = true
		markBegun()
		run.disturbances.add(appliedAt + episodeStart)
		run.printProgress("Fault: %s %s: %s", fault.Kind, fault.Target, strings.Join(record.Nodes, " "))
		if episodeEnd == workload.Never {
			<-ctx.Done()
			return nil
		}
		undoAt = appliedAt + episodeEnd
		if !sleepUntil(ctx, run.start.Add(undoAt)) {
			return nil
		}
		run.disturbances.add(undoAt)
		run.printProgress("Undo: %s %s", fault.Kind, fault.Target)
		if err := undo(); err != nil {
			return err
		}
	}
	logNodes := slices.DeleteFunc(slices.Clone(nodes), func(node *localcluster.Node) bool { return node.Role != localcluster.RoleLog })
	// A log node that is still catching up counts toward the minority.
	if len(logNodes) > 0 && waitUntil(ctx, func() bool { return f.haveRejoined(ctx, logNodes) }) {
		record.RejoinMs = float64((run.getElapsed() - undoAt).Milliseconds())
	}
	return nil
}

func newFaultRecord(fault *workload.Fault, nodes []*localcluster.Node, at time.Duration) report.Fault {
	record := report.NewFault(fault, at.Seconds())
	for _, node := range nodes {
		record.Nodes = append(record.Nodes, node.Name)
		if fault.Target == workload.TargetLeader {
			record.LeaderCells = append(record.LeaderCells, uint32(node.Cell))
		}
	}
	return record
}

// haveRejoined reports whether the cell of each log node could lose another member.
func (f *faultInjector) haveRejoined(ctx context.Context, nodes []*localcluster.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, rejoinCheckTimeout)
	defer cancel()
	for _, node := range nodes {
		other := f.listNodes(func(other *localcluster.Node) bool {
			return other.Role == localcluster.RoleLog && other.Cell == node.Cell && other != node
		})[0]
		request := &pb.CheckSafeToStopRequest{Cell: uint32(node.Cell), Name: other.Name}
		if safety, err := pb.NewMembersClient(f.run.admin.Conn()).CheckSafeToStop(ctx, request); err != nil || !safety.Safe {
			return false
		}
	}
	return true
}

// waitForTargets delays a fault while every candidate is already faulty or is
// needed for a majority.
func (f *faultInjector) waitForTargets(ctx context.Context, index int) ([]*localcluster.Node, error) {
	ctx, cancel := context.WithDeadline(ctx, f.run.start.Add(f.run.extended.End()))
	defer cancel()
	var targets []*localcluster.Node
	if !waitUntil(ctx, func() bool {
		fault := &f.run.workload.Faults[index]
		if role, zone := fault.SplitTarget(); role == workload.TargetZone {
			targets = f.claimZone(zone)
		} else {
			targets = f.claimTargets(index, f.listCandidates(ctx, fault))
		}
		return len(targets) > 0
	}) {
		return nil, errors.New("until the traffic ended, every candidate was faulty or needed for a majority")
	}
	return targets, nil
}

// claimTargets draws a fault's targets and marks them as faulty. It leaves out
// any log node whose loss would leave its cell without a majority. A worker counts as its slots.
func (f *faultInjector) claimTargets(index int, candidates []*localcluster.Node) []*localcluster.Node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	candidates = slices.DeleteFunc(candidates, func(node *localcluster.Node) bool { return f.isFaulty[node] })
	// Drawing all candidates in order lets a later one replace one that is left out.
	w := f.run.workload.Clone()
	count := max(w.Faults[index].Count, 1)
	w.Faults[index].Count = len(candidates)
	var targets []*localcluster.Node
	for _, drawn := range w.DrawFaultTargets(index, len(candidates)) {
		if node := candidates[drawn]; count > 0 && f.canFailLocked(node) {
			count -= max(node.SlotCount, 1)
			f.isFaulty[node], targets = true, append(targets, node)
		}
	}
	return targets
}

// claimZone marks all nodes of zone as faulty, even a majority of a cell. It returns nil while any is under another fault.
func (f *faultInjector) claimZone(zone string) []*localcluster.Node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	nodes := f.listNodes(func(node *localcluster.Node) bool { return node.Zone == zone })
	if slices.ContainsFunc(nodes, func(node *localcluster.Node) bool { return f.isFaulty[node] }) {
		return nil
	}
	for _, node := range nodes {
		f.isFaulty[node] = true
	}
	return nodes
}

func (f *faultInjector) releaseTargets(nodes []*localcluster.Node) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, node := range nodes {
		delete(f.isFaulty, node)
	}
}

func (f *faultInjector) canFailLocked(candidate *localcluster.Node) bool {
	if candidate.Role != localcluster.RoleLog {
		return true
	}
	members := f.listNodes(func(node *localcluster.Node) bool {
		return node.Role == localcluster.RoleLog && node.Cell == candidate.Cell
	})
	majority := len(members)/2 + 1
	return len(slices.DeleteFunc(members, func(node *localcluster.Node) bool { return f.isFaulty[node] })) > majority
}

// listCandidates returns no log nodes if ctx ends while a cell has no leader.
func (f *faultInjector) listCandidates(ctx context.Context, fault *workload.Fault) []*localcluster.Node {
	role, stage := fault.SplitTarget()
	switch role {
	case workload.TargetDispatcher:
		return f.listDispatchers(ctx, stage)
	case workload.TargetWorker:
		return f.listWorkers(stage)
	case workload.TargetGateway:
		return f.cluster.ListNodes(localcluster.RoleGateway)
	}
	var leaders []*localcluster.Node
	for cell := range f.run.admin.CountCells() {
		leader, err := f.cluster.FindLeader(ctx, cell)
		if err != nil {
			return nil
		}
		leaders = append(leaders, leader)
	}
	return f.listNodes(func(node *localcluster.Node) bool {
		return node.Role == localcluster.RoleLog && slices.Contains(leaders, node) == (role == workload.TargetLeader)
	})
}

// listWorkers returns those that are named after the stage, or else those that host it.
func (f *faultInjector) listWorkers(stage string) []*localcluster.Node {
	named := f.listNodes(func(node *localcluster.Node) bool {
		return node.Role == localcluster.RoleWorker && (stage == workload.AnyTarget || stage == node.Stage)
	})
	if len(named) > 0 {
		return named
	}
	return f.listNodes(func(node *localcluster.Node) bool { return slices.Contains(node.Members, stage) })
}

// listDispatchers returns the nodes that the cells name as the dispatcher of a stage.
func (f *faultInjector) listDispatchers(ctx context.Context, stageName string) []*localcluster.Node {
	ctx, cancel := context.WithTimeout(ctx, rejoinCheckTimeout)
	defer cancel()
	cells, err := control.ReadCells(ctx, f.cluster.Admin, f.run.admin.CountCells())
	if err != nil {
		return nil
	}
	isDispatcher := map[string]bool{}
	for _, cell := range cells {
		for _, stage := range cell.GetStages() {
			if stage.GetName() == stageName {
				isDispatcher[stage.GetDispatcher()] = true
			}
		}
	}
	return f.listNodes(func(node *localcluster.Node) bool { return isDispatcher[node.Name] })
}

func (f *faultInjector) listNodes(isSelected func(*localcluster.Node) bool) []*localcluster.Node {
	return slices.DeleteFunc(f.cluster.ListNodes(), func(node *localcluster.Node) bool { return !isSelected(node) })
}
