// Package calibration fits the simulator's platform costs to real clusters on this machine.
//
// Each case runs once on a real cluster, which gives the CPU time of each role, and once in the simulator,
// which counts the messages, items and bytes of each role. Some cases are left out of the fit, to show its error.
package calibration

import (
	"fmt"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/plan"
	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

const warmupSeconds, durationSeconds = 3, 5

// Case is one workload and deployment. None takes more than about five cores.
type Case struct {
	workloadName string
	rateDivisor  int
	payloadBytes int
	layout       workload.Layout
	cellCount    int
	// In a case that is fitted, dispatcherCount is so high that no log node dispatches.
	dispatcherCount int
	IsFitted        bool
}

func newMachines(slotCount int) workload.Layout {
	return workload.Layout{SlotCount: slotCount, HostsAllStages: true}
}

// ListCases returns the cases to fit, and then those to validate.
func ListCases() []Case {
	return []Case{
		{"reference", 30, 256, newMachines(4), 1, 2, true},
		{"reference", 8, 256, newMachines(8), 1, 2, true},
		{"reference", 2, 256, newMachines(16), 1, 2, true},
		{"reference", 4, 256, newMachines(8), 3, 3, true},
		{"reference", 4, 256, workload.Layout{SlotCount: 8}, 1, 7, true},
		{"reference", 16, 256, workload.Layout{SlotCount: 1}, 1, 7, true},
		{"reference", 24, 4096, newMachines(8), 1, 2, true},
		{"reference", 30, 8192, workload.Layout{SlotCount: 4}, 1, 7, true},
		{"throughput", 3, 256, newMachines(8), 1, 2, true},
		{"wide", 5, 256, newMachines(4), 2, 2, true},

		{"recorded", 1, 256, workload.Layout{SlotCount: 1}, 1, 0, false},
		{"low-batch-gain", 2, 256, newMachines(16), 1, 0, false},
		{"large", 8, 256, newMachines(16), 2, 0, false},
		{"aligned", 1, 256, workload.Layout{SlotCount: 16}, 1, 0, false},
		{"routes", 8, 1024, workload.Layout{SlotCount: 8}, 2, 4, false},
		{"noisy", 4, 2048, newMachines(8), 1, 0, false},
	}
}

// String identifies the case, also as a file name.
func (c Case) String() string {
	layout := "slots"
	if c.layout.HostsAllStages {
		layout = "machine"
	}
	return fmt.Sprintf("%s-by%d-%dB-%s%d-cells%d-dispatchers%d", c.workloadName, c.rateDivisor, c.payloadBytes, layout, c.layout.SlotCount, c.cellCount, c.dispatcherCount)
}

// buildConfig returns the run of the simulator, with a fleet that has room to spare.
func (c Case) buildConfig() (sim.Config, error) {
	w, err := workload.LoadBuiltin(c.workloadName)
	if err != nil {
		return sim.Config{}, err
	}
	w = w.DivideRates(c.rateDivisor)
	w.PayloadBytes, w.WarmupSeconds, w.DurationSeconds = c.payloadBytes, warmupSeconds, durationSeconds
	config := sim.Config{Workload: w, Policy: pb.DefaultPolicy, Layout: c.layout, Platform: sim.NewLocalPlatform()}
	config.Platform.DispatcherCount = c.dispatcherCount
	config.Fleet, err = plan.ParseFleet(w, config.Policy, "", c.cellCount)
	return config, err
}
