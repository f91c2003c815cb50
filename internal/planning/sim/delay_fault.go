package sim

import (
	"time"

	"example.com/vireo/internal/planning/workload"
)

// A real leader whose round trip to a quorum exceeds a follower's by minTransferGain passes the leadership on after
// slowLeaderTime and three trips. Commits then pause for transferTime and a trip to the successor. See docs/replication.md.
const (
	minTransferGain = 12 * time.Millisecond
	slowLeaderTime  = 650 * time.Millisecond
	transferTime    = 10 * time.Millisecond
)

// delayFault lengthens each trip between one of the machines that refer to it and any other.
type delayFault struct{ delay time.Duration }

func (f *delayFault) getDelay() time.Duration {
	if f == nil {
		return 0
	}
	return f.delay
}

func computeInjectedDelay(a, b *contention) time.Duration {
	if a.delayFault == b.delayFault {
		return 0
	}
	return a.delayFault.getDelay() + b.delayFault.getDelay()
}

func (c *cluster) injectDelay(targets faultTargets, fault workload.Fault, end time.Duration) {
	injected := &delayFault{fault.GetDelay()}
	apply := func(machine *contention) {
		machine.delayFault = injected
		c.schedule(end, func() {
			if machine.delayFault == injected {
				machine.delayFault = nil
			}
		})
	}
	for _, w := range targets.workers {
		apply(w.contention)
	}
	for _, n := range targets.nodes {
		apply(n.contention)
	}
	for _, id := range targets.gatewayIDs {
		apply(c.gatewayMachines[id])
	}
	for _, cell := range c.cells {
		c.schedule(c.now+slowLeaderTime+3*injected.delay, cell.replaceSlowLeader)
	}
}

// computeQuorumDelay returns what faults add to a trip from member to the nearest other one.
func (c *cell) computeQuorumDelay(member *node) time.Duration {
	nearest := workload.Never
	for _, other := range c.members {
		if other != member {
			nearest = min(nearest, computeInjectedDelay(member.contention, other.contention))
		}
	}
	return nearest
}

func (c *cell) replaceSlowLeader() {
	if successor := c.selectCandidate(); c.leader != nil && successor != nil {
		if gain := c.computeQuorumDelay(c.leader.node) - c.computeQuorumDelay(successor); 2*gain >= minTransferGain {
			c.loseLeader(transferTime + gain)
		}
	}
}
