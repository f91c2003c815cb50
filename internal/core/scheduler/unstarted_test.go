package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// linkSecondMachine returns a machine whose slots serve other stages.
func (p *machinePool) linkSecondMachine(first *Machine) *Machine {
	second := &Machine{SlotCount: 2}
	p.SetLinkedWorkers(p.now, []WorkerOptions{{Machine: first}, {Machine: second}})
	return second
}

func TestUnstartedRequestWaitsForASlotOfAnotherMachine(t *testing.T) {
	const claimTime = 100 * ms
	runBatch := func(p *machinePool, request *Request) *Request {
		p.Enqueue(p.now, request)
		p.CompleteBatch(p.now, p.waitForBatch(time.Second), 0, 0)
		return request
	}
	for name, returnUnstarted := range map[string]func(*machinePool, *Machine, *Request){
		"declined": func(p *machinePool, _ *Machine, request *Request) {
			require.True(t, p.Decline(p.now, runBatch(p, request)))
		},
		"deferred and resent": func(p *machinePool, _ *Machine, request *Request) {
			request.IsBackground = true
			require.False(t, p.Delay(p.now, runBatch(p, request)))
			p.Enqueue(p.now, &Request{Deadline: request.Deadline, History: request.History, IsBackground: true, WasPostponed: true, WasDeclined: true})
		},
		"postponed and resent": func(p *machinePool, first *Machine, request *Request) {
			first.StoreAccess.HasOutage, request.WasPostponed = true, true
			p.Enqueue(p.now, request)
		},
	} {
		for _, deadline := range []time.Duration{time.Second, -time.Second} {
			for _, isClaimed := range []bool{true, false} {
				p := newMachinePool()
				expected, _ := p.addMachine(16)
				second := p.linkSecondMachine(expected)
				returnUnstarted(p, expected, &Request{Deadline: deadline, History: History{TotalTime: time.Second}})
				require.Nil(t, p.waitForBatch(claimTime), "%s, deadline %s", name, deadline)
				require.True(t, p.IsStalled(p.now, p.now), name)
				if isClaimed {
					expected = p.AddWorker(p.now, WorkerOptions{Machine: second}).Machine
				}
				batch := p.waitForBatch(maxYieldTime)
				require.NotNil(t, batch, name)
				require.Same(t, expected, batch.Worker.Machine, name)
			}
		}
	}
}

func TestPostponedRequestIsNotIsolatedUnlessOnlySomeMachinesLackTheStore(t *testing.T) {
	for _, hasOutage := range []bool{true, false} {
		p := newMachinePool()
		first, _ := p.addMachine(2)
		first.StoreAccess.HasOutage, p.linkSecondMachine(first).StoreAccess.HasOutage = hasOutage, hasOutage
		p.Enqueue(p.now, &Request{Deadline: time.Second, History: History{TotalTime: time.Second}, WasPostponed: true})
		require.Equal(t, batchRegular, p.waitForBatch(ms).kind)
	}
}
