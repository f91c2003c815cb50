//go:build linux

package storage

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

// original is a cluster of two cells that was backed up, served further requests and was lost.
type original struct {
	binary, clusterFile, backupDirectory, clientToken string
	stages                                            *stageService
	// kept was finished before the backup, unfinished was open during it, and lost came later.
	kept, unfinished, lost map[string]outcome
	feeds                  [][]effect
}

func (c *cluster) submitAll(keys []string) map[string]outcome {
	outcomes := map[string]outcome{}
	for _, key := range keys {
		outcomes[key] = c.submit(key, true)
	}
	return outcomes
}

// backUpFromFollowers repeats the backup if a term ended meanwhile, since the leader at the
// time of the copy is then unknown.
func backUpFromFollowers(t *testing.T, c *cluster, o original, cellCount int) {
	readStatuses := func() (statuses []*pb.CellStatus) {
		for cell := range cellCount {
			testwait.Until(t, "the cell has a leader", func() bool {
				status, err := c.admin.Admin().GetStatus(c.newContext(), &pb.GetStatusRequest{Cell: uint32(cell)})
				if err == nil {
					statuses = append(statuses, status)
				}
				return err == nil
			})
		}
		return statuses
	}
	testwait.Until(t, "a backup ends in the terms in which it began", func() bool {
		require.NoError(t, os.RemoveAll(o.backupDirectory))
		before := readStatuses()
		// Just after an election no follower has caught up, and the leader is then the right source.
		for cell := range uint32(cellCount) {
			states, err := pb.NewMembersClient(c.admin.Conn()).GetMemberStates(c.newContext(), &pb.GetMemberStatesRequest{Cell: cell})
			isSource := func(member *pb.MemberState) bool {
				return member.State == "follower" && member.HasCaughtUp && member.Term == before[cell].Term
			}
			if err != nil || !slices.ContainsFunc(states.Members, isSource) {
				return false
			}
		}
		output := runCommand(t, o.binary, "backup", "--output-dir", o.backupDirectory, "--url", c.url, "--token", c.adminToken)
		require.Contains(t, output, "Cell 1: copied")
		if !slices.EqualFunc(before, readStatuses(), func(a, b *pb.CellStatus) bool { return a.Term == b.Term }) {
			return false
		}
		for _, status := range before {
			require.NotContains(t, output, "from "+status.Leader+",")
		}
		return true
	})
}

func runOriginal(t *testing.T) original {
	const cellCount = 2
	o := original{binary: clustertest.BuildBinary(t), backupDirectory: filepath.Join(t.TempDir(), "backup"), stages: startStageService(t)}
	o.clusterFile = writeClusterFile(t, reserveAddresses(t, 3*cellCount), "outcome_feed: true")
	layout := provision.Layout(filepath.Join(t.TempDir(), "cluster"))
	runCommand(t, o.binary, "init", "--config", o.clusterFile, "--output-dir", string(layout))
	c := startCluster(t, o.binary, layout, o.stages)
	o.kept, o.unfinished = c.submitAll(listKeys("kept", 2, cellCount)), map[string]outcome{}
	o.stages.setBlocked("store", true)
	for _, key := range listKeys("unfinished", 2, cellCount) {
		o.unfinished[key] = c.submit(key, false)
	}
	backUpFromFollowers(t, c, o, cellCount)

	o.stages.setBlocked("store", false)
	c.submitAll(slices.Collect(maps.Keys(o.unfinished)))
	o.lost = c.submitAll(listKeys("lost", 2, cellCount))
	for cell := range cellCount {
		o.feeds = append(o.feeds, c.readFeed(c.admin.Feed(cell)))
	}
	var err error
	o.clientToken, err = layout.ReadToken(provision.ClientTokenName)
	require.NoError(t, err)
	expectFailure(t, "admin", o.binary, "backup", "--output-dir", t.TempDir(), "--url", c.url, "--token", o.clientToken)
	expectFailure(t, "not empty", o.binary, "backup", "--output-dir", o.backupDirectory, "--url", c.url, "--token", c.adminToken)
	c.kill()
	return o
}

func expectFailure(t *testing.T, expectedText, binary string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), binary, arguments...).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), expectedText)
}

// restore starts a cluster from the backup, on other addresses.
func (o original) restore(t *testing.T, expectedText string, flags ...string) *cluster {
	layout := provision.Layout(filepath.Join(t.TempDir(), "cluster"))
	clusterFile := writeClusterFile(t, reserveAddresses(t, 3*len(o.feeds)), "outcome_feed: true")
	flags = append(flags, "--keep-tokens")
	output := runCommand(t, o.binary, append([]string{"restore", "--backup", o.backupDirectory, "--config", clusterFile, "--output-dir", string(layout)}, flags...)...)
	require.Equal(t, len(o.feeds), strings.Count(output, expectedText), output)
	listed, err := os.ReadFile(filepath.Join(string(layout), "unfinished.csv"))
	require.NoError(t, err)
	for key, accepted := range o.unfinished {
		require.Contains(t, string(listed), fmt.Sprintf("\n%s,%s,%s\n", accepted.RequestID, streamName, key))
	}
	require.NoError(t, os.WriteFile(layout.GetTokenPath(provision.ClientTokenName), []byte(o.clientToken), 0o600))
	return startCluster(t, o.binary, layout, o.stages)
}

// startWebhookSink returns a function that reports whether the outcome of a key has been delivered.
func (c *cluster) startWebhookSink() (isDelivered func(key string) bool) {
	var keys sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message struct{ Data struct{ Key string } }
		if json.NewDecoder(request.Body).Decode(&message) == nil {
			keys.Store(message.Data.Key, true)
		}
	}))
	c.t.Cleanup(server.Close)
	secretPath := filepath.Join(c.t.TempDir(), "secret")
	require.NoError(c.t, os.WriteFile(secretPath, []byte("whsec_"+strings.Repeat("A", 44)), 0o600))
	c.startProcess("sink", "sink", "webhook", "--stream", streamName, "--webhook-url", server.URL, "--secret-file", secretPath, "--url", c.url, "--token", c.adminToken)
	return func(key string) bool {
		_, exists := keys.Load(key)
		return exists
	}
}

// history holds what every request ID and feed offset has named, in any cluster.
type history struct {
	keys    map[string]string
	effects map[[2]uint64]effect
}

func (h history) add(t *testing.T, outcomes map[string]outcome, feeds ...[]effect) {
	for key, o := range outcomes {
		require.NotContains(t, h.keys, o.RequestID, key)
		h.keys[o.RequestID] = key
	}
	for cell, feed := range feeds {
		for _, e := range feed {
			if earlier, exists := h.effects[[2]uint64{uint64(cell), e.Offset}]; exists {
				require.Equal(t, earlier, e)
			}
			h.effects[[2]uint64{uint64(cell), e.Offset}] = e
		}
	}
}

func TestRestoredClusterContinuesFromABackupAndReusesNoIDOrOffset(t *testing.T) {
	t.Parallel()
	o, seen := runOriginal(t), history{map[string]string{}, map[[2]uint64]effect{}}
	seen.add(t, o.kept, o.feeds...)
	seen.add(t, o.unfinished)
	seen.add(t, o.lost)
	for _, test := range []struct {
		flags                           []string
		expectedText, expectedErrorCode string
	}{
		{nil, "2 fail with effect_unknown", pb.CodeEffectUnknown},
		{[]string{"--rerun-unfinished"}, "2 unfinished requests run again", ""},
	} {
		c := o.restore(t, test.expectedText, test.flags...)
		isDelivered := c.startWebhookSink()
		require.Equal(t, o.kept, c.submitAll(slices.Collect(maps.Keys(o.kept))))
		for key, accepted := range o.unfinished {
			actual := c.submit(key, true)
			require.Equal(t, [2]string{accepted.RequestID, test.expectedErrorCode}, [2]string{actual.RequestID, actual.ErrorCode})
			if actual.ErrorCode != "" {
				require.Len(t, filterExecutions(o.stages.listExecutions(), "notify", key), 1)
			}
		}
		for key := range o.lost {
			answer, _ := c.Get(c.newContext(), client.Request{Stream: streamName, Key: key})
			require.Equal(t, pb.CodeNotFound, answer.Error.Code)
		}
		resent := c.submitAll(slices.Collect(maps.Keys(o.lost)))
		feeds := [][]effect{c.readFeed(c.admin.Feed(0)), c.readFeed(c.admin.Feed(1))}
		seen.add(t, resent, feeds...)
		for key, actual := range resent {
			require.True(t, slices.ContainsFunc(slices.Concat(feeds...), func(e effect) bool { return e.Key == key && e.Data == actual.Result }), key)
			testwait.Until(t, "the webhook has the outcome of "+key, func() bool { return isDelivered(key) })
		}
		c.kill()
	}
	expectRefusals(t, o)
}

func TestUpStartsARestoredClusterWhichFinishesRequestsWithoutEffects(t *testing.T) {
	t.Parallel()
	binary, stages := clustertest.BuildBinary(t), startStageService(t)
	backupDirectory, layout := t.TempDir(), provision.Layout(t.TempDir())
	runCommand(t, binary, "init", "--config", writeClusterFile(t, reserveAddresses(t, 3), "route: [decode]"), "--output-dir", string(layout))
	c := startCluster(t, binary, layout, stages)
	stages.setBlocked("decode", true)
	accepted := c.submit("unfinished", false)
	runCommand(t, binary, "backup", "--output-dir", backupDirectory, "--url", c.url, "--token", c.adminToken)
	c.kill()
	stages.setBlocked("decode", false)

	// The request keeps the route that it was accepted with.
	clusterFile := writeClusterFile(t, nil, "outcome_feed: true")
	// "vireo up" chooses the address of a spare, as it does those of the members.
	clusterFile = editClusterFile(t, clusterFile, "stages:", "spares: [{name: listed-spare, address: '127.0.0.1:1'}]\nstages:")
	for _, stage := range stageNames {
		clusterFile = editClusterFile(t, clusterFile, "name: "+stage, fmt.Sprintf("name: %s, handler_url: %q", stage, stages.URL+"/"+stage))
	}
	var dataDirectory string
	testwait.Until(t, "no other test has taken an address that the restore chose", func() bool {
		dataDirectory = t.TempDir()
		output := runCommand(t, binary, "restore", "--backup", backupDirectory, "--config", clusterFile, "--output-dir", dataDirectory)
		require.Contains(t, output, "outcome_feed")
		topology, err := os.ReadFile(filepath.Join(provision.Layout(dataDirectory).GetRoleDirectory(pki.RoleLog), config.TopologyFileName))
		require.NoError(t, err)
		require.NotContains(t, string(topology), "listed-spare")
		return pinRestoredAddresses(t, provision.Layout(dataDirectory))
	})
	c.startProcess("up", "up", "--config", clusterFile, "--data-dir", dataDirectory)
	var manifest localcluster.Manifest
	testwait.Until(t, "vireo up serves", func() bool {
		content, err := os.ReadFile(filepath.Join(dataDirectory, localcluster.ManifestFileName))
		return err == nil && json.Unmarshal(content, &manifest) == nil
	})
	c.layout = provision.Layout(dataDirectory)
	c.connect(manifest.URL)

	actual := c.submit("unfinished", true)
	require.Equal(t, [2]string{accepted.RequestID, ""}, [2]string{actual.RequestID, actual.ErrorCode})
	outcomes := c.readFeed(c.admin.OutcomeFeed(0, streamName))
	require.Len(t, outcomes, 1)
	require.NotZero(t, outcomes[0].Offset, "the original may have used the first offsets")
	c.stop("up")
}

// pinRestoredAddresses reports whether the first cell's addresses, which are unreserved once `vireo restore` ends, are still free.
func pinRestoredAddresses(t *testing.T, layout provision.Layout) bool {
	node, err := config.LoadNode(layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	for _, address := range node.Cells[0].ListAddresses() {
		clustertest.PinAddresses(t, address)
		lock, err := net.ListenPacket("udp", address)
		if err != nil {
			return false
		}
		require.NoError(t, lock.Close())
	}
	return true
}

func expectRefusals(t *testing.T, o original) {
	target := filepath.Join(t.TempDir(), "cluster")
	expectRefusal := func(expectedText, backupDirectory, clusterFile string) {
		t.Helper()
		expectFailure(t, expectedText, o.binary, "restore", "--backup", backupDirectory, "--config", clusterFile, "--output-dir", target)
		require.NoDirExists(t, target)
	}
	expectRefusal("expected a directory from `vireo backup`", t.TempDir(), o.clusterFile)
	expectRefusal("the backup has 2", o.backupDirectory, writeClusterFile(t, reserveAddresses(t, 3)))
	for expectedText, edit := range map[string][2]string{
		"name and effect are fixed":             {"idempotent", "none"},
		"is in the cluster but not in the file": {"name: " + streamName, "name: other"},
	} {
		expectRefusal(expectedText, o.backupDirectory, editClusterFile(t, o.clusterFile, edit[0], edit[1]))
	}
	paths, err := filepath.Glob(filepath.Join(o.backupDirectory, "cell-1", "records-*"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	expectRefusal("is damaged", o.backupDirectory, o.clusterFile)
}

func TestDeadlineThatPassesBeforeARestoreFailsTheRequest(t *testing.T) {
	t.Parallel()
	const shortDeadline, uncountedTime = 5 * time.Second, 3 * time.Second
	binary, layout, stages := clustertest.BuildBinary(t), provision.Layout(t.TempDir()), startStageService(t)
	clusterFile := writeClusterFile(t, reserveAddresses(t, 3), "fail_late: true", "min_deadline: 1s")
	runCommand(t, binary, "init", "--config", clusterFile, "--output-dir", string(layout))
	c := startCluster(t, binary, layout, stages)
	c.submit("first", true)
	stages.setBlocked(stageNames[0], true)
	testwait.Until(t, "the request is accepted", func() bool {
		answer, _ := c.Submit(c.newContext(), client.Request{Stream: streamName, Key: "expired", Deadline: shortDeadline, NoWait: true})
		return answer.RequestID != nil
	})
	c.submit("timely", false)
	directory := c.takeBackup()
	c.kill()
	stages.setBlocked(stageNames[0], false)
	time.Sleep(shortDeadline + uncountedTime)

	layout = provision.Layout(t.TempDir())
	runCommand(t, binary, "restore", "--backup", directory, "--config", clusterFile, "--output-dir", string(layout), "--rerun-unfinished")
	c = startCluster(t, binary, layout, stages)
	require.Empty(t, c.submit("timely", true).ErrorCode)
	answer, _ := c.Get(c.newContext(), client.Request{Stream: streamName, Key: "expired"})
	require.Equal(t, pb.CodeDeadlineExceeded, describeAnswer(answer).ErrorCode)
}

func TestRestoreReportsTheObjectsThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	c, _ := startGrowingCluster(t, "24h")
	directory := c.takeBackup()
	c.kill()
	plainFile := writeClusterFile(t, nil)
	storeFile := editClusterFile(t, plainFile, "streams:", "object_store: {url: local}\nstreams:")
	runRestore := func(clusterFile string) string {
		return runCommand(t, c.binary, "restore", "--backup", directory, "--config", clusterFile, "--output-dir", t.TempDir())
	}
	require.NotContains(t, runRestore(plainFile), "large payloads")
	require.Contains(t, runRestore(storeFile), "has no large payloads")
	taken, err := backup.Open(directory)
	require.NoError(t, err)
	taken.Cells[0].LostObjects = []string{"first", "second"}
	require.NoError(t, report.WriteJSON(filepath.Join(directory, "manifest.json"), taken.Manifest))
	require.Contains(t, runRestore(storeFile), "lacks 2 large payloads")
}
