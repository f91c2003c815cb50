package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

// startWithBrokenMachine returns an at_most_once stage that has only slots of a machine on which failureCount batches have failed.
func startWithBrokenMachine(failureCount int) (p *machinePool, broken, other *Machine) {
	p = newMachinePool()
	p.chain.Stages[0].Effect = pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
	p.UpdateChain(p.chain)
	broken, _ = p.addMachine(16)
	other = p.linkSecondMachine(broken)
	for range failureCount {
		request := p.enqueueRequest()
		p.CompleteBatch(p.now, p.waitForBatch(time.Second), 0, 0)
		p.MarkInDoubt(p.now, request)
	}
	return p, broken, other
}

func TestAtMostOnceRequestsLeaveAMachineWhoseSlotsKeepFailing(t *testing.T) {
	p, _, other := startWithBrokenMachine(toleratedFailures + 1)
	p.enqueueRequest()
	require.Nil(t, p.waitForBatch(brokenMachineYieldTime/2))
	require.True(t, p.IsStalled(p.now, p.now+time.Second))
	p.AddWorker(p.now, WorkerOptions{Machine: other})
	for range 20 {
		batch := p.waitForBatch(time.Second)
		require.Same(t, other, batch.Worker.Machine)
		p.CompleteBatch(p.now, batch, ms, 0)
		p.now += time.Second
		p.enqueueRequest()
	}
}

func TestBrokenMachineServesAQueueThatNoOtherTakesAndRecovers(t *testing.T) {
	p, broken, _ := startWithBrokenMachine(toleratedFailures + 1)
	p.enqueueRequest()
	p.CompleteBatch(p.now, p.waitForBatch(2*brokenMachineYieldTime), ms, 0)
	require.False(t, broken.isBrokenAt(0))
	p.enqueueRequest()
	require.NotNil(t, p.waitForBatch(ms))
}

func TestRequestsDoNotWaitForAMachineThatCannotServeThem(t *testing.T) {
	for _, isCanary := range []bool{true, false} {
		p, broken, other := startWithBrokenMachine(toleratedFailures + 1)
		if other.StoreAccess.HasOutage = !isCanary; isCanary {
			p.chain.Stages[0].Canary = &pb.Canary{Version: canaryVersion}
			p.UpdateChain(p.chain)
			p.SetLinkedWorkers(p.now, []WorkerOptions{{Machine: broken}, {Machine: other, Version: canaryVersion}})
		}
		p.enqueueRequest()
		require.NotNil(t, p.waitForBatch(ms))
	}
}

func TestFewFailuresDoNotDelayAMachine(t *testing.T) {
	p, _, _ := startWithBrokenMachine(toleratedFailures)
	p.enqueueRequest()
	require.NotNil(t, p.waitForBatch(ms))
}
