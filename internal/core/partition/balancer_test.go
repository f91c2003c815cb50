package partition

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

// testPartition has workers of one stage, with testCluster.workerSize slots each.
type testPartition struct {
	balancer                        Balancer
	cellCount, workerCount, desired int
	failingCount, waitingCount      int
	arrivalWorkers                  float32
	isDown, isSharing               bool
}

// testCluster carries out each move before the next round.
type testCluster struct {
	now                   time.Duration
	relay                 Relay
	partitions            []*testPartition
	workerSize, moveCount int
}

// newTestCluster takes the cells, the workers and the desired replicas of each partition.
func newTestCluster(workerSize int, partitions ...[3]int) *testCluster {
	c := &testCluster{workerSize: workerSize}
	for _, values := range partitions {
		c.partitions = append(c.partitions, &testPartition{cellCount: values[0], workerCount: values[1], desired: values[2]})
	}
	return c
}

// runFor returns the workers of each partition.
func (c *testCluster) runFor(duration time.Duration) (workerCounts []int) {
	for end := c.now + duration; c.now < end; c.now += Interval {
		changes := make([]int, len(c.partitions))
		for index, p := range c.partitions {
			if !p.isDown {
				c.runRound(index, changes)
			}
		}
		for index, p := range c.partitions {
			p.workerCount += changes[index]
		}
	}
	for _, p := range c.partitions {
		workerCounts = append(workerCounts, p.workerCount)
	}
	return workerCounts
}

func (c *testCluster) runRound(index int, changes []int) {
	p := c.partitions[index]
	load := &wire.PartitionLoad{
		Seeds: &wire.PartitionSeeds{Partition: uint32(index)}, CellCount: uint32(p.cellCount), DesiredReplicas: []uint32{uint32(p.desired)},
		Groups: []*wire.WorkerGroup{{Kind: Kind{Units: 1}.Encode(), WorkerCount: uint32(p.workerCount), SlotCount: uint32(p.workerCount * c.workerSize)}},
	}
	load.Groups[0].FailingWorkerCount = uint32(p.failingCount)
	load.ArrivalWorkers, load.WaitingCounts = []float32{p.arrivalWorkers}, []uint64{uint64(p.waitingCount)}
	for _, order := range p.balancer.Update(c.now, load) {
		p.isSharing = len(order.Assignment.Partitions) > 1
		for _, move := range order.Moves {
			count := int(move.SlotCount) / c.workerSize
			changes[index] -= count
			changes[move.Destination.Partition] += count
			c.moveCount += count
		}
	}
	if p.balancer.ObserveLoads(c.now, c.relay.Exchange(c.now, load)) {
		c.runRound(index, changes)
	}
}

func TestWorkersSettleByKeysAndNeed(t *testing.T) {
	for name, test := range map[string]struct {
		partitions [][3]int
		expected   []int
	}{
		"unequal shares of keys":                {[][3]int{{3, 40, 10}, {1, 0, 5}}, []int{30, 10}},
		"a backlog borrows half of the surplus": {[][3]int{{1, 20, 8}, {1, 20, 900}}, []int{14, 26}},
		"a backlog takes no worker in use":      {[][3]int{{1, 20, 20}, {1, 20, 900}}, []int{20, 20}},
		"an overload is divided by keys":        {[][3]int{{1, 30, 40}, {1, 10, 900}}, []int{20, 20}},
		"a new partition gets only the surplus": {[][3]int{{1, 40, 30}, {0, 0, 1}}, []int{30, 10}},
		"a new partition gets one in any case":  {[][3]int{{1, 40, 90}, {0, 0, 1}}, []int{39, 1}},
		"an odd worker stays":                   {[][3]int{{1, 3, 1}, {1, 2, 1}}, []int{3, 2}},
	} {
		require.Equal(t, test.expected, newTestCluster(1, test.partitions...).runFor(needWindow+10*time.Second), name)
	}
}

func TestPartitionWithoutWorkersGetsOneAtOnceAndItsShareLater(t *testing.T) {
	c := newTestCluster(1, [3]int{1, 20, 15}, [3]int{1, 20, 15})
	c.runFor(10 * time.Second)
	c.partitions[1].workerCount = 0
	require.Equal(t, []int{19, 1}, c.runFor(3*Interval))
	require.Equal(t, []int{19, 1}, c.runFor(time.Second), "its workers may only be reconnecting")
	require.Equal(t, []int{10, 10}, c.runFor(settleTime))
}

func TestWorkersFollowMovedKeysAtOnce(t *testing.T) {
	c := newTestCluster(1, [3]int{1, 40, 40}, [3]int{0, 0, 1})
	c.runFor(2 * needWindow)
	c.partitions[1].cellCount = 1
	require.Equal(t, []int{20, 20}, c.runFor(2*Interval))
	require.Equal(t, []int{20, 20}, c.runFor(needWindow/2), "the desired replicas are still those from before")
}

func TestPartitionThatIsDownGetsNoWorkerButKeepsItsDesiredReplicas(t *testing.T) {
	c := newTestCluster(1, [3]int{1, 10, 7}, [3]int{1, 10, 7}, [3]int{1, 10, 9})
	c.runFor(time.Second)
	c.partitions[2].isDown = true
	c.runFor(loadLifetime)
	c.partitions[0].workerCount, c.partitions[2].workerCount = 20, 0
	require.Equal(t, []int{15, 15, 0}, c.runFor(10*time.Second))
	slotCount, desiredCount := c.partitions[0].balancer.SumOthers(c.now, 0, 0)
	require.Equal(t, [2]uint32{15, 16}, [2]uint32{slotCount, desiredCount})
}

func TestScarceWorkersAreSharedUntilEachPartitionCanHaveOne(t *testing.T) {
	c := newTestCluster(8, [3]int{1, 2, 1}, [3]int{1, 0, 1}, [3]int{1, 0, 1})
	require.Equal(t, []int{2, 0, 0}, c.runFor(time.Second))
	require.True(t, c.partitions[0].isSharing)
	c.partitions[0].workerCount++
	require.Equal(t, []int{1, 1, 1}, c.runFor(time.Second))
	require.False(t, c.partitions[0].isSharing)
}

func TestMachineIsNotSharedIfOtherWorkersRunItsStages(t *testing.T) {
	machine := &wire.WorkerGroup{Kind: Kind{Units: 3}.Encode(), WorkerCount: 1, SlotCount: 8}
	newGroup := func(kind Kind) *wire.WorkerGroup {
		return &wire.WorkerGroup{Kind: kind.Encode(), WorkerCount: 2, SlotCount: 2}
	}
	needsSharing := func(groups ...*wire.WorkerGroup) bool {
		loads := loadTable{{PartitionLoad: &wire.PartitionLoad{Groups: append(groups, machine)}}, {PartitionLoad: &wire.PartitionLoad{}}}
		return loads.needsSharing(DecodeKind(machine.Kind))
	}
	require.False(t, needsSharing(newGroup(Kind{Units: 1}), newGroup(Kind{Units: 2})))
	require.True(t, needsSharing(newGroup(Kind{Units: 1})))
	require.True(t, needsSharing(newGroup(Kind{Units: 1}), newGroup(Kind{Units: 2, CanaryUnits: 2})))
}

func TestCanaryIsSharedOnlyForStagesWithoutAStableWorker(t *testing.T) {
	stable, canary, machine := Kind{Units: 1}, Kind{Units: 1, CanaryUnits: 1}, Kind{Units: 3, CanaryUnits: 1}
	needsSharing := func(kind Kind, workerCounts map[Kind]uint32) bool {
		load := &wire.PartitionLoad{}
		for other, count := range workerCounts {
			load.Groups = append(load.Groups, &wire.WorkerGroup{Kind: other.Encode(), WorkerCount: count, SlotCount: count})
		}
		return loadTable{{PartitionLoad: load}, {PartitionLoad: &wire.PartitionLoad{}}}.needsSharing(kind)
	}
	require.True(t, needsSharing(machine, map[Kind]uint32{machine: 1, stable: 2}), "no other worker runs its second stage")
	require.False(t, needsSharing(machine, map[Kind]uint32{machine: 1, {Units: 3}: 2}))
	require.True(t, needsSharing(stable, map[Kind]uint32{stable: 1, canary: 2}), "the canary's retries need it")
	require.False(t, needsSharing(canary, map[Kind]uint32{stable: 1, canary: 1}))
	require.True(t, needsSharing(canary, map[Kind]uint32{canary: 1}))
}

func TestPartitionWithOnlyFailingWorkersGetsGuests(t *testing.T) {
	c := newTestCluster(4, [3]int{1, 2, 1}, [3]int{1, 2, 1})
	for _, failingCount := range []int{1, 2, 0} {
		c.partitions[1].failingCount = failingCount
		require.Equal(t, []int{2, 2}, c.runFor(time.Second))
		require.Equal(t, failingCount == 2, c.partitions[0].isSharing)
		require.False(t, c.partitions[1].isSharing)
	}
}

func TestRandomClustersComeToRest(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		partitions := make([][3]int, 2+random.IntN(5))
		for index := range partitions {
			partitions[index] = [3]int{1 + random.IntN(4), random.IntN(60), 1 + random.IntN(200)}
		}
		partitions[0][1] += len(partitions)
		c := newTestCluster(1+random.IntN(8), partitions...)
		require.NotContains(t, c.runFor(needWindow+15*time.Second), 0, "seed %d", seed)
		c.moveCount = 0
		c.runFor(15 * time.Second)
		require.Zero(t, c.moveCount, "seed %d", seed)
	}
}

func TestBackgroundBacklogBorrowsFromANewPartitionAtOnce(t *testing.T) {
	for arrivalWorkers, expected := range map[float32][]int{0: {29, 11}, 24: {24, 16}, 40: {20, 20}} {
		c := newTestCluster(1, [3]int{1, 40, int(arrivalWorkers) + 1}, [3]int{0, 0, 2})
		c.partitions[0].waitingCount, c.partitions[0].arrivalWorkers = 1000, arrivalWorkers
		c.runFor(2 * needWindow)
		c.partitions[1].cellCount = 1
		require.Equal(t, expected, c.runFor(2*settleTime), "arrivals occupy %v workers", arrivalWorkers)
	}
}

func TestBackgroundBacklogBorrowsAfterOtherWork(t *testing.T) {
	c := newTestCluster(1, [3]int{1, 20, 4}, [3]int{1, 20, 4}, [3]int{1, 20, 4})
	c.partitions[0].waitingCount = 1000
	require.Equal(t, []int{36, 12, 12}, c.runFor(2*needWindow))
	c.partitions[1].desired = 900
	require.Equal(t, []int{12, 36, 12}, c.runFor(2*settleTime))
	c.partitions[0].waitingCount, c.partitions[1].desired = 0, 4
	require.Equal(t, []int{20, 20, 20}, c.runFor(2*settleTime))
}
