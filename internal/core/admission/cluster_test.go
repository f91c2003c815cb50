package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

const cellsPerPartition = 4

// testCluster joins gateways to the leaders of several partitions, whose queues stay empty. A message takes 1 ms.
type testCluster struct {
	now         time.Duration
	chain       *pb.Chain
	controllers []*Controller // by cell, and nil for one without a leader
	gates       [][]*Gate     // by gateway and cell
	state       State
	random      *rand.Rand
	// deliveries is due in the next step.
	deliveries                []func()
	messageCount, messageSize int
	// isCut is nil, or selects the links that lose their messages.
	isCut func(gateway, cell int) bool
	// hasHashRanges gives each gateway the keys of the cell with its index, as the Go SDK does.
	hasHashRanges bool
}

func newTestCluster(chain *pb.Chain, cellCount, gatewayCount, workers int) *testCluster {
	c := &testCluster{now: time.Second, chain: chain, random: rand.New(rand.NewPCG(1, 2))}
	c.state = State{Model: trainModel(), PoolCellCount: cellsPerPartition, Load: scheduler.Load{Stages: []scheduler.StageLoad{{Workers: float64(workers)}}}}
	for range cellCount {
		c.controllers = append(c.controllers, NewController(chain, cellCount))
	}
	for gateway := range gatewayCount {
		set := new(GateSet)
		c.gates = append(c.gates, nil)
		for cell := range cellCount {
			c.gates[gateway] = append(c.gates[gateway], set.NewGate(cell))
			c.gates[gateway][cell].Reset(chain)
		}
	}
	c.run(3*time.Second, func() {})
	c.messageCount, c.messageSize = 0, 0
	return c
}

// run calls offerRequests every millisecond.
func (c *testCluster) run(duration time.Duration, offerRequests func()) {
	for end := c.now + duration; c.now < end; c.now += time.Millisecond {
		due := c.deliveries
		c.deliveries = nil
		for _, deliver := range due {
			deliver()
		}
		offerRequests()
		for gateway, gates := range c.gates {
			for cell, gate := range gates {
				if (c.now+time.Duration(gateway+cell)*time.Millisecond)%DemandInterval == 0 && gate.IsDemandDue(c.now) {
					c.sendDemand(gateway, cell)
				}
			}
		}
	}
}

func (c *testCluster) sendDemand(gateway, cell int) {
	gate := c.gates[gateway][cell]
	demand := gate.NextDemand(c.now)
	c.deliveries = append(c.deliveries, func() {
		if c.controllers[cell] == nil || c.isCut != nil && c.isCut(gateway, cell) {
			return
		}
		c.state.Partition = uint32(cell / cellsPerPartition)
		grant := c.controllers[cell].Grant(c.now, gateway, demand, c.state)
		c.messageCount, c.messageSize = c.messageCount+2, c.messageSize+demand.SizeVT()+grant.SizeVT()
		c.deliveries = append(c.deliveries, func() { gate.Install(c.now, grant) })
	})
}

// submit sends a request to a random cell, unless c.hasHashRanges.
func (c *testCluster) submit(gateway, stream int) (wire.AdmissionKind, Refusal) {
	gate := c.gates[gateway][c.random.IntN(len(c.controllers))]
	if c.hasHashRanges {
		gate = c.gates[gateway][gateway]
	}
	return gate.Admit(c.now, Request{Stream: stream, SizeBytes: 1000, Remaining: time.Second})
}

// drawArrivals returns the arrivals of one millisecond of a Poisson process with rate per second.
func (c *testCluster) drawArrivals(rate float64) (count int) {
	for seconds := c.random.ExpFloat64() / rate; seconds < 0.001; seconds += c.random.ExpFloat64() / rate {
		count++
	}
	return count
}

// listGatewayChoices returns ways to divide traffic over 16 gateways.
func listGatewayChoices() map[string]func(*testCluster) int {
	return map[string]func(*testCluster) int{
		"hash ranges": func(c *testCluster) int {
			c.hasHashRanges = true
			return c.random.IntN(16)
		},
		"even":   func(c *testCluster) int { return c.random.IntN(16) },
		"uneven": func(c *testCluster) int { return min(int(c.random.ExpFloat64()*2), 15) },
		"moving": func(c *testCluster) int { return int(c.now/(2*time.Second)) % 16 },
	}
}

// Each of 400 streams has a reservation and a limit. The first few are measured, while the others send a request a second.
func TestLimitsAndReservationsHoldOverSixteenCellsAndGateways(t *testing.T) {
	const seconds = 10
	streams := []struct{ reservedRate, maxRate, offeredRate float64 }{
		{0, 10, 5}, {0, 10, 20}, {0, 10, 2000}, {0, 1000, 900}, {0, 1000, 3000},
		{20, 0, 15}, {20, 0, 60}, {156, 0, 140}, {156, 0, 3000}, {2000, 0, 4000},
	}
	for name, selectGateway := range listGatewayChoices() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chain := newTestChain(make([]float64, 400)...)
			for index, stream := range chain.Streams {
				stream.DeadlineUs, stream.ReservedRate, stream.MaxRate = 150_000, 10, 100
				if index < len(streams) {
					stream.ReservedRate, stream.MaxRate = streams[index].reservedRate, streams[index].maxRate
				}
			}
			c := newTestCluster(chain, 16, 16, 10_000)
			offeredCounts, grantedCounts := make([]float64, len(streams)), make([]float64, len(streams))
			offerRequests := func() {
				for range c.drawArrivals(400) {
					_, refusal := c.submit(selectGateway(c), len(streams)+c.random.IntN(400-len(streams)))
					require.Empty(t, refusal.Code)
				}
				for index, stream := range streams {
					for range c.drawArrivals(stream.offeredRate) {
						kind, refusal := c.submit(selectGateway(c), index)
						offeredCounts[index]++
						if refusal.Code == "" && (stream.maxRate > 0 || kind == wire.AdmissionKind_ADMISSION_KIND_RESERVED) {
							grantedCounts[index]++
						}
					}
				}
			}
			c.run(3*time.Second, offerRequests)
			clear(offeredCounts)
			clear(grantedCounts)
			c.run(seconds*time.Second, offerRequests)
			for index, stream := range streams {
				expected := min(offeredCounts[index], seconds*max(stream.reservedRate, stream.maxRate))
				t.Logf("%+v: %.0f of %.0f", stream, grantedCounts[index], expected)
				require.InEpsilon(t, expected, grantedCounts[index], 0.1, "%+v", stream)
			}
		})
	}
}

func TestBurstGetsOneBucketOfMaxRate(t *testing.T) {
	for name, selectGateway := range listGatewayChoices() {
		chain := newTestChain(0)
		chain.Streams[0].MaxRate = 10
		c, admittedCount := newTestCluster(chain, 16, 16, 100), 0
		c.run(2*time.Second, func() {
			if _, refusal := c.submit(selectGateway(c), 0); refusal.Code == "" {
				admittedCount++
			}
		})
		t.Log(name, admittedCount)
		require.InEpsilon(t, 10+2*10, admittedCount, 0.2, name)
	}
}

func TestCellsOfAPartitionShareOneBacklog(t *testing.T) {
	countAdmitted := func(cellCount int) (count int) {
		c := newTestCluster(newTestChain(0), cellsPerPartition, 1, testWorkers)
		for index := range 20_000 {
			if _, refusal := c.gates[0][index%cellCount].Admit(c.now, Request{SizeBytes: 1000, Remaining: 5 * time.Second}); refusal.Code == "" {
				count++
			}
		}
		return count
	}
	require.InEpsilon(t, 4400, countAdmitted(1), 0.1, "the limit of the example in docs/admission.md")
	require.Equal(t, countAdmitted(1), countAdmitted(cellsPerPartition))
}

func TestLostLeaderAffectsOnlyItsOwnCell(t *testing.T) {
	for lostCell := range 2 * cellsPerPartition {
		t.Run(fmt.Sprint("cell-", lostCell), func(t *testing.T) {
			chain := newTestChain(0, 0)
			chain.Streams[1].MaxRate = 100
			c, limitedCount := newTestCluster(chain, 2*cellsPerPartition, 2, 1000), 0
			var lostAt time.Duration
			offerRequests := func() {
				for cell, gate := range c.gates[c.random.IntN(2)] {
					_, refusal := gate.Admit(c.now, Request{SizeBytes: 1000, Remaining: time.Second})
					if cell != lostCell || lostAt == 0 {
						require.Empty(t, refusal.Code, "cell %d", cell)
					} else if c.now-lostAt > grantLifetime {
						require.Equal(t, pb.CodeUnavailable, refusal.Code)
					}
				}
				if _, refusal := c.submit(c.random.IntN(2), 1); refusal.Code == "" {
					limitedCount++
				}
			}
			c.run(time.Second, offerRequests)
			c.controllers[lostCell], lostAt, limitedCount = nil, c.now, 0
			c.run(2*time.Second, offerRequests)
			require.InEpsilon(t, 200, limitedCount, 0.2, "the next cell continues the bucket of max_rate")
		})
	}
}

func TestLimitsAndReservationsHoldWhileAGatewayIsCutOffFromSomeLeaders(t *testing.T) {
	const rate, seconds = 100, 4
	for _, cutCellCount := range []int{1, cellsPerPartition - 1, cellsPerPartition} {
		chain := newTestChain(0, 0, rate)
		chain.Streams[0].MaxRate, chain.Streams[1].MaxRate, chain.Streams[2].DeadlineUs = rate, rate, 150_000
		c, grantedCounts := newTestCluster(chain, 2*cellsPerPartition, 3, 1000), make([]float64, len(chain.Streams))
		offerRequests := func() {
			for stream := range chain.Streams {
				for range c.drawArrivals(30 * rate) {
					kind, refusal := c.submit(c.random.IntN(3), stream)
					if refusal.Code == "" && (chain.Streams[stream].MaxRate > 0 || kind == wire.AdmissionKind_ADMISSION_KIND_RESERVED) {
						grantedCounts[stream]++
					}
				}
			}
		}
		c.run(2*time.Second, offerRequests)
		for _, isCut := range []bool{true, false} {
			c.isCut = func(gateway, cell int) bool { return isCut && gateway == 0 && cell < cutCellCount }
			c.run(time.Second, offerRequests)
			clear(grantedCounts)
			c.run(seconds*time.Second, offerRequests)
			for stream, count := range grantedCounts {
				assert.InEpsilon(t, rate*seconds, count, 0.1, "stream %d, %d cells, isCut %v", stream, cutCellCount, isCut)
			}
		}
	}
}

func TestIdleGatewaysExchangeFewSmallMessages(t *testing.T) {
	chain := newTestChain(make([]float64, 400)...)
	for index, stream := range chain.Streams {
		stream.DeadlineUs = 150_000 + 5000*int64(index)
	}
	c := newTestCluster(chain, 16, 16, 100)
	c.run(3*time.Second, func() {})
	t.Log(c.messageCount/3, "messages/s,", c.messageSize/3, "bytes/s")
	require.LessOrEqual(t, c.messageCount, 2*16*16*int(3*time.Second/MaxDemandInterval))
	require.Less(t, c.messageSize/c.messageCount, 50)
}

func TestGatewayThatHasMissedAGrantAsksForACompleteOne(t *testing.T) {
	c := newTestCell(newTestChain(0), testWorkers)
	gate := c.gates[0]
	c.workers *= 2
	c.gates = nil
	c.run(DemandInterval, nil)
	c.controller.Grant(c.now, 0, gate.NextDemand(c.now), c.state)
	c.gates = []*Gate{gate}
	c.run(2*DemandInterval, nil)
	require.EqualValues(t, 2*testWorkers, gate.pool.backlogs.grant.Accounts[0].Workers[0])
}
