package integration

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/planning/workload"
)

const replicasPerStage = 2

var workloadPath = filepath.Join("testdata", "small.json")

func loadWorkload(t *testing.T, durationSeconds float64, faults ...workload.Fault) *workload.Workload {
	t.Helper()
	w, err := workload.Load(workloadPath)
	require.NoError(t, err)
	w.DurationSeconds, w.Faults = durationSeconds, faults
	return w
}

func newFault(kind workload.FaultKind, target string, atSeconds, forSeconds float64) workload.Fault {
	fault := workload.Fault{Kind: kind, Target: target, Window: workload.Window{AtSeconds: atSeconds, ForSeconds: forSeconds}}
	if kind == workload.FaultSlow {
		fault.Factor = 5
	}
	return fault
}

func newFleet(w *workload.Workload, cellCount int) workload.Fleet {
	return slices.Repeat(workload.Fleet{{slices.Repeat([]int{replicasPerStage}, len(w.Stages))}}, cellCount)
}

func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a cluster for several seconds")
	}
}

func runLocal(t *testing.T, w *workload.Workload) *bench.Report {
	t.Helper()
	return runLayout(t, w, workload.Layout{})
}

func runLayout(t *testing.T, w *workload.Workload, layout workload.Layout) *bench.Report {
	t.Helper()
	// On a busy machine, a fault or the recovery from it can come after the workload's end.
	local := bench.Local{Fleet: newFleet(w, 1), Layout: layout, Binary: clustertest.BuildBinary(t), MaxOvertime: time.Minute}
	result, err := bench.RunLocal(t.Context(), bench.Options{Workload: w}, local)
	require.NoError(t, err)
	if len(result.Faults) != len(w.Faults) {
		t.Errorf("%d of %d faults were injected: %v", len(result.Faults), len(w.Faults), result.Warnings)
	}
	return result
}

// requirePromisesKept also requires the evidence without which a check is empty.
func requirePromisesKept(t *testing.T, result *bench.Report) {
	t.Helper()
	checked := result.Checked
	switch {
	case len(result.Violations) > 0:
		t.Error("a promise was violated")
	case result.Unknown > 0:
		t.Errorf("%d submissions stayed unknown", result.Unknown)
	case result.OnTime+result.Late == 0:
		t.Error("no request succeeded")
	case checked.Reads == 0 || checked.Duplicates == 0 || checked.Effects == 0 || len(checked.UncheckedStages) > 0:
		t.Errorf("the evidence is incomplete: %+v", checked)
	case len(result.UnexpectedExits) > 0:
		t.Errorf("nodes exited by themselves: %+v", result.UnexpectedExits)
	}
	if t.Failed() {
		var text strings.Builder
		_ = result.WriteText(&text)
		t.Fatal(text.String())
	}
}

func TestLeaderAndWorkerKilledUnderLoad(t *testing.T) {
	t.Parallel()
	result := runLocal(t, loadWorkload(t, 4,
		newFault(workload.FaultKill, "leader", 1, 0),
		newFault(workload.FaultKill, "worker:index", 1, 0)))
	requirePromisesKept(t, result)
	if len(result.Elections) == 0 {
		t.Error("the report shows no election")
	}
	for _, fault := range result.Faults {
		if len(fault.Nodes) == 0 {
			t.Errorf("the report has the planned fault, not the injected one: %+v", fault)
		}
		if len(fault.AcceptsResumeMs) != len(fault.LeaderCells) {
			t.Errorf("nothing was accepted after %+v", fault)
		}
	}
}

func TestEveryFaultKindWithEveryEffectMode(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	result := runLocal(t, loadWorkload(t, 14,
		newFault(workload.FaultPause, "leader", 0.5, 1.5),
		newFault(workload.FaultKill, "gateway", 1, 1),
		newFault(workload.FaultPartition, "leader", 3.5, 1.5),
		newFault(workload.FaultKill, "worker:redact", 4, 1),
		newFault(workload.FaultPause, "worker:index", 6, 1.5),
		newFault(workload.FaultWipe, "follower", 6.5, 0.5),
		newFault(workload.FaultPartition, "worker:scan", 8, 1.5),
		newFault(workload.FaultPause, "gateway", 9, 1),
		newFault(workload.FaultSlow, "worker:decode", 10, 1),
		newFault(workload.FaultPartition, "gateway", 11, 1),
		newFault(workload.FaultRollback, "follower", 12, 0.5)))
	requirePromisesKept(t, result)
	if result.FailureCodes["stage_error"] == 0 {
		t.Errorf("failures = %v, expected some from poison documents", result.FailureCodes)
	}
}
