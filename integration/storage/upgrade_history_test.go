//go:build linux

package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/testwait"
)

// removedStageName precedes "audit" in the cluster file, until that replaces it.
const removedStageName = "translate"

// changeHistory is what a cluster had before it got its second cell and the stages of stageNames.
type changeHistory struct {
	storeDirectory string
	// drainingIDs has the IDs of the requests that wait at the removed stage, by key.
	drainingIDs map[string]string
}

// startChangedCluster runs the release with one cell, an object store and another stage, and then
// changes it to two cells and the usual stages. One of each kind of key belongs to the added cell.
func (r *releasedRun) startChangedCluster(t *testing.T, binary string, layout provision.Layout) {
	r.history = changeHistory{storeDirectory: t.TempDir(), drainingIDs: map[string]string{}}
	addresses := reserveAddresses(t, 6)
	addStore := func(path string) string {
		return editClusterFile(t, path, "streams:", fmt.Sprintf("object_store: {url: 'file://%s'}\nstreams:", r.history.storeDirectory))
	}
	replaceAudit := func(path string) string {
		return editClusterFile(t, path, "audit, effect: transactional", removedStageName+", effect: idempotent")
	}
	r.clusterFile = addStore(writeClusterFile(t, addresses))
	runCommand(t, binary, "init", "--config", replaceAudit(addStore(writeClusterFile(t, addresses[:3]))), "--output-dir", string(layout))
	r.cluster = startCluster(t, binary, layout, startStageService(t))
	require.Error(t, r.processes["audit-0"].Wait(), "the chain lacks its stage")
	r.startWorker(removedStageName, 0)
	r.finished = r.submitAll([]string{findMovingKey(routedStreamName + "-moved"), findMovingKey(routedStreamName + largeKeyInfix + "moved")})

	r.stages.setBlocked(removedStageName, true)
	for _, key := range []string{"draining", findMovingKey("draining"), findMovingKey("draining" + largeKeyInfix)} {
		r.history.drainingIDs[key] = r.submit(key, false).RequestID
	}
	r.addCell(replaceAudit(r.clusterFile))
	r.connect(r.url)

	apply := r.addAdminFlags("config", "apply", r.clusterFile)
	expectFailure(t, `stage "audit" has no workers`, binary, apply...)
	r.startWorker("audit", 0)
	testwait.Until(t, "the stages are changed", func() bool { return exec.CommandContext(t.Context(), binary, apply...).Run() == nil })
}

// checkDrainingRequests expects them to finish on the route with which they were accepted.
func (h changeHistory) checkDrainingRequests(c *cluster) {
	if len(h.drainingIDs) > 0 {
		c.startWorker(removedStageName, 0)
	}
	for key, expectedID := range h.drainingIDs {
		actual := c.submit(key, true)
		require.Equal(c.t, expectedID, actual.RequestID, key)
		require.Equal(c.t, "/decode/"+removedStageName+"/store/notify/index", randomWordPattern.ReplaceAllString(actual.Result, ""), key)
		requireWholePayload(c.t, key, actual)
	}
}

func requireWholePayload(t *testing.T, key string, actual outcome) {
	if strings.Contains(key, largeKeyInfix) {
		require.True(t, strings.Contains(actual.Result, string(buildPayload(key))), "the result of %s lacks its payload", key)
	}
}

// appendTornFrame adds the header of a frame, without its payload, to the newest segment of a stopped node's log.
func appendTornFrame(t *testing.T, dataDirectory string) {
	const blockBytes, headerBytes, payloadSizeOffset = 4096, 28, 16
	paths, err := filepath.Glob(filepath.Join(datadir.GetLogDirectory(dataDirectory), "*.wal"))
	require.NoError(t, err)
	segment, err := os.OpenFile(slices.Max(paths), os.O_RDWR, 0)
	require.NoError(t, err)
	defer segment.Close()
	content, err := io.ReadAll(segment)
	require.NoError(t, err)
	header := content[bytes.LastIndex(content, content[:payloadSizeOffset]):]
	frameBytes := headerBytes + int(binary.LittleEndian.Uint32(header[payloadSizeOffset:]))
	endOffset := len(content) - len(header) + (frameBytes+blockBytes-1)/blockBytes*blockBytes
	_, err = segment.WriteAt(header[:headerBytes], int64(endOffset))
	require.NoError(t, err)
}

// interruptSnapshot leaves a copy of the ledger's store as pendingName, and an incomplete download.
func interruptSnapshot(t *testing.T, dataDirectory, pendingName string) {
	ledgerDirectory := datadir.GetLedgerDirectory(dataDirectory)
	require.NoError(t, os.CopyFS(filepath.Join(ledgerDirectory, pendingName), os.DirFS(filepath.Join(ledgerDirectory, "store"))))
	download := filepath.Join(datadir.GetLogDirectory(dataDirectory), raftlog.SnapshotRootName, "incomplete")
	require.NoError(t, os.MkdirAll(download, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(download, "STATE"), []byte("VIREO"), 0o600))
}

func (c *cluster) expectLogNodeRefusal(expectedText, binary, dataDirectory string) {
	expectFailure(c.t, expectedText, binary, "log", "--name", "log-0-1", "--cluster-dir", c.layout.GetRoleDirectory(pki.RoleLog), "--data-dir", dataDirectory)
}

func TestPreviousReleaseRefusesWhatThisOneHasWritten(t *testing.T) {
	clustertest.RunForEachRelease(t, func(t *testing.T, release string) {
		t.Parallel()
		binary, layout := clustertest.BuildPreviousRelease(t, release), provision.Layout(t.TempDir())
		clusterFile, dataDirectory, oldData := writeClusterFile(t, reserveAddresses(t, 3)), layout.GetDataDirectory("log-0-1"), t.TempDir()
		runCommand(t, binary, "init", "--config", clusterFile, "--output-dir", string(layout))
		c := startCluster(t, binary, layout, startStageService(t))
		c.submit("before", true)
		c.kill()
		require.NoError(t, os.CopyFS(oldData, os.DirFS(dataDirectory)))
		c = startCluster(t, clustertest.BuildBinary(t), layout, c.stages)
		c.submit("after", true)
		backupDirectory := c.takeBackup()
		c.stop("log-0-1")
		c.kill()

		backupRefusal, logRefusal := "version is 4", "the log has version 4"
		if release == clustertest.LastRelease {
			backupRefusal, logRefusal = "the backup has format version 4", "the log has format version 4"
		}
		expectFailure(t, backupRefusal, binary, "restore", "--backup", backupDirectory, "--config", clusterFile, "--output-dir", t.TempDir())
		// After a kill, the log can be the only part that this build has written. After a snapshot, the ledger can.
		for expectedText, getDirectory := range map[string]func(string) string{
			logRefusal: datadir.GetLogDirectory, "the store has format version 4": datadir.GetLedgerDirectory,
		} {
			mixed := filepath.Join(t.TempDir(), "data")
			require.NoError(t, os.CopyFS(mixed, os.DirFS(oldData)))
			require.NoError(t, os.RemoveAll(getDirectory(mixed)))
			require.NoError(t, os.Rename(getDirectory(dataDirectory), getDirectory(mixed)))
			c.expectLogNodeRefusal(expectedText, binary, mixed)
		}
	})
}
