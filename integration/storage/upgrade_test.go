//go:build linux

package storage

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/sys/testwait"
)

var releasedBinary = flag.String("released-binary", "", "make TestCreateFixtures write the missing archives with this `binary`")

// fixture is a cluster that a released binary ran until all of its nodes were killed.
type fixture struct {
	release   string
	cellCount int
	// idleTime before the kill lets the ledgers persist. Without it, the newest
	// requests are only in the Raft log.
	idleTime time.Duration
}

// The archives must never be regenerated.
var fixtures = []fixture{{"16da6b6", 1, 0}, {"16da6b6", 2, 6 * time.Second}}

func (f fixture) getName() string { return fmt.Sprintf("%s-cells-%d", f.release, f.cellCount) }
func (f fixture) getPath() string { return filepath.Join("testdata", f.getName()+".zip") }

// reserveAddresses returns the members' addresses, which their logs fix. It waits for
// another run of the test on this machine to end.
func (f fixture) reserveAddresses(t *testing.T) (addresses []string) {
	host := fmt.Sprintf("127.61.6.%d", f.cellCount)
	testwait.Until(t, host+" is free", func() bool {
		lock, err := net.Listen("tcp", host+":7399")
		if err == nil {
			t.Cleanup(func() { require.NoError(t, lock.Close()) })
		}
		return err == nil
	})
	for index := range 3 * f.cellCount {
		addresses = append(addresses, fmt.Sprintf("%s:%d", host, 7400+index))
	}
	return addresses
}

// observations is what clients and stages saw of a fixture's cluster.
type observations struct {
	// Finished has outcomes, and Unfinished only request IDs, by key. An unfinished
	// key starts with the name of the stage that it had reached.
	Finished, Unfinished map[string]outcome
	Executions           []execution
	// Feeds has an element for each cell.
	Feeds [][]effect
}

const (
	observationsFileName = "observations.json"
	// acknowledgedOffset is the sink's in every cell.
	acknowledgedOffset = 3
)

// listKeys returns count keys of each cell.
func listKeys(prefix string, count, cellCount int) (keys []string) {
	counts := make([]int, cellCount)
	for number := 0; len(keys) < count*cellCount; number++ {
		key := fmt.Sprintf("%s-%d", prefix, number)
		if cell := slot.Hash(streamName, key).FindCell(cellCount); counts[cell] < count {
			keys, counts[cell] = append(keys, key), counts[cell]+1
		}
	}
	return keys
}

// leaveUnfinished blocks the stages from the last to the first, and leaves requests
// running and queued at each.
func (c *cluster) leaveUnfinished() map[string]outcome {
	const keysPerCell = 4
	unfinished := map[string]outcome{}
	for index, stage := range slices.Backward(stageNames) {
		c.stages.setBlocked(stage, true)
		keys := listKeys(stage, keysPerCell, c.CountCells())
		for _, key := range keys {
			unfinished[key] = c.submit(key, false)
		}
		testwait.Until(c.t, "the requests have reached "+stage, func() bool {
			executions, passedCount, runningCount := c.stages.listExecutions(), 0, 0
			for _, key := range keys {
				runningCount += len(filterExecutions(executions, stage, key))
				if index == 0 || len(filterExecutions(executions, stageNames[index-1], key)) > 0 {
					passedCount++
				}
			}
			return passedCount == len(keys) && runningCount >= c.CountCells()
		})
		time.Sleep(100 * time.Millisecond) // for the last results to arrive and commit
	}
	return unfinished
}

func TestCreateFixtures(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("needs -released-binary")
	}
	for _, f := range fixtures {
		if _, err := os.Stat(f.getPath()); err == nil {
			continue
		}
		layout := provision.Layout(filepath.Join(t.TempDir(), "cluster"))
		runCommand(t, *releasedBinary, "init", "--config", writeClusterFile(t, f.reserveAddresses(t)), "--output-dir", string(layout))
		c := startCluster(t, *releasedBinary, layout, startStageService(t))
		seen := observations{Finished: map[string]outcome{}}
		for _, key := range append(listKeys("finished", 5, f.cellCount), poisonKey) {
			seen.Finished[key] = c.submit(key, true)
		}
		seen.Unfinished = c.leaveUnfinished()
		for cell := range f.cellCount {
			status, err := c.admin.Feed(cell).RegisterSink(c.newContext(), sinkName)
			require.NoError(t, err)
			_, err = c.admin.Feed(cell).AcknowledgeSink(c.newContext(), status.ClusterId, sinkName, acknowledgedOffset)
			require.NoError(t, err)
			seen.Feeds = append(seen.Feeds, c.readFeed(c.admin.Feed(cell)))
		}
		time.Sleep(f.idleTime)
		c.kill()
		seen.Executions = c.stages.listExecutions()
		writeArchive(t, f.getPath(), string(layout), seen)
	}
}

// writeArchive leaves the private keys out.
func writeArchive(t *testing.T, path, root string, seen observations) {
	content, err := json.MarshalIndent(seen, "", "  ")
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(root, observationsFileName), content, 0o600)))
	for _, pattern := range []string{"*.pem", "*/*.pem"} {
		paths, _ := filepath.Glob(filepath.Join(root, pattern))
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(root)), archive.Close(), file.Close()))
}

// extractArchive returns the cluster's directory, with new certificates.
func extractArchive(t *testing.T, path string) (provision.Layout, observations) {
	layout := provision.Layout(filepath.Join(t.TempDir(), "cluster"))
	require.NoError(t, provision.CreateCertificates(layout, nil))
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(string(layout), archive))
	require.NoError(t, os.Chmod(filepath.Join(layout.GetRoleDirectory(pki.RoleWorker), config.HandlerTokenFileName), 0o600))
	content, err := fs.ReadFile(archive, observationsFileName)
	require.NoError(t, err)
	var seen observations
	require.NoError(t, json.Unmarshal(content, &seen))
	return layout, seen
}

func TestClusterOfThePreviousReleaseKeepsEverythingAndFinishesItsRequests(t *testing.T) {
	for _, f := range fixtures {
		t.Run(f.getName(), func(t *testing.T) {
			t.Parallel()
			f.reserveAddresses(t)
			layout, seen := extractArchive(t, f.getPath())
			c := startCluster(t, clustertest.BuildBinary(t), layout, startStageService(t))
			outcomes := map[string]outcome{"new": c.submit("new", true)}
			require.Empty(t, outcomes["new"].ErrorCode)
			for key, expected := range seen.Finished {
				outcomes[key] = c.submit(key, true)
				require.Equal(t, expected, outcomes[key], key)
			}
			for key, accepted := range seen.Unfinished {
				outcomes[key] = c.submit(key, true)
				require.Equal(t, accepted.RequestID, outcomes[key].RequestID, key)
			}
			checkResumedRequests(t, seen, outcomes, c.stages.listExecutions())
			checkFeeds(t, c, seen, outcomes)
		})
	}
}

func checkResumedRequests(t *testing.T, seen observations, outcomes map[string]outcome, rerun []execution) {
	succeededAtNotifyCount := 0
	for key := range seen.Unfinished {
		stage, _, _ := strings.Cut(key, "-")
		actual, notifyCount := outcomes[key], len(filterExecutions(rerun, "notify", key))
		switch {
		case stage == "index":
			require.Empty(t, actual.ErrorCode, key)
			require.Zero(t, notifyCount, key)
		case len(filterExecutions(seen.Executions, "notify", key)) > 0:
			// Its intent was open.
			require.Equal(t, pb.CodeEffectUnknown, actual.ErrorCode, key)
			require.Zero(t, notifyCount, key)
		case stage == "notify" && actual.ErrorCode != "":
			// Its batch had been sent to the worker ahead of time.
			require.Equal(t, pb.CodeEffectUnknown, actual.ErrorCode, key)
			require.Zero(t, notifyCount, key)
		default:
			require.Empty(t, actual.ErrorCode, key)
			require.Equal(t, 1, notifyCount, key)
			if stage == "notify" {
				succeededAtNotifyCount++
			}
		}
		if stage != "decode" && stage != "audit" {
			// The checkpoint fixes the stage's input.
			previous := stageNames[slices.Index(stageNames, stage)-1]
			require.Empty(t, filterExecutions(rerun, previous, key), key)
			require.True(t, actual.ErrorCode != "" || strings.HasPrefix(actual.Result, filterExecutions(seen.Executions, previous, key)[0].Output), key)
		}
		stores := filterExecutions(slices.Concat(seen.Executions, rerun), "store", key)
		for _, store := range stores {
			require.Equal(t, [2]string{stores[0].IdempotencyKey, stores[0].Input}, [2]string{store.IdempotencyKey, store.Input}, key)
		}
	}
	require.Positive(t, succeededAtNotifyCount)
	for _, e := range rerun {
		require.NotContains(t, seen.Finished, e.Key)
	}
}

func checkFeeds(t *testing.T, c *cluster, seen observations, outcomes map[string]outcome) {
	effects := map[[2]string]string{}
	for cell, expected := range seen.Feeds {
		feed := c.readFeed(c.admin.Feed(cell))
		require.Equal(t, expected, feed[:len(expected)])
		for _, e := range feed {
			require.NotContains(t, effects, [2]string{e.Key, e.Stage})
			effects[[2]string{e.Key, e.Stage}] = e.Data
		}
		status, err := c.admin.Feed(cell).GetStatus(c.newContext())
		require.NoError(t, err)
		require.EqualValues(t, acknowledgedOffset, status.FindSink(sinkName).GetOffset())
	}
	for key, actual := range outcomes {
		if actual.ErrorCode == "" {
			audit := effects[[2]string{key, "audit"}]
			require.True(t, audit != "" && strings.HasPrefix(actual.Result, audit), key)
			require.Equal(t, actual.Result, effects[[2]string{key, "index"}], key)
		}
	}
}
