package plan

import (
	"errors"
	"flag"
	"fmt"
	"testing"

	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

var (
	randomFirst = flag.Uint64("random.first", 1, "seed of the first workload of TestDeadlineNeedsNoMoreThanSlack")
	randomCount = flag.Uint64("random.count", 0, "number of workloads in TestDeadlineNeedsNoMoreThanSlack; each takes a minute or two of CPU")
)

// TestDeadlineNeedsNoMoreThanSlack compares the default policy, untuned, with
// the best parameter set of slack on generated workloads.
func TestDeadlineNeedsNoMoreThanSlack(t *testing.T) {
	if *randomCount == 0 {
		t.Skip("set -random.count to run")
	}
	for seed := *randomFirst; seed < *randomFirst+*randomCount; seed++ {
		t.Run(fmt.Sprint("random-", seed), func(t *testing.T) {
			t.Parallel()
			compareWithSlack(t, workload.Generate(seed))
		})
	}
}

func compareWithSlack(t *testing.T, w *workload.Workload) {
	search := Search{
		Config:    sim.Config{Workload: w, Policy: "deadline", Platform: sim.NewLocalPlatform()},
		CellCount: 1, Seeds: []uint64{w.Seed}, Tolerance: 0.01, TunesBaseline: true,
	}
	deadline, deadlineErr := search.FindMinimum(t.Context())
	if search.Config.Policy = "slack"; deadlineErr == nil {
		search.Start = deadline[0].Replicas
	}
	slack, slackErr := search.FindMinimum(t.Context())
	switch {
	case errors.Is(slackErr, ErrInfeasible):
		t.Skipf("%v; deadline: %v", slackErr, deadlineErr)
	case slackErr != nil || deadlineErr != nil:
		t.Fatalf("deadline: %v; slack: %v", deadlineErr, slackErr)
	}
	t.Logf("%s: %d stages, %d streams, lower bound %d: deadline %d, %s %d, ratio %.3f", w.Name, len(w.Stages), len(w.Streams),
		w.ComputeLowerBound(), deadline[0].Replicas, slack[0].Policy, slack[0].Replicas, float64(deadline[0].Replicas)/float64(slack[0].Replicas))
	// Each search is only as exact as its tolerance.
	if float64(deadline[0].Replicas) > float64(slack[0].Replicas)*(1+search.Tolerance) {
		t.Error("deadline needs more replicas than slack")
	}
}
