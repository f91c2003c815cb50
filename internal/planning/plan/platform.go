package plan

import (
	"context"
	"math"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

// This file finds the fewest nodes that carry a workload. It simulates a few seconds of one partition, adds nodes
// of each role that is over a limit, and repeats that, because more nodes also send more messages.

const (
	// maxLoopUtilization leaves an event loop room for bursts.
	maxLoopUtilization = 0.6
	// typicalPartitionSlots is about what EstimateReplicas returns for the reference without bursts. Connections grow with the square of a partition.
	typicalPartitionSlots = 700
	// followerStealRatio is typical on shared hosts, where a leader takes the quietest of its cell; see journal/simulator-calibration.md.
	followerStealRatio = 0.35
	minGatewayCount    = 2
	maxGatewayCores    = 8
	// A probe measures about probeRequests, within these times.
	probeRequests, minProbeSeconds, maxProbeSeconds = 100_000, 2, 10
	// Beyond these counts in one partition, which Options can raise, the load of a node is extrapolated.
	maxSimulatedCells, maxSimulatedDispatchers, maxSimulatedGateways = 16, 48, 16
)

// topology has the cells and dispatchers of each partition, and the gateways of the cluster.
type topology struct{ partitions, cells, dispatchers, gateways int }

// limitToSimulation returns the nodes with which one partition is simulated.
func (t topology) limitToSimulation(options *Options) topology {
	return topology{
		partitions:  1,
		cells:       min(t.cells, max(maxSimulatedCells, options.CellCount)),
		dispatchers: min(t.dispatchers, max(maxSimulatedDispatchers, options.Platform.DispatcherCount)),
		gateways:    min(t.gateways, max(maxSimulatedGateways, options.Platform.GatewayCount)),
	}
}

// applyTo makes config a simulation of one partition, but leaves its workload and fleet. It returns the cell count.
func (t topology) applyTo(config *sim.Config, options *Options) (cellCount int) {
	simulated := t.limitToSimulation(options)
	config.Platform, config.PartitionCount = options.Platform, 1
	config.Platform.DispatcherCount, config.Platform.GatewayCount = simulated.dispatchers, simulated.gateways
	return simulated.cells
}

// probe is the simulated activity of one partition of a topology.
type probe struct {
	topology
	options *Options
	usage   *sim.Usage
}

// sizePlatform returns the probe of the smallest topology whose nodes are within their limits at the peak of w.
func sizePlatform(ctx context.Context, w *workload.Workload, layout workload.Layout, options *Options) (*probe, error) {
	peak := selectPeak(w, min(max(probeRequests/w.ComputeTotalRate(), minProbeSeconds), maxProbeSeconds)).Clone()
	for index := range peak.Streams {
		peak.Streams[index].Burst = nil
	}
	slotCount, err := EstimateReplicas(peak, pb.DefaultPolicy, 1)
	if err != nil {
		return nil, err
	}
	partitionCount := max((slotCount+typicalPartitionSlots/2)/typicalPartitionSlots, partition.ChooseCount(options.CellCount, slotCount))
	for {
		p, err := sizePartition(ctx, peak.DivideRates(partitionCount), layout, options, partitionCount)
		if err != nil {
			return nil, err
		}
		neededCount := partition.ChooseCount(p.cells*partitionCount, slotCount)
		if neededCount <= partitionCount {
			return p, nil
		}
		partitionCount = neededCount
	}
}

// sizePartition takes the workload of one of partitionCount partitions.
func sizePartition(ctx context.Context, w *workload.Workload, layout workload.Layout, options *Options, partitionCount int) (*probe, error) {
	p := &probe{options: options, topology: topology{
		partitions: partitionCount, cells: divideUp(options.CellCount, partitionCount),
		dispatchers: divideUp(options.Platform.DispatcherCount, partitionCount), gateways: max(options.Platform.GatewayCount, minGatewayCount),
	}}
	config := sim.Config{Workload: w, Policy: pb.DefaultPolicy, Layout: layout, AdmitAll: true}
	w.Seed = firstPlanningSeed
	for {
		var err error
		if config.Fleet, err = ParseFleet(w, config.Policy, "", p.applyTo(&config, options)); err != nil {
			return nil, err
		}
		if _, p.usage, err = sim.Measure(ctx, config); err != nil {
			return nil, err
		}
		// Nodes beyond the limits of the simulation need no new probe.
		for simulated := p.limitToSimulation(options); p.limitToSimulation(options) == simulated; {
			if !p.addNodes(len(w.Stages)) {
				return p, nil
			}
		}
	}
}

// addNodes reports whether it has changed the topology. It adds cells before dispatchers, since their followers can dispatch.
func (p *probe) addNodes(stageCount int) bool {
	previous := p.topology
	leaders, hosts := p.sumLoads()
	p.cells = max(p.cells, countNodes(leaders.total))
	gateways := p.sumGatewayActivity()
	gatewayCores := coreHeadroom * p.options.Platform.Costs.Gateway.ComputeCores(gateways)
	p.gateways = max(p.gateways, countNodes(max(gatewayCores/maxGatewayCores, gateways.SentBytes/p.options.MachineBytesPerSecond)))
	hostCount := countNodes(hosts.total)
	switch {
	case p.cells > previous.cells:
	case p.dispatchers == 0 && hostCount <= p.options.getZoneLoss().countFollowers()*p.cells && hosts.highest <= p.getFollowerLoadLimit():
	case p.dispatchers < hostCount+spareHostCount:
		p.dispatchers = hostCount + spareHostCount
	// Stages do not spread evenly. With one host for each beside the others, further ones would not help.
	case hosts.highest > 1 && p.dispatchers < min(hostCount+stageCount, maxSimulatedDispatchers):
		p.dispatchers = min(p.dispatchers+max(p.dispatchers/4, 1), hostCount+stageCount)
	}
	return p.topology != previous
}

// getFollowerLoadLimit returns the load up to which a follower dispatches.
func (p *probe) getFollowerLoadLimit() float64 {
	if p.options.Platform.HostInterval > 0 {
		return 1 - followerStealRatio
	}
	return 1
}

// roleLoad is in multiples of what one node can carry.
type roleLoad struct{ total, highest float64 }

// sumLoads returns the loads of the leaders, and of the nodes that dispatch.
func (p *probe) sumLoads() (leaders, hosts roleLoad) {
	add := func(load *roleLoad, cost *sim.Cost, activity sim.Activity) {
		share := max(cost.ComputeLoopUtilization(activity)/maxLoopUtilization, activity.SentBytes/p.options.MachineBytesPerSecond)
		load.total, load.highest = load.total+share, max(load.highest, share)
	}
	costs := &p.options.Platform.Costs
	for _, node := range p.usage.Nodes {
		add(&leaders, &costs.Leader, node.Leader)
		add(&hosts, &costs.Dispatcher, node.Dispatcher)
	}
	return leaders, hosts
}

// sumGatewayActivity covers all partitions.
func (p *probe) sumGatewayActivity() (sum sim.Activity) {
	sum.Add(p.usage.Gateways, float64(p.partitions))
	sum.Processes = float64(p.gateways)
	return sum
}

// countNodes rounds load up. The limits are too rough for an excess of 1% to add a node.
func countNodes(load float64) int { return int(math.Ceil(0.99 * load)) }

func divideUp(count, divisor int) int { return (count + divisor - 1) / divisor }
