package integration

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
)

// reportKeys are the keys that the users of --json may rely on.
var reportKeys = []string{
	"workload", "seed", "policy", "replicas", "replicas_per_stage", "lower_bound", "holds",
	"offered", "accepted", "refused", "unknown", "on_time", "late", "failed", "streams",
	"on_time_by_size_decile", "on_time_largest_percent", "refusal_ms", "timeline", "stages",
	"cpu_us_per_request", "service_time_ratio", "violations",
}

func runVireo(t *testing.T, temporaryDirectory string, arguments ...string) (string, error) {
	t.Helper()
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestCheckReproducesTheReportOfBench(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	directory, temporaryDirectory := t.TempDir(), t.TempDir()
	historyPath := filepath.Join(directory, "history")
	var reports [][]byte
	for _, arguments := range [][]string{
		{"bench", "--workload", workloadPath, "--replicas", "8", "--duration", "2s", "--history", historyPath},
		{"check", historyPath},
	} {
		jsonPath := filepath.Join(directory, arguments[0]+".json")
		if output, err := runVireo(t, temporaryDirectory, append(arguments, "--json", jsonPath)...); err != nil {
			t.Fatalf("%s: %v\n%s", arguments[0], err, output)
		}
		content, err := os.ReadFile(jsonPath)
		require.NoError(t, err)
		reports = append(reports, content)
	}
	if !bytes.Equal(reports[0], reports[1]) {
		t.Error("the reports of bench and check differ")
	}
	var fields map[string]any
	require.NoError(t, json.Unmarshal(reports[0], &fields))
	for _, key := range reportKeys {
		if fields[key] == nil {
			t.Errorf("the report has no %q", key)
		}
	}
	if ratio, _ := fields["service_time_ratio"].(float64); ratio < 1 {
		t.Errorf("service_time_ratio = %v, expected at least 1", ratio)
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("temporary files remain: %v, %v", entries, err)
	}
}

func TestBadArgumentsNameTheirCause(t *testing.T) {
	t.Parallel()
	const unusedTarget = "127.0.0.1:0" // every case fails before it connects
	for expected, arguments := range map[string][]string{
		"--workload is required":    {"bench"},
		"--shard needs --target":    {"bench", "--workload", "demo", "--shard", "0/2"},
		"--shard needs --start-at":  {"bench", "--workload", "demo", "--target", unusedTarget, "--token", "t", "--shard", "0/2"},
		"I from 0 to N-1":           {"bench", "--workload", "demo", "--target", unusedTarget, "--token", "t", "--shard", "2/2"},
		"one of sleep, burn":        {"bench", "--workload", "demo", "--work", "spin"},
		"testdata is not empty":     {"bench", "--workload", "demo", "--data-dir", "testdata"},
		"cannot write absent/x":     {"bench", "--workload", "demo", "--json", "absent/x"},
		"not a history file":        {"check", workloadPath},
		"no such file or directory": {"check", "absent"},
	} {
		if output, err := runVireo(t, t.TempDir(), arguments...); err == nil || !strings.Contains(output, expected) {
			t.Errorf("%v: error %v, output %q; expected %q", arguments, err, output, expected)
		}
	}
}
