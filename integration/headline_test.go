package integration

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
)

// guardedReplicaCount is about 1% above the fewest replicas that hold the shortened
// reference. The simulator is deterministic, so only a change of code moves that minimum.
// Any change of timing can move it by 1%, so compare other seeds before blaming a commit.
const guardedReplicaCount = 601

func simulateShortReference(t *testing.T, replicaCount int) (isHeld bool, output string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	output, err := runVireo(t, t.TempDir(), "sim", "--workload", "reference", "--warmup", "5s", "--duration", "8s",
		"--replicas", strconv.Itoa(replicaCount), "--json", path)
	require.NoError(t, err, output)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var result report.Report
	require.NoError(t, json.Unmarshal(content, &result))
	return result.Holds, output
}

func TestReferenceHoldsNearItsMinimum(t *testing.T) {
	skipIfShort(t)
	t.Run("the guarded fleet holds", func(t *testing.T) {
		t.Parallel()
		isHeld, output := simulateShortReference(t, guardedReplicaCount)
		require.True(t, isHeld, "the reference needs more than %d replicas:\n%s", guardedReplicaCount, output)
	})
	t.Run("a fleet that is 6% smaller does not", func(t *testing.T) {
		t.Parallel()
		replicaCount := guardedReplicaCount * 94 / 100
		isHeld, _ := simulateShortReference(t, replicaCount)
		require.False(t, isHeld, "%d replicas now hold the reference: lower guardedReplicaCount to keep the gain", replicaCount)
	})
}
