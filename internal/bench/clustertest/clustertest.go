// Package clustertest starts real clusters for integration tests.
package clustertest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
)

// buildOnce is shared by the tests of one package, which run in one process.
var buildOnce = sync.OnceValues(buildBinary)

// BuildBinary returns the path of vireo, built from the current source. Setting
// GOFLAGS=-race makes the cluster's processes race-checked too. VIREO_TEST_BINARY
// names an existing build, which the tests of several packages can share.
func BuildBinary(tb testing.TB) string {
	tb.Helper()
	path, err := buildOnce()
	require.NoError(tb, err)
	return path
}

func findModuleRoot() (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	return strings.TrimSpace(string(root)), err
}

func buildBinary() (string, error) {
	if path := os.Getenv("VIREO_TEST_BINARY"); path != "" {
		return path, nil
	}
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	root, err := findModuleRoot()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	// `go test` deletes the directory of the test executable when it ends.
	path := filepath.Join(filepath.Dir(executable), "vireo")
	build := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", path, "./cmd/vireo")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build vireo: %w\n%s", err, output)
	}
	// `go test` invalidates a cached result when a directory that the test read has
	// changed. Without this walk it would not see the binary's sources.
	return path, filepath.WalkDir(build.Dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		return err
	})
}

// NewSimulationOptions returns the options for one cell that runs the stages of
// a workload file with replicasPerStage workers each.
func NewSimulationOptions(tb testing.TB, workloadJSON []byte, replicasPerStage int) localcluster.Options {
	tb.Helper()
	parsed, err := workload.Parse(workloadJSON)
	require.NoError(tb, err)
	options, _, err := testbed.NewOptions(parsed, "", workload.Fleet{{slices.Repeat([]int{replicasPerStage}, len(parsed.Stages))}}, workload.Layout{}, "")
	require.NoError(tb, err)
	return options
}

// AddRelay routes the nodes' traffic through a relay that can partition them, until the test
// ends. Call it before Start.
func AddRelay(tb testing.TB, options *localcluster.Options) *fault.Relay {
	tb.Helper()
	relay, err := fault.StartRelay()
	require.NoError(tb, err)
	tb.Cleanup(relay.Close)
	options.FormatProxyURL = relay.FormatURL
	return relay
}

// Start runs a cluster until the test ends. It fills in Binary and DataDirectory
// if they are empty. A data race in a node fails the test, and a failed test prints
// the end of the logs.
func Start(tb testing.TB, options localcluster.Options) *localcluster.Cluster {
	tb.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(tb)
	}
	if options.DataDirectory == "" {
		options.DataDirectory = tb.TempDir()
	}
	cluster, err := localcluster.Start(tb.Context(), options)
	require.NoError(tb, err)
	for _, node := range cluster.ListNodes() {
		PinAddresses(tb, node.Address, node.MetricsAddress)
	}
	tb.Cleanup(func() {
		// The shutdown would fill the end of each log with closed links.
		logs := readLogs(cluster)
		cluster.Stop()
		for name, output := range readLogs(cluster) {
			if _, report, found := strings.Cut(output, "WARNING: DATA RACE"); found {
				report, _, _ = strings.Cut(report, "==================")
				tb.Errorf("data race in %s:%s", name, report)
			}
		}
		if tb.Failed() {
			reportLogs(tb, logs)
		}
	})
	return cluster
}

// RequireProgram returns the path of a program that the product does not ship.
// Without it the test is skipped, except under CI=true, where it fails.
func RequireProgram(tb testing.TB, name string) string {
	tb.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "true" {
		tb.Fatalf("CI must install %s: %v", name, err)
	} else if err != nil {
		tb.Skipf("%s is not installed", name)
	}
	return path
}
