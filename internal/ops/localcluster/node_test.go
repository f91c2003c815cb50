package localcluster

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

// startScript runs a shell script as a node of an otherwise empty cluster. Its $0 is path.
func startScript(t *testing.T, role Role, script, path string) *Node {
	cluster := &Cluster{
		options:   Options{DataDirectory: t.TempDir(), NoRestart: true, Logger: slog.New(slog.DiscardHandler)},
		exitedCPU: map[Role]time.Duration{},
	}
	require.NoError(t, os.Mkdir(cluster.GetPath("logs"), 0o700))
	t.Cleanup(cluster.Stop)
	node := &Node{Name: "script", Role: role, Command: []string{"/bin/sh", "-c", script, path}}
	require.NoError(t, cluster.addNode(node))
	return node
}

func TestChildrenEndWithTheirNode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	startScript(t, RoleService, `exec >"$0"; sleep 20 && echo survived &`, path)
	fifo, err := os.Open(path)
	require.NoError(t, err)
	defer fifo.Close()
	output, err := io.ReadAll(fifo)
	require.NoError(t, err)
	require.Empty(t, string(output))
}

func TestDrainWaitsForALongBatch(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "finished")
	node := startScript(t, RoleWorker, `trap 'sleep 4; touch "$0"; exit' TERM; echo ready; while :; do sleep 0.1; done`, path)
	testwait.Until(t, "the worker is ready", func() bool { return node.ReadLogTail(1) == "ready" })
	node.cluster.Drain()
	require.FileExists(t, path)
}
