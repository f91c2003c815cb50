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
	// baseFactor is constant, because a host's load changes more slowly than a run lasts.
	baseFactor float64
	// slowdown is a further factor from slowFrom to slowUntil, the current or the next slow period.
	slowdown            float64
	slowFrom, slowUntil time.Duration
	meanGap             float64
	// zone is empty without Platform.ZoneCount. delayFault is nil unless the machine is the target of one.
	zone       string
	delayFault *delayFault
	// random belongs to this machine, so that its periods do not depend on the traffic.
	random *rand.Rand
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
	added.slowFrom, added.slowUntil = workload.Never, workload.Never
	added.zone = workload.GetZoneName(index, platform.ZoneCount)
	if share := platform.SlowShare; share > 0 {
		meanPeriod := float64(minSlowPeriod) * 9 / math.Ln10
		added.slowUntil, added.meanGap = -startupTime, meanPeriod*(1-share)/share
	}
	return added
}

// addContendedWorker adds a worker whose handlers lose time to its host's other tenants. That
// loss is WorkerSteal on average, and proportional to the square of the machine's factor on delays.
func (c *cluster) addContendedWorker(placement workload.Placement) *worker {
	c.addWorker(placement)
	added, platform := c.workers[len(c.workers)-1], &c.config.Platform
	factor, meanSquare := added.contention.baseFactor, math.Exp(2*platform.HostSpread*platform.HostSpread)
	for _, runner := range added.slots {
		for _, replica := range runner.replicas {
			replica.Slowdown *= 1 + platform.WorkerSteal*factor*factor/meanSquare
		}
	}
	return added
}

// ComputeContention measures, without simulating, how slow the seed makes the machines that a request cannot
// avoid: the leaders and the gateways. It is the sum of the mean squares of their factors on delays.
func (c *Config) ComputeContention(cellCount int) (sum float64) {
	var machines []*contention
	for index := range c.Platform.GatewayCount {
		machines = append(machines, c.newContention(roleGateway, index))
	}
	for index := range cellCount {
		machines = append(machines, slices.MinFunc(c.listMemberContentions(index), compareBaseFactors))
	}
	start, end := c.Workload.Warmup(), c.Workload.End()
	for _, m := range machines {
		meanSquare := 1.0
		for m.slowUntil < end {
			m.drawNextPeriod()
			overlap := max(min(m.slowUntil, end)-max(m.slowFrom, start), 0)
			meanSquare += (m.slowdown*m.slowdown - 1) * float64(overlap) / float64(end-start)
		}
		sum += m.baseFactor * m.baseFactor * meanSquare
	}
	return sum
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
