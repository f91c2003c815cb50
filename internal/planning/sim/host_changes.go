package sim

import (
	"math"
	"time"
)

// This file changes the load of the hosts during a run; see journal/simulator-calibration.md.

const (
	// hostStep is also the time over which a real node measures its steal.
	hostStep = time.Second
	// A machine of the platform waits for a CPU stealPerSquare * baseFactor² times as long as it computes.
	// A follower computes a third as long as a leader.
	stealPerSquare, followerStealPerSquare = 0.12, 0.36
	// A real leader passes the leadership on if its squared steal ratio is at least leaderStealFactor times a follower's, plus leaderStealMargin.
	leaderStealFactor, leaderStealMargin = 3, 0.03
)

// stepHost gives the machine a new baseFactor once per HostInterval on average, if it is called once per hostStep.
func (c *contention) stepHost(platform *Platform) {
	if c.hostRandom.Float64()*float64(platform.HostInterval) < float64(hostStep) {
		c.baseFactor = math.Exp(platform.HostSpread * c.hostRandom.NormFloat64())
	}
	c.stealRatio = computeStealRatio(stealPerSquare, c)
}

// changeHosts moves the leaders by the steal of the past hostStep, and then begins the next one.
func (c *cluster) changeHosts() {
	platform := &c.config.Platform
	for _, owner := range c.cells {
		owner.leaveBusyHost()
	}
	for _, machine := range c.gatewayMachines {
		machine.stepHost(platform)
	}
	for _, n := range c.nodes {
		n.contention.stepHost(platform)
	}
	for _, w := range c.workers {
		previous := platform.computeHandlerSlowdown(w.contention)
		w.contention.stepHost(platform)
		w.scaleHandlers(platform.computeHandlerSlowdown(w.contention) / previous)
	}
}

// leaveBusyHost stands for a planned transfer, which refuses nothing: the leader keeps its term, and exchanges hosts with its successor.
func (c *cell) leaveBusyHost() {
	successor := c.selectCandidate()
	if c.leader == nil || successor == nil {
		return
	}
	current, best := c.leader.node.contention, successor.contention
	ratio, followerRatio := current.stealRatio, computeStealRatio(followerStealPerSquare, best)
	if ratio*ratio >= leaderStealFactor*followerRatio*followerRatio+leaderStealMargin {
		current.baseFactor, best.baseFactor = best.baseFactor, current.baseFactor
	}
}

func computeStealRatio(perSquare float64, machine *contention) float64 {
	return 1 - 1/(1+perSquare*machine.baseFactor*machine.baseFactor)
}
