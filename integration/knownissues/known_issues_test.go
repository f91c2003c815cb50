// Package knownissues runs the script of each open bug and expects it to fail.
package knownissues

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
)

// A script exits with 0 if the product behaves.
const (
	exitBug          = 1
	maxSetupAttempts = 4
)

var isEnabled = flag.Bool("known-issues", false, "run the scripts of the open bugs, which need root and the programs that .ci/run installs")

// Each line of expected_failures.txt has a bug's ID, its script, the script's options, and "race" if timing decides whether the bug shows.
func TestOpenBugsFailAsExpected(t *testing.T) {
	if !*isEnabled {
		t.Skip("runs in .ci/run known_issues")
	}
	list, err := os.ReadFile("expected_failures.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(list)) {
		fields := strings.Fields(line)
		t.Run(fields[0], func(t *testing.T) {
			t.Parallel()
			options := slices.DeleteFunc(slices.Clone(fields[2:]), func(field string) bool { return field == "race" })
			if !runScript(t, fields[1], options) && !slices.Contains(fields, "race") {
				t.Errorf("%s passes: remove it from expected_failures.txt and from docs/known-issues.md", fields[1])
			}
		})
	}
}

// runScript returns the script's first verdict. It repeats only a run that ended before its assertion.
func runScript(t *testing.T, name string, options []string) (hasBug bool) {
	path, err := filepath.Abs(filepath.Join("testdata", "bugs", name))
	require.NoError(t, err)
	for range maxSetupAttempts {
		command := exec.CommandContext(t.Context(), "unshare", "--net", "sh", "-c", `ip link set lo up && exec timeout 600 python3 "$0" "$@"`, path)
		command.Args = append(command.Args, options...)
		command.Dir = "../.."
		command.Env = append(command.Environ(), "VIREO="+clustertest.BuildBinary(t), "PYTHONDONTWRITEBYTECODE=1", "AWS_EC2_METADATA_DISABLED=true")
		var stderr strings.Builder
		command.Stderr = &stderr
		stdout, err := command.Output()
		t.Logf("%v\n%s%s", err, stdout, &stderr)
		// An uncaught exception also exits with 1.
		if err == nil || command.ProcessState.ExitCode() == exitBug && !strings.Contains(stderr.String(), "Traceback") {
			return err != nil
		}
	}
	t.Fatalf("%s did not reach its assertion in %d runs", name, maxSetupAttempts)
	return false
}
