package integration

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/planning/plan"
)

func TestFlagsOfAPlanSelectItsFleet(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	directory, w := t.TempDir(), loadWorkload(t, 4)
	w.Streams[1].Poison = nil
	input := []string{"--workload", writeWorkload(t, w)}
	planPath := filepath.Join(directory, "plan.json")
	output, err := runVireo(t, directory, append([]string{"plan", "--machine-cores", "4", "--cells", "2", "--runs", "1", "--compare=", "--json", planPath}, input...)...)
	require.NoError(t, err, output)
	encoded, err := os.ReadFile(planPath)
	require.NoError(t, err)
	var result plan.Plan
	require.NoError(t, json.Unmarshal(encoded, &result))

	for name, sizing := range map[string]plan.Sizing{"machines": result.Sizing, "stages": *result.SingleStage} {
		require.Contains(t, output, sizing.Flags)
		arguments := []string{"bench", "init", "--output-dir", filepath.Join(directory, name), "--log-addresses", "a:1,a:2,a:3,a:4,a:5,a:6"}
		initOutput, err := runVireo(t, directory, slices.Concat(arguments, input, strings.Fields(sizing.Flags))...)
		require.NoError(t, err, initOutput)
		workers, err := os.ReadFile(filepath.Join(directory, name, bench.WorkersFileName))
		require.NoError(t, err)
		require.Equal(t, sizing.Layout.HostsAllStages, strings.Contains(string(workers), "--member"))
		if sizing.Layout.HostsAllStages {
			require.Equal(t, sizing.Machines, strings.Count(string(workers), "--slots 4"))
		}
	}

	output, err = runVireo(t, directory, append([]string{"plan", "--costs", planPath}, input...)...)
	require.Error(t, err)
	require.Contains(t, output, `plan.json", expected measured or a file from "vireo bench calibrate"`)
}
