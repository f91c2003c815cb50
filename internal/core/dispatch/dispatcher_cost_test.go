package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestWorkerOfSeveralStagesIsPingedOncePerInterval(t *testing.T) {
	const intervalCount = 4
	d := startSpanDispatcher(t, newSpanChain(), newMachineHello())
	for index, stage := range d.stages {
		stage.pool.pingAt = time.Duration(index+1) * workerPingInterval / 4
	}
	var pingCount int
	for ; d.now < intervalCount*workerPingInterval; d.now += time.Millisecond {
		d.inventoryAt = d.now
		for _, send := range d.TakeOutput(d.now).WorkerSends {
			if send.Message.IsPing {
				pingCount++
				d.HandleWorkerMessage(d.now, send.Link, &wire.FromWorker{IsPingAnswer: true})
			}
		}
	}
	require.Equal(t, intervalCount, pingCount)
}

func TestVisitIsReusedOnlyIfItHasBeenInOneBatch(t *testing.T) {
	for name, test := range map[string]struct {
		statuses           []wire.ItemStatus
		expectedSpareCount int
	}{
		"a success":               {[]wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_SUCCEEDED}, 1},
		"a success after a retry": {[]wire.ItemStatus{wire.ItemStatus_ITEM_STATUS_UNSTARTED, wire.ItemStatus_ITEM_STATUS_SUCCEEDED}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
			for _, status := range test.statuses {
				d.runFor(10 * time.Millisecond)
				result := wire.NewBatchResult(1)
				result.Epoch, result.Id, result.Statuses[0] = 1, d.batches[len(d.batches)-1].Id, status
				d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
			}
			stage := d.stages[0]
			require.Zero(t, stage.items.Len())
			require.Len(t, stage.spareVisits, test.expectedSpareCount)
			require.Equal(t, &item{}, stage.allocateVisit())
		})
	}
}

func TestReportsLingerLongerOnlyOnASlowNetwork(t *testing.T) {
	const ms = time.Millisecond
	for roundTrip, expected := range map[time.Duration]time.Duration{ms / 10: ms / 4, ms: 4 * ms} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
		for range minRoundTripSamples {
			d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{MinRoundTripUs: roundTrip.Microseconds()}})
		}
		reports := &d.cells[0].reports
		reports.addLingering(d.now, &wire.Item{}, 32*ms)
		reports.addLingering(d.now, &wire.Item{}, 32*ms)
		reports.window.MarkSent(d.now)
		reports.addLingering(d.now, &wire.Item{}, 32*ms)
		require.Equal(t, d.now+expected, reports.window.GetDueTime(0), "round trip %v", roundTrip)
	}
}
