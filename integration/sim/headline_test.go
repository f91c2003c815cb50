package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/planning/report"
)

// guardedReplicaCount is about 1% above the fewest replicas that hold the shortened
// reference. The simulator is deterministic, so only a change of code moves that minimum.
// Any change of timing can move it by 1%, so compare other seeds before blaming a commit.
const guardedReplicaCount = 601

// simulateShortReference leaves out the platform's CPU costs, so that a new calibration moves no result.
func simulateShortReference(t *testing.T, replicaCount int, flags ...string) (result report.Report, output string) {
	t.Helper()
	if testing.Short() {
		t.Skip("takes about 20 s of CPU")
	}
	path := filepath.Join(t.TempDir(), "report.json")
	printed, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append([]string{"sim", "--workload", "reference", "--warmup", "5s", "--duration", "8s",
		"--replicas", strconv.Itoa(replicaCount), "--cost-factor", "0", "--json", path}, flags...)...).CombinedOutput()
	require.NoError(t, err, "%s", printed)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &result))
	return result, string(printed)
}

func TestReferenceHoldsNearItsMinimum(t *testing.T) {
	t.Parallel()
	t.Run("the guarded fleet holds", func(t *testing.T) {
		t.Parallel()
		result, output := simulateShortReference(t, guardedReplicaCount)
		require.True(t, result.Holds, "the reference needs more than %d replicas:\n%s", guardedReplicaCount, output)
	})
	t.Run("a fleet that is 6% smaller does not", func(t *testing.T) {
		t.Parallel()
		replicaCount := guardedReplicaCount * 94 / 100
		result, _ := simulateShortReference(t, replicaCount)
		require.False(t, result.Holds, "%d replicas now hold the reference: lower guardedReplicaCount to keep the gain", replicaCount)
	})
}

// These delays make over 4% of the tightest requests late, whatever their batches. Less traffic does not shorten
// them, so no stream may be refused, or have fewer requests on time than in a run without admission.
func TestNoisyHostsDoNotStarveLooseStreams(t *testing.T) {
	t.Parallel()
	flags := []string{"--seed", "903", "--cells", "4", "--dispatchers", "12", "--round-trip", "3.2ms", "--jitter", "0.75", "--commit-delay", "3.5ms"}
	flags = append(flags, "--slots", "1") // machines that host every stage save the trips that make requests late
	result, output := simulateShortReference(t, 800, flags...)
	control, _ := simulateShortReference(t, 800, append(flags, "--admit-all")...)
	require.Greater(t, result.OnTimeShare(), 0.95, output)
	var tightest, tightestControl, loose report.Counts
	for index, stream := range result.Streams {
		require.LessOrEqual(t, stream.Refused, stream.Offered/1000, "%s:\n%s", stream.Name, output)
		if control.Streams[index].OnTimeShare() < 0.96 && stream.DeadlineMs <= 150 {
			tightest.Add(stream.Counts)
			tightestControl.Add(control.Streams[index].Counts)
			require.Greater(t, stream.OnTimeShare(), 0.85, "%s:\n%s", stream.Name, output)
		} else {
			loose.Add(stream.Counts)
		}
	}
	require.Positive(t, tightest.Offered, "requests of the streams that the delays make late:\n%s", output)
	require.Greater(t, loose.OnTimeShare(), report.RequiredOnTime, output)
	require.Greater(t, tightest.OnTimeShare(), tightestControl.OnTimeShare()-0.01, output)
}
