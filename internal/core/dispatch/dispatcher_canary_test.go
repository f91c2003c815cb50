package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const firstCanaryLink LinkID = 100

func (d *testDispatcher) addCanary(t *testing.T, canary *pb.Canary, workerCount int) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Version, chain.Stages[0].Canary = 2, canary
	encoded, err := proto.Marshal(chain)
	require.NoError(t, err)
	d.updateChain(d.now, d.getCell(0), encoded)
	for index := range workerCount {
		link := firstCanaryLink + LinkID(index)
		d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Hello: &wire.WorkerHello{Stages: listHosted("a", "new"), Incarnation: uint64(link)}})
		d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Join: &wire.Join{Epoch: 1}})
	}
}

func TestCanaryWorkersAreDividedAmongShardsByTraffic(t *testing.T) {
	for name, test := range map[string]struct {
		workerCount, expectedCount int
		// siblingNeed is relative to this shard's need.
		siblingNeed, siblingWorkers float64
	}{
		"an equal sibling gets the second":     {2, 1, 1, 0},
		"an equal sibling leaves the only one": {1, 1, 1, 0},
		"a busier sibling gets the only one":   {1, 0, 3, 0},
		"a sibling with its part gets no more": {2, 2, 1, 1},
		"a standby gets none":                  {4, 4, 0, 0},
	} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
		d.addCanary(t, &pb.Canary{Version: "new", Share: 0.1}, test.workerCount)
		stage := d.stages[0]
		other := sibling{address: "y", needed: test.siblingNeed * stage.estimateNeed(d.now), canaryWorkers: test.siblingWorkers}
		d.redirectCanaryWorker(d.now, stage, []sibling{other})
		require.Len(t, stage.listCanaryWorkers(), test.expectedCount, name)
	}
}

// startCanary returns a dispatcher whose only worker is an idle canary for the chain's only stream.
func startCanary(t *testing.T) *testDispatcher {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	d.receiveResult(testWorkerLink, wire.ItemStatus_ITEM_STATUS_SUCCEEDED)
	d.CloseLink(d.now, testWorkerLink)
	d.batches = nil
	d.addCanary(t, &pb.Canary{Version: "new", Share: 1, Streams: []string{"team"}}, 1)
	return d
}

func (d *testDispatcher) receiveRequestOfStream(stream uint32) {
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Transfer: &wire.Transfer{
		Items: []*wire.Item{{Term: 1, Sequence: 2, Stream: stream, Route: []uint32{0}}},
	}})
	d.runFor(10 * time.Millisecond)
}

func TestCanaryCountsOnlyTheErrorsOfItsHandler(t *testing.T) {
	for status, expected := range map[wire.ItemStatus]struct{ attemptCount, failedCount uint64 }{
		wire.ItemStatus_ITEM_STATUS_SUCCEEDED: {1, 0},
		wire.ItemStatus_ITEM_STATUS_FORWARDED: {1, 0},
		wire.ItemStatus_ITEM_STATUS_FAILED:    {1, 1},
		wire.ItemStatus_ITEM_STATUS_RETRYABLE: {1, 1},
		wire.ItemStatus_ITEM_STATUS_UNSTARTED: {0, 0},
		wire.ItemStatus_ITEM_STATUS_POSTPONED: {0, 0},
	} {
		d := startCanary(t)
		d.receiveRequestOfStream(0)
		d.receiveResult(firstCanaryLink, status)
		counts := d.stages[0].scheduler.DescribeCanary()
		assert.Equal(t, expected.attemptCount, counts.Attempts, status)
		assert.Equal(t, expected.failedCount, counts.FailedAttempts, status)
	}
}

func TestCanaryRunsNoRequestOfAStreamThatTheHostDoesNotKnow(t *testing.T) {
	d := startCanary(t)
	d.receiveRequestOfStream(1)
	require.Empty(t, d.batches)
}

func TestSurplusCanarySlotsAreNoCapacityOfTheirStage(t *testing.T) {
	for secondVersion, movesCanary := range map[string]bool{"new": false, "other": true} {
		chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_NONE)
		chain.Stages[0].Canary, chain.Stages[1].Canary = &pb.Canary{Version: "new", Share: 0.25}, &pb.Canary{Version: "new", Share: 0.25}
		var hellos []*wire.WorkerHello
		for index := range 12 {
			stages := []*wire.HostedStage{{Name: "a", Version: "new"}, {Name: "b", Version: secondVersion}}
			if index < 3 {
				stages[0].Version, stages[1].Version = "old", "old"
			}
			hellos = append(hellos, &wire.WorkerHello{Stages: stages, Incarnation: uint64(index)})
		}
		d := startIdleDispatcher(t, chain, hellos...)
		stage := d.pools[0].stage
		require.EqualValues(t, 4, stage.describeLoad(d.now).AssignedWorkers, "three stable slots, and one of nine of the canary")

		d.pools[1].slots[3].pool = d.pools[1] // the second stage has the one slot that its own canary is due
		spare := d.findSharedWorker(d.now, stage, &stageDemand{pool: d.pools[1], needed: 2, slots: 2, address: "x"}, false)
		require.Equal(t, movesCanary, spare != nil && spare.IsCanary(), secondVersion)
	}
}
