package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// machinePool is a stage whose test plays the workers.
type machinePool struct {
	*Stage
	now time.Duration
}

func newMachinePool() *machinePool {
	return &machinePool{Stage: NewStage(newTestChain("fifo", []testStage{newTestStage(0)}), 0, nil)}
}

func (p *machinePool) addMachine(slotCount int) (machine *Machine, slots []*Worker) {
	machine = &Machine{SlotCount: slotCount}
	p.ReplaceExitedWorker(WorkerOptions{})
	for range slotCount {
		slots = append(slots, p.AddWorker(p.now, WorkerOptions{Machine: machine}))
	}
	return machine, slots
}

func (p *machinePool) crash(machine *Machine, slots []*Worker) {
	machine.IsLost = true
	for _, slot := range slots {
		p.RemoveWorker(p.now, slot)
	}
}

func (p *machinePool) enqueueRequest() *Request {
	request := &Request{Deadline: p.now + time.Second, History: History{TotalTime: time.Second}}
	p.Enqueue(p.now, request)
	return request
}

// waitForBatch returns nil if there is none within timeout.
func (p *machinePool) waitForBatch(timeout time.Duration) *Batch {
	for end := p.now + timeout; p.now < end; p.now += ms {
		if batches := p.Schedule(p.now).Batches; len(batches) > 0 {
			return batches[0]
		}
	}
	return nil
}

func TestHedgeWaitsForAnotherMachineUnlessItsWorkerAnswers(t *testing.T) {
	for _, isResponsive := range []bool{false, true} {
		p := newMachinePool()
		paused, _ := p.addMachine(4)
		p.enqueueRequest()
		overdue := p.waitForBatch(time.Second)
		other, slots := p.addMachine(1)
		slots[0].moveTo(p.now, nil) // as if it were busy
		require.Nil(t, p.waitForBatch(testTimeout*3/4))
		require.Equal(t, escalationHedged, overdue.escalation)
		expected := other
		if isResponsive {
			expected = paused
			overdue.Worker.MarkResponsive()
		} else {
			p.updateWorker(p.now, slots[0])
		}
		require.Same(t, expected, p.waitForBatch(ms).Worker.Machine)
	}
}

func TestRetryPrefersAnotherMachine(t *testing.T) {
	p := newMachinePool()
	p.addMachine(4)
	request := p.enqueueRequest()
	failed := p.waitForBatch(time.Second)
	other, _ := p.addMachine(1)
	p.CompleteBatch(p.now, failed, 0, 0)
	p.MarkInDoubt(p.now, request)
	require.Same(t, other, p.waitForBatch(time.Second).Worker.Machine)
}

func TestCrashUsesAnAttemptOnlyInAnExclusiveBatch(t *testing.T) {
	p := newMachinePool()
	request := p.enqueueRequest()
	for crashCount, expectedAttempts := range []int{0, 0, 1, 2, 3} {
		machine, slots := p.addMachine(8)
		batch := p.waitForBatch(time.Minute)
		require.Equal(t, crashCount >= 2, batch.IsExclusive())
		batch.MarkStarted()
		p.crash(machine, slots)
		require.Equal(t, expectedAttempts, request.FailedAttempts)
		if crashCount > 0 {
			require.Zero(t, p.pools[0].countWorkerFaults(), "the idle slots are no faults of their own")
		}
	}
	require.Len(t, p.Schedule(p.now).Failures, 1)
	require.Equal(t, 8, p.pools[0].countLosses(p.pools[0].getAccount(0)))
	p.addMachine(8)
	require.Empty(t, p.pools[0].losses)
	require.Equal(t, 8, p.pools[0].getAccount(0).countSlotsAtRisk())
}

func TestOneDocumentHasAtMostThreeMachinesDownAtATime(t *testing.T) {
	p := newMachinePool()
	slotsByMachine := map[*Machine][]*Worker{}
	addMachine := func() {
		machine, slots := p.addMachine(8)
		slotsByMachine[machine] = slots
	}
	for range 12 {
		addMachine()
	}
	poisoned := p.enqueueRequest()
	countCrashes := func(timeout time.Duration) (count int) {
		for batch := p.waitForBatch(timeout); batch != nil; batch = p.waitForBatch(timeout) {
			batch.MarkStarted()
			p.crash(batch.Worker.Machine, slotsByMachine[batch.Worker.Machine])
			count++
		}
		return count
	}
	require.Equal(t, 3, countCrashes(10*time.Second))

	other := p.enqueueRequest()
	batch := p.waitForBatch(time.Second)
	require.Same(t, other, batch.Items[0].Request, "its stream continues")
	p.CompleteBatch(p.now, batch, ms, 0)

	addMachine()
	require.Equal(t, 1, countCrashes(10*time.Second), "a restart allows one more attempt")
	require.Equal(t, 1, countCrashes(maxRestartTime), "the last one needs no restart")
	require.Equal(t, 3, poisoned.FailedAttempts)
}

func TestMachineThatNeverReturnsDelaysItsStreamLikeOneExit(t *testing.T) {
	p := newMachinePool()
	p.Enqueue(p.now, &Request{Deadline: time.Second, LostAttempts: maxSharedLosses + 2, FailedAttempts: 2})
	machine, slots := p.addMachine(16)
	last := p.waitForBatch(time.Second)
	p.addMachine(2)
	last.MarkStarted()
	p.crash(machine, slots)
	require.True(t, p.pools[0].getAccount(0).isConfirmed)
	p.enqueueRequest()
	require.NotNil(t, p.waitForBatch(2*usualRestartTime))
}

func TestRequestWithManyUncountedLossesRunsExclusivelyAtANewShard(t *testing.T) {
	p := newMachinePool()
	p.addMachine(2)
	p.Enqueue(p.now, &Request{Deadline: time.Second, LostAttempts: maxSharedLosses})
	require.True(t, p.waitForBatch(time.Second).IsExclusive())
}

// loseServices reports each batch as in doubt until all requests have failed, and returns the number of exclusive batches.
func (p *machinePool) loseServices(t *testing.T, requestCount int, isOnlyLoss func(runningCount int) bool) (exclusiveCount int) {
	for range requestCount {
		p.enqueueRequest()
	}
	for failedCount := 0; failedCount < requestCount; p.now += 10 * ms {
		require.Less(t, p.now, time.Minute)
		decisions := p.Schedule(p.now)
		failedCount += len(decisions.Failures)
		for _, batch := range decisions.Batches {
			if batch.IsExclusive() {
				exclusiveCount++
			}
			batch.MarkServiceLost(isOnlyLoss(len(decisions.Batches)))
			p.CompleteBatch(p.now, batch, 0, 0)
			for _, item := range batch.Items {
				p.MarkInDoubt(p.now, item.Request)
			}
		}
	}
	return exclusiveCount
}

func TestDocumentsThatCloseOnlyTheirConnectionsFailWithoutAnExclusiveBatch(t *testing.T) {
	for _, requestCount := range []int{1, 2, 5} {
		p := newMachinePool()
		p.addMachine(32)
		require.Zero(t, p.loseServices(t, requestCount, func(runningCount int) bool { return runningCount == 1 }), "%d documents", requestCount)
	}
}

func TestServiceLossInSeveralSlotsUsesAnAttemptOnlyInAnExclusiveBatch(t *testing.T) {
	p := newMachinePool()
	p.addMachine(32)
	require.Equal(t, p.maxAttempts, p.loseServices(t, 1, func(int) bool { return false }))
}

// Each hedge of a slow document adds a loss that uses no attempt.
func TestLossesOfOnlyOneConnectionMakeNoLaterBatchExclusive(t *testing.T) {
	p := newMachinePool()
	p.addMachine(32)
	request := &Request{Deadline: time.Second, LostAttempts: maxSharedLosses - 1}
	p.Enqueue(p.now, request)
	batch := p.waitForBatch(time.Second)
	batch.MarkServiceLost(true)
	p.CompleteBatch(p.now, batch, 0, 0)
	request.LostAttempts++
	p.MarkInDoubt(p.now, request)
	require.False(t, p.waitForBatch(time.Minute).IsExclusive())
}
