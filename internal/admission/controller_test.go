package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/scheduler"
)

func TestCellStateDecidesWhetherAGrantAdmits(t *testing.T) {
	for name, test := range map[string]struct {
		state       State
		workerCount int
		expected    string
	}{
		"room":                               {workerCount: 1},
		"stage outputs fill the byte budget": {state: State{UnfinishedBytes: byteBudget}, workerCount: 1, expected: pb.CodeOverloaded},
		"full disk":                          {state: State{StorageFull: true}, workerCount: 1, expected: pb.CodeStorageFull},
		"stage without a worker":             {expected: pb.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			core, err := scheduler.New(scheduler.Config{Chain: newTestChain()})
			require.NoError(t, err)
			for range test.workerCount {
				core.AddWorker(0, scheduler.WorkerOptions{})
			}
			test.state.Scheduler = core
			gate := newTestGate()
			gate.Install(time.Second, NewController(newTestChain(), 1).Grant(time.Second, 1, gate.NextDemand(time.Second), test.state))
			expectVerdict(t, gate, time.Second, Request{Remaining: time.Second}, test.expected)
		})
	}
}
