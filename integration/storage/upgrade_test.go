//go:build linux

package storage

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/sys/testwait"
)

// fixture is a cluster that a released binary ran until all of its nodes were killed.
type fixture struct {
	release   string
	cellCount int
}

// The archives must never be regenerated. The newest requests of the first are only in the
// Raft log, and the ledgers of the second had time to persist.
var fixtures = []fixture{{"16da6b6", 1}, {"16da6b6", 2}}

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
		if cell := slot.Hash(selectStream(key), key).FindCell(cellCount); counts[cell] < count {
			keys, counts[cell] = append(keys, key), counts[cell]+1
		}
	}
	return keys
}

// leaveUnfinished blocks the stages from the last to the first, and leaves requests
// running and queued at each. It reports the result of submitWhileBlocked.
func (c *cluster) leaveUnfinished(unfinished map[string]outcome) (areAccepted bool) {
	const keysPerCell = 4
	for index, stage := range slices.Backward(stageNames) {
		// With a cost profile, a blocked worker soon counts as unusable, and its streams are refused. A new version has none.
		c.stop(stage + "-")
		for cell := range c.CountCells() {
			c.startWorker(stage, cell, "--version", "blocked")
		}
		c.stages.setBlocked(stage, true)
		keys := listKeys(stage, keysPerCell, c.CountCells())
		if !c.submitWhileBlocked(keys, unfinished) {
			return false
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
	return true
}

// submitWhileBlocked adds keys to accepted, unless the cluster keeps refusing one as unavailable. A blocked
// stage that moves to another dispatcher, as it can on a busy machine, has no worker there until it is unblocked.
func (c *cluster) submitWhileBlocked(keys []string, accepted map[string]outcome) (areAccepted bool) {
	const unavailableTimeout = 5 * time.Second
	for _, key := range keys {
		deadline := time.Now().Add(unavailableTimeout)
		accepted[key] = c.submitUnless(key, false, func(answer client.Answer) bool {
			return answer.Status == client.StatusRefused && answer.Error.Code == pb.CodeUnavailable && time.Now().After(deadline)
		})
		if accepted[key].ErrorCode == pb.CodeUnavailable {
			return false
		}
	}
	return true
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

func TestArchivedClusterKeepsEverythingAndFinishesItsRequests(t *testing.T) {
	for _, f := range fixtures {
		t.Run(f.getName(), func(t *testing.T) {
			t.Parallel()
			f.reserveAddresses(t)
			layout, seen := extractArchive(t, f.getPath())
			seen.checkCluster(t, startCluster(t, clustertest.BuildBinary(t), layout, startStageService(t)))
		})
	}
}

// releasedRun is a cluster of the previous release, with requests at every stage.
type releasedRun struct {
	*cluster
	clusterFile string
	seen        observations
	// history is empty for a release without objects, added cells and stage changes.
	history changeHistory
	// The remaining fields describe the routed stream.
	finished, unfinished map[string]outcome
	outcomeFeeds         [][]effect
}

// runPreviousRelease runs no node of the current build, so repeating it can hide no fault of that build.
func runPreviousRelease(t *testing.T, release string) releasedRun {
	const maxSetupCount = 5
	for range maxSetupCount {
		r, isComplete := setUpPreviousRelease(t, release)
		if isComplete {
			return r
		}
		t.Log("a blocked stage became unavailable, so the set-up starts again with a new cluster")
		r.kill()
	}
	require.FailNow(t, "every set-up was refused", "%d attempts", maxSetupCount)
	return releasedRun{}
}

func setUpPreviousRelease(t *testing.T, release string) (r releasedRun, isComplete bool) {
	const cellCount = 2
	binary, layout := clustertest.BuildPreviousRelease(t, release), provision.Layout(filepath.Join(t.TempDir(), "cluster"))
	r = releasedRun{finished: map[string]outcome{}, unfinished: map[string]outcome{}}
	unfinishedKeys := listKeys(routedStreamName+"-unfinished", 2, cellCount)
	if release == clustertest.ReleaseWithoutObjects {
		r.clusterFile = writeClusterFile(t, reserveAddresses(t, 3*cellCount))
		runCommand(t, binary, "init", "--config", r.clusterFile, "--output-dir", string(layout))
		r.cluster = startCluster(t, binary, layout, startStageService(t))
	} else {
		r.startChangedCluster(t, binary, layout)
		unfinishedKeys = append(unfinishedKeys, findMovingKey(routedStreamName+largeKeyInfix+"unfinished"))
	}
	r.seen.Finished = r.submitAll(append(listKeys("finished", 5, cellCount), poisonKey))
	maps.Copy(r.finished, r.submitAll(listKeys(routedStreamName+"-finished", 5, cellCount)))
	r.seen.Unfinished = map[string]outcome{}
	if !r.leaveUnfinished(r.seen.Unfinished) || !r.submitWhileBlocked(unfinishedKeys, r.unfinished) {
		return r, false
	}
	for cell := range cellCount {
		r.seen.Feeds = append(r.seen.Feeds, r.readAsSink(r.admin.Feed(cell)))
		r.outcomeFeeds = append(r.outcomeFeeds, r.readAsSink(r.admin.OutcomeFeed(cell, routedStreamName)))
	}
	return r, true
}

// readAsSink returns the whole feed, and leaves a sink at acknowledgedOffset.
func (c *cluster) readAsSink(feed client.Feed) []effect {
	status, err := feed.RegisterSink(c.newContext(), sinkName)
	require.NoError(c.t, err)
	_, err = feed.AcknowledgeSink(c.newContext(), status.ClusterId, sinkName, acknowledgedOffset)
	require.NoError(c.t, err)
	return c.readFeed(feed)
}

// checkUpgrade kills what remains of the run, and continues from layout with the current build.
func (r releasedRun) checkUpgrade(t *testing.T, layout provision.Layout) {
	r.kill()
	r.seen.Executions = r.stages.listExecutions()
	c := startCluster(t, clustertest.BuildBinary(t), layout, startStageService(t))
	r.seen.checkCluster(t, c)
	require.Equal(t, r.finished, c.submitAll(slices.Collect(maps.Keys(r.finished))))
	newKey := routedStreamName + "-new"
	if r.history.storeDirectory != "" {
		newKey += largeKeyInfix
	}
	r.unfinished[newKey] = c.submit(newKey, false)
	for key, accepted := range r.unfinished {
		actual := c.submit(key, true)
		require.Equal(t, accepted.RequestID, actual.RequestID, key)
		require.Regexp(t, `^/decode:\w+/index:\w+$`, actual.Result)
		requireWholePayload(t, key, actual)
	}
	r.history.checkDrainingRequests(c)
	var actualKeys []string
	for cell, expected := range r.outcomeFeeds {
		for _, record := range c.checkFeedContinues(c.admin.OutcomeFeed(cell, routedStreamName), expected) {
			actualKeys = append(actualKeys, record.Key)
		}
	}
	require.ElementsMatch(t, slices.AppendSeq(slices.Collect(maps.Keys(r.finished)), maps.Keys(r.unfinished)), actualKeys)
}

func TestKilledClusterOfThePreviousReleaseOpensWhole(t *testing.T) {
	clustertest.RunForEachRelease(t, func(t *testing.T, release string) {
		t.Parallel()
		r := runPreviousRelease(t, release)
		r.kill()
		for _, name := range []string{"log-0-1", "log-0-2", "log-0-3"} {
			appendTornFrame(t, r.layout.GetDataDirectory(name))
		}
		interruptSnapshot(t, r.layout.GetDataDirectory("log-1-1"), "store.incoming")
		interruptSnapshot(t, r.layout.GetDataDirectory("log-1-2"), "store.staging")
		r.checkUpgrade(t, r.layout)
	})
}

func TestStoppedClusterOfThePreviousReleaseOpensWhole(t *testing.T) {
	clustertest.RunForEachRelease(t, func(t *testing.T, release string) {
		t.Parallel()
		r := runPreviousRelease(t, release)
		for name, command := range r.processes {
			if !strings.HasPrefix(name, "log-") {
				_ = command.Process.Kill() // a stopping log node would wait for the blocked at_most_once batch
			}
		}
		r.stop("log-0-1") // it persists its ledger, while the others of its cell replay their logs
		r.stop("log-1-")
		r.checkUpgrade(t, r.layout)
	})
}

func TestBackupOfThePreviousReleaseIsRestoredWhole(t *testing.T) {
	clustertest.RunForEachRelease(t, checkBackupIsRestoredWhole)
}

func checkBackupIsRestoredWhole(t *testing.T, release string) {
	t.Parallel()
	r, backupDirectory, outputDirectory := runPreviousRelease(t, release), t.TempDir(), t.TempDir()
	runCommand(t, r.binary, "backup", "--output-dir", backupDirectory, "--url", r.url, "--token", r.adminToken)
	if release == clustertest.LastReleaseWithGroups || release == clustertest.LastRelease { // the backups of earlier ones have no objects
		r.kill()
		require.NoError(t, os.RemoveAll(r.history.storeDirectory))
		require.NoError(t, os.Mkdir(r.history.storeDirectory, 0o700))
	}
	runCommand(t, clustertest.BuildBinary(t), "restore", "--rerun-unfinished",
		"--backup", backupDirectory, "--config", r.clusterFile, "--output-dir", outputDirectory)
	r.checkUpgrade(t, provision.Layout(outputDirectory))
}

func (seen observations) checkCluster(t *testing.T, c *cluster) {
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
			// A hedge may have run the previous stage twice, and the later stages then fix which output counts.
			earlier := filterExecutions(seen.Executions, previous, key)
			isInResult := func(run execution) bool { return strings.HasPrefix(actual.Result, run.Output) }
			require.True(t, actual.ErrorCode != "" || slices.ContainsFunc(earlier, isInResult), "%s has %q after %+v", key, actual.Result, earlier)
			for _, run := range filterExecutions(seen.Executions, stage, key) {
				require.True(t, actual.ErrorCode != "" || strings.HasPrefix(actual.Result, run.Input), "%s has %q after %+v", key, actual.Result, run)
			}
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

// checkFeedContinues returns the feed, which must begin with expected and have kept its sink.
func (c *cluster) checkFeedContinues(feed client.Feed, expected []effect) []effect {
	status, err := feed.GetStatus(c.newContext())
	require.NoError(c.t, err)
	require.EqualValues(c.t, acknowledgedOffset, status.FindSink(sinkName).GetOffset())
	actual := c.readFeed(feed)
	require.Equal(c.t, expected, actual[:len(expected)])
	return actual
}

func checkFeeds(t *testing.T, c *cluster, seen observations, outcomes map[string]outcome) {
	effects := map[[2]string]string{}
	for cell, expected := range seen.Feeds {
		for _, e := range c.checkFeedContinues(c.admin.Feed(cell), expected) {
			require.NotContains(t, effects, [2]string{e.Key, e.Stage})
			effects[[2]string{e.Key, e.Stage}] = e.Data
		}
	}
	for key, actual := range outcomes {
		if actual.ErrorCode == "" {
			audit := effects[[2]string{key, "audit"}]
			require.True(t, audit != "" && strings.HasPrefix(actual.Result, audit), key)
			require.Equal(t, actual.Result, effects[[2]string{key, "index"}], key)
		}
	}
}
