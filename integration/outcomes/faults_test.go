package outcomes

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/internal/sys/testxfail"
)

// recoverFrom starts a new history of the cluster's only cell, from the data of survivor.
func (s *system) recoverFrom(survivor *localcluster.Node) {
	nodes := s.cluster.ListNodes(localcluster.RoleLog, localcluster.RoleGateway)
	for _, node := range nodes {
		if node.IsRunning() {
			require.NoError(s.t, node.Kill())
		}
	}
	output, err := exec.CommandContext(s.t.Context(), s.cluster.GetBinary(), clustertest.ListRecoverArguments(s.t, s.cluster, survivor)...).CombinedOutput()
	require.NoError(s.t, err, string(output))
	for _, node := range append(s.cluster.ListNodes(localcluster.RoleGateway), survivor) {
		require.NoError(s.t, node.Start())
	}
}

func TestCursorPassesARecoveryAndIsRefusedByAnother(t *testing.T) {
	s := startSystem(t)
	first := s.finishRequests(3, 0)
	_, originalCursor := s.readToEnd("")
	testwait.Until(t, "every member has the outcomes", func() bool {
		cell, _ := s.admin.Admin().GetStatus(t.Context(), &pb.GetStatusRequest{})
		var caughtUpCount int
		for _, member := range cell.GetMembers() {
			if member.LagEntries == 0 {
				caughtUpCount++
			}
		}
		return caughtUpCount == 3
	})
	members := s.cluster.ListNodes(localcluster.RoleLog)
	s.recoverFrom(members[0])
	expected := s.finishRequests(2, 0)
	keys, recoveredCursor := s.readToEnd(originalCursor)
	require.Equal(t, expected, keys)

	s.recoverFrom(members[1])
	expected = s.finishRequests(2, 0)
	loss := s.readPage(recoveredCursor, "")
	require.Equal(t, http.StatusGone, loss.statusCode)
	require.Equal(t, pb.CodeCursorDiverged, loss.Error.Code)
	keys, _ = s.readToEnd(loss.Cursor)
	require.Equal(t, append(first[:3:3], expected...), keys)
}

// startLoad submits until stop is called, which returns the keys. Each has an outcome.
func (s *system) startLoad() (stop func() []string) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var submitters sync.WaitGroup
	var keyCount atomic.Uint64
	for range 16 {
		submitters.Go(func() {
			for ctx.Err() == nil {
				number := keyCount.Add(1) - 1
				request := client.Request{Stream: "team", Key: strconv.FormatUint(number, 10), Type: "pdf", Payload: simstage.EncodePayload(number, 64)}
				for s.t.Context().Err() == nil {
					if answer, _ := s.client.Submit(s.t.Context(), request); answer.Status == client.StatusSucceeded || answer.Status == client.StatusFailed {
						break
					}
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	s.t.Cleanup(submitters.Wait)
	return func() (keys []string) {
		cancel()
		submitters.Wait()
		for number := range keyCount.Load() {
			keys = append(keys, strconv.FormatUint(number, 10))
		}
		return keys
	}
}

func TestReaderGetsEachOutcomeOnceWhileLeadersFailUnderLoad(t *testing.T) {
	s := startSystem(t)
	cursor, counts := s.readPage("", "start=now").Cursor, map[string]int{}
	readFor := func(duration time.Duration) {
		for endsAt := time.Now().Add(duration); time.Now().Before(endsAt); {
			received := s.readPage(cursor, "wait_ms=500&limit=200")
			require.Equal(t, http.StatusOK, received.statusCode, received.Error)
			for _, key := range received.listKeys() {
				counts[key]++
			}
			cursor = received.Cursor
		}
	}
	stopLoad := s.startLoad()
	readFor(time.Second)
	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	require.NoError(t, s.cluster.ActivateNewCell(t.Context()))
	for cell, fail := range []func(*localcluster.Node) error{(*localcluster.Node).Pause, (*localcluster.Node).Kill} {
		readFor(time.Second)
		leader, err := s.cluster.FindLeader(t.Context(), cell)
		require.NoError(t, err)
		require.NoError(t, fail(leader))
		readFor(2 * time.Second)
		if leader.IsRunning() {
			require.NoError(t, leader.Resume())
		}
	}
	expected := stopLoad()
	keys, _ := s.readToEnd(cursor)
	for _, key := range keys {
		counts[key]++
	}
	require.Len(t, counts, len(expected))
	for _, key := range expected {
		require.Equal(t, 1, counts[key], key)
	}
	t.Logf("read %d outcomes", len(counts))
}

func TestCursorThatIsRewoundIntoARestartReturnsOnlyLaterOutcomes(t *testing.T) {
	expected, keys := readFromTheMiddleOfARestart(t, func(*localcluster.Node) {})
	require.Equal(t, expected, keys)
}

func TestCursorThatIsRewoundIntoARebootWithoutSynchronizedClocksSkipsNoOutcome(t *testing.T) {
	expected, keys := readFromTheMiddleOfARestart(t, func(member *localcluster.Node) {
		path := filepath.Join(datadir.GetLedgerDirectory(member.DataDirectory), "CLOCK")
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return
		}
		var anchor map[string]json.RawMessage
		require.NoError(t, errors.Join(err, json.Unmarshal(content, &anchor)))
		anchor["boot_id"], anchor["latest_wall_time_ns"] = []byte(`"another"`), []byte("0")
		content, err = json.Marshal(anchor)
		require.NoError(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
	})
	require.Subset(t, keys, expected)
	testxfail.ExpectFailure(t, "NFE3", func(t assert.TestingT) { assert.Equal(t, expected, keys) })
}

// readFromTheMiddleOfARestart returns the keys that have finished after an outage of all members, and those that a reader gets that started during it.
func readFromTheMiddleOfARestart(t *testing.T, prepareMember func(*localcluster.Node)) (expected, keys []string) {
	const outageBeforeStart, outageAfterStart = 2 * time.Second, time.Second
	s := startSystem(t)
	s.finishRequests(3, 0)
	members := s.cluster.ListNodes(localcluster.RoleLog)
	for _, member := range members {
		require.NoError(t, member.Kill())
	}
	time.Sleep(outageBeforeStart)
	startedAt := time.Now()
	time.Sleep(outageAfterStart)
	for _, member := range members {
		prepareMember(member)
		require.NoError(t, member.Start())
	}
	expected = s.finishRequests(2, 0)
	cursor := s.readPage("", "start=now").Cursor
	keys, _ = s.readToEnd(cursor + "~" + strconv.FormatInt(time.Since(startedAt).Milliseconds()+1, 10))
	return expected, keys
}
