package sim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/vireo/internal/planning/workload"
)

// The slow periods are fitted to traces of shared VMs; see journal/simulator.md.
const (
	// A period's length is log-uniform from minSlowPeriod to ten times that.
	minSlowPeriod = 50 * time.Millisecond
	// Its slowdown, less 1, has a generalized Pareto distribution: the slowdown is 2.3 at p50 and 14 at p99.
	slowdownScale, slowdownShape = 1.8, 0.18
	workersPerMachine            = 5
)

// machine is what the processes of one node share: it can be stopped or slow.
type machine struct {
	stoppedUntil time.Duration
	// Until throttledUntil, it is stopped for throttleFactor of each workload.ThrottlePeriod.
	throttledUntil time.Duration
	throttleFactor float64
	contention     *contention
}

// findRunTime returns the first instant from at on at which the machine runs.
func (m *machine) findRunTime(at time.Duration) time.Duration {
	if at = max(at, m.stoppedUntil); at < m.throttledUntil {
		at = max(at, at-at%workload.ThrottlePeriod+time.Duration(m.throttleFactor*float64(workload.ThrottlePeriod)))
	}
	return at
}

// contention is how the other tenants of a host lengthen one machine's half of each delay.
type contention struct {
	// baseFactor is constant, and stealRatio is 0, without Platform.HostInterval.
	baseFactor, stealRatio float64
	// slowdown is a further factor from slowFrom to slowUntil, the current or the next slow period.
	slowdown            float64
	slowFrom, slowUntil time.Duration
	meanGap             float64
	// zone is empty without Platform.ZoneCount. delayFault is nil unless the machine is the target of one.
	zone       string
	delayFault *delayFault
	// The generators belong to this machine, so that its periods and factors do not depend on the traffic.
	random, hostRandom *rand.Rand
}

type machineRole uint64

const (
	roleLog machineRole = iota + 1
	roleDispatcher
	roleGateway
	roleWorker
)

// newContention returns that of a role's machine with the given index. It depends on the
// seed alone, so two deployments meet the same hosts as far as both have them.
func (c *Config) newContention(role machineRole, index int) *contention {
	key, platform := uint64(role)<<32|uint64(index), &c.Platform
	random := rand.New(rand.NewPCG(c.Workload.Seed, key*goldenRatio))
	added := &contention{baseFactor: math.Exp(platform.HostSpread * random.NormFloat64()), random: random}
	added.hostRandom = rand.New(rand.NewPCG(c.Workload.Seed, ^key*goldenRatio))
	added.slowFrom, added.slowUntil = workload.Never, workload.Never
	added.zone = workload.GetZoneName(index, platform.ZoneCount)
	if share := platform.SlowShare; share > 0 {
		meanPeriod := float64(minSlowPeriod) * 9 / math.Ln10
		added.slowUntil, added.meanGap = -startupTime, meanPeriod*(1-share)/share
	}
	return added
}

// addContendedWorker adds a worker whose handlers lose time to its host's other tenants.
func (c *cluster) addContendedWorker(placement workload.Placement) *worker {
	c.addWorker(placement)
	added := c.workers[len(c.workers)-1]
	added.scaleHandlers(c.config.Platform.computeHandlerSlowdown(added.contention))
	return added
}

// computeHandlerSlowdown returns 1 + WorkerSteal on average. The excess is proportional to the machine's baseFactor.
func (p *Platform) computeHandlerSlowdown(machine *contention) float64 {
	return 1 + p.WorkerSteal*machine.baseFactor/math.Exp(p.HostSpread*p.HostSpread/2)
}

// ComputeContention measures, without simulating, how slow the seed makes the machines that a request cannot
// avoid: the leaders and the gateways. It is the sum of the mean squares of their factors on delays.
func (c *Config) ComputeContention(cellCount int) (sum float64) {
	for index := range c.Platform.GatewayCount {
		sum += c.computeMeanSquare(c.newContention(roleGateway, index))
	}
	for index := range cellCount {
		sum += c.computeMeanSquare(c.listMemberContentions(index)...)
	}
	return sum
}

// computeMeanSquare returns that of the least busy of candidates, in the measured interval.
func (c *Config) computeMeanSquare(candidates ...*contention) float64 {
	start, end := c.Workload.Warmup(), c.Workload.End()
	computeShare := func(from, until time.Duration) float64 {
		return float64(max(min(until, end)-max(from, start), 0)) / float64(end-start)
	}
	m, slowSquare := slices.MinFunc(candidates, compareBaseFactors), 1.0
	for m.slowUntil < end {
		m.drawNextPeriod()
		slowSquare += (m.slowdown*m.slowdown - 1) * computeShare(m.slowFrom, m.slowUntil)
	}
	if c.Platform.HostInterval == 0 {
		return m.baseFactor * m.baseFactor * slowSquare
	}
	var baseSquare float64
	for at := -startupTime; at < end; at += hostStep {
		for _, candidate := range candidates {
			candidate.stepHost(&c.Platform)
		}
		factor := slices.MinFunc(candidates, compareBaseFactors).baseFactor
		baseSquare += factor * factor * computeShare(at, at+hostStep)
	}
	return baseSquare * slowSquare
}

func (c *Config) listMemberContentions(cellIndex int) (members []*contention) {
	for member := range membersPerCell {
		members = append(members, c.newContention(roleLog, cellIndex*membersPerCell+member))
	}
	return members
}

func compareBaseFactors(a, b *contention) int { return cmp.Compare(a.baseFactor, b.baseFactor) }

func (c *contention) drawNextPeriod() {
	const maxGap = 1000 * time.Hour
	c.slowFrom = c.slowUntil + time.Duration(min(c.meanGap*c.random.ExpFloat64(), float64(maxGap)))
	c.slowUntil = c.slowFrom + time.Duration(float64(minSlowPeriod)*math.Pow(10, c.random.Float64()))
	c.slowdown = 1 + slowdownScale*math.Expm1(slowdownShape*c.random.ExpFloat64())/slowdownShape
}

// scaleDelay returns what a delay that starts now takes on this machine. A slow period holds
// nothing beyond its end, so one with a large slowdown is a pause.
func (c *contention) scaleDelay(now, nominal time.Duration) time.Duration {
	for now >= c.slowUntil {
		c.drawNextPeriod()
	}
	scaled := float64(nominal) * c.baseFactor
	if now >= c.slowFrom {
		scaled = min(scaled*c.slowdown, scaled+float64(c.slowUntil-now))
	}
	return time.Duration(scaled)
}
