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
	// maxPassCount consecutive passes count as a fix. One does not, since a script on real processes can miss its bug.
	maxPassCount = 3
)

var isEnabled = flag.Bool("known-issues", false, "run the scripts of the open bugs, which need root and the programs that .ci/run installs")

// expectedFailure is a line of expected_failures.txt, which has a bug's ID, its script, the script's options, and markers.
// The slowest scripts come early, so that they do not delay the end of the run.
type expectedFailure struct {
	bugID, script string
	options       []string
	// isRace, the marker "race", means that timing decides whether the bug shows.
	isRace bool
	// isLarge, the marker "large", means that the script needs over 4 GB of memory or several cores.
	isLarge bool
}

func readExpectedFailures(t *testing.T) (failures []expectedFailure) {
	list, err := os.ReadFile("expected_failures.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(list)) {
		fields := strings.Fields(line)
		failures = append(failures, expectedFailure{
			bugID: fields[0], script: fields[1], isRace: slices.Contains(fields, "race"), isLarge: slices.Contains(fields, "large"),
			options: slices.DeleteFunc(slices.Clone(fields[2:]), func(field string) bool { return field == "race" || field == "large" }),
		})
	}
	return failures
}

func TestOpenBugsFailAsExpected(t *testing.T) { runExpectedFailures(t, false) }

func TestLargeScriptsFailAsExpected(t *testing.T) { runExpectedFailures(t, true) }

// runExpectedFailures runs either the large scripts, one at a time, or the others in parallel.
func runExpectedFailures(t *testing.T, isLarge bool) {
	if !*isEnabled {
		t.Skip("runs in .ci/run known_issues large_known_issues")
	}
	for _, failure := range readExpectedFailures(t) {
		if failure.isLarge != isLarge {
			continue
		}
		t.Run(failure.bugID, func(t *testing.T) {
			if !isLarge {
				t.Parallel()
			}
			for range maxPassCount {
				if runScript(t, failure.script, failure.options) || failure.isRace {
					return
				}
			}
			t.Errorf("%s passes %d times: remove it from expected_failures.txt and from the known issues of README.md", failure.script, maxPassCount)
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
