//go:build mutation

package integration

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// cellMutant is a fault in the addition of a cell, with the test that must fail and a pattern of its output.
type cellMutant struct {
	edits                                []edit
	directory, testName, expectedPattern string
}

func listCellMutants() map[string]cellMutant {
	breakModel := func(original, replacement string) cellMutant {
		change := edit{"internal/protocol/slot/ownership.go", original, replacement}
		return cellMutant{[]edit{change}, "./internal/protocol/slot", "ModelAccepts", `seed \d+, step`}
	}
	breakCluster := func(testName, path, original, replacement string) cellMutant {
		return cellMutant{[]edit{{"internal/" + path, original, replacement}}, "./integration/storage", testName, "accepted twice"}
	}
	keepOwnFence := edit{"internal/ops/backup/plan.go", "chain.Version++", "chain.Version++; chain.AddedCells = chain.AddedCells[:len(stored.AddedCells)]"}
	ignoreLostFence := edit{"internal/node/cell/submissions.go", "possibleFence != fence &&", "false &&"}
	return map[string]cellMutant{
		"a call skips the previous owners":     breakModel("path.First = cell", "_ = cell"),
		"an expiry covers the next added cell": breakModel("next >= o.getState", "next > o.getState"),
		"a moved call skips the owners in between": breakModel(
			"return o.findPathFrom(next, digest)", "return o.findPathFrom(o.findPathFrom(next, digest).Owner, digest)"),
		"moved keys expire before their outcomes": breakCluster("KeysKeepTheirRequests",
			"storage/ledger/movedkeys.go", "expiry = e.records.GetMaxExpiry()", "expiry = 0"),
		"moved keys expire while one is unfinished": breakCluster("PreviousOwnerIsNotNeeded",
			"storage/ledger/movedkeys.go", "err != nil || fence.Excludes", "err != nil && fence.Excludes"),
		"a restore keeps each cell's own fence": {[]edit{keepOwnFence}, "./internal/ops/backup", "EveryRestoredCell", "cell 0 lacks a fence"},
		"a leader ignores a lost fence":         {[]edit{ignoreLostFence}, "./integration/storage", "WhoseAdditionItHasLost", `should not contain "not_found"`},
		"neither a restore nor the leader makes up for a missing fence": {
			[]edit{keepOwnFence, ignoreLostFence}, "./integration/storage", "KeysKeepTheirRequests", "accepted twice",
		},
	}
}

func TestCellMutantsAreCaught(t *testing.T) {
	for name, mutant := range listCellMutants() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", mutant.directory, "-run", mutant.testName)
			// The variable also reaches the test's own build of vireo.
			flags := "GOFLAGS=" + os.Getenv("GOFLAGS") + " -overlay=" + writeOverlay(t, t.TempDir(), mutant.edits)
			command.Dir, command.Env = "..", append(os.Environ(), flags)
			output, err := command.CombinedOutput()
			require.Error(t, err)
			require.Regexp(t, mutant.expectedPattern, string(output))
		})
	}
}
