package raftlog_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/storage/raftlog/snapshot"
	"example.com/vireo/internal/sys/testwait"
)

const (
	clusterID   = "test-cluster"
	waitTimeout = 30 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// listState is a list of the first bytes of each entry.
type listState struct {
	Index, Term uint64
	Values      []string
}

const maxValueBytes = 32

// listMachine is a state machine that is durable only as of its last flush.
type listMachine struct {
	path string

	mutex            sync.Mutex
	current, durable listState
	restoreCount     int
	leadingTerm      uint64
	// onApply, if set, is called for each entry that has data.
	onApply func(raftlog.Entry)
}

func (m *listMachine) load(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var state listState
	if err := json.Unmarshal(data, &state); err != nil {
		return err
	}
	m.current, m.durable = state, state
	return nil
}

func (s listState) save(path string) error {
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func (m *listMachine) flush() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.durable = m.current
	return m.durable.save(m.path)
}

func (m *listMachine) Apply(entries []raftlog.Entry) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if entry.Index != m.current.Index+1 {
			return fmt.Errorf("entry %d follows entry %d", entry.Index, m.current.Index)
		}
		m.current.Index, m.current.Term = entry.Index, entry.Term
		if len(entry.Data) == 0 {
			continue
		}
		m.current.Values = append(m.current.Values, string(entry.Data[:min(len(entry.Data), maxValueBytes)]))
		if m.onApply != nil {
			m.onApply(entry)
		}
	}
	return nil
}

func (m *listMachine) StoredIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.current.Index
}

func (m *listMachine) DurablePosition() (index, term uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.durable.Index, m.durable.Term
}

func (m *listMachine) NewSnapshotVerifier(string, bool) snapshot.Verifier {
	return func(context.Context, string) error { return nil }
}

func (m *listMachine) CheckTransferSpace(string) error { return nil }

func (m *listMachine) Snapshot(directory string) (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.durable.Index, errors.Join(os.Mkdir(directory, 0o700), m.durable.save(filepath.Join(directory, "list")))
}

func (m *listMachine) Restore(directory string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.restoreCount++
	return errors.Join(os.Rename(filepath.Join(directory, "list"), m.path), m.load(m.path))
}

func (m *listMachine) Discard() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current, m.durable = listState{}, listState{}
	return m.durable.save(m.path)
}

func (m *listMachine) PrepareLeading(uint64) {}

func (m *listMachine) BeginLeading(term uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leadingTerm = term
}

func (m *listMachine) IsStorageFull() bool { return false }

func (m *listMachine) EndLeading(uint64) { m.BeginLeading(0) }

func (m *listMachine) getLeadingTerm() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.leadingTerm
}

func (m *listMachine) hasValue(value string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Contains(m.current.Values, value)
}

type testNode struct {
	raftlog.Member
	*raftlog.Node
	directory string
	machine   *listMachine
	mux       *transport.Mux
	// cancel is nil while the node is stopped.
	cancel context.CancelFunc
	result chan error
}

func (n *testNode) getLogDirectory() string { return filepath.Join(n.directory, "raft") }

// testCluster runs real nodes over TLS on loopback, in this process.
type testCluster struct {
	t           testing.TB
	credentials *pki.Credentials
	nodes       []*testNode
	seeds       []raftlog.Member
	// configure, if set, adjusts the options of each start.
	configure func(*raftlog.Options)
	// committed holds the values that a leader has applied.
	committed []string
}

// newCluster bootstraps members without starting them.
func newCluster(t testing.TB, memberCount int) *testCluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	c := &testCluster{t: t, committed: []string{"first"}}
	c.credentials, err = authority.Issue(pki.RoleLog)
	require.NoError(t, err)
	for range memberCount {
		c.seeds = append(c.seeds, c.addNode().Member)
	}
	for _, node := range c.nodes {
		require.NoError(t, raftlog.Bootstrap(node.getLogDirectory(), clusterID, node.Name, c.seeds, []byte("first")))
	}
	return c
}

func startCluster(t testing.TB, memberCount int) *testCluster {
	c := newCluster(t, memberCount)
	c.start(c.nodes...)
	c.waitUntilHealthy()
	return c
}

// addNode keeps the node's port bound until its first start.
func (c *testCluster) addNode() *testNode {
	mux, err := transport.Listen("127.0.0.1:0", c.credentials, slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	node := &testNode{
		Member:    raftlog.Member{Name: fmt.Sprintf("log-%d", len(c.nodes)), Address: mux.Addr().String()},
		directory: c.t.TempDir(), mux: mux,
	}
	c.nodes = append(c.nodes, node)
	c.t.Cleanup(func() {
		c.stop(node)
		node.closeMux()
	})
	return node
}

func (n *testNode) closeMux() {
	if n.mux != nil {
		_ = n.mux.Close()
		n.mux = nil
	}
}

func (c *testCluster) tryStart(node *testNode) error {
	logger := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node.Name)
	if node.mux == nil {
		// Another test's outgoing connection can hold the port for a moment.
		testwait.Until(c.t, "the port is free", func() bool {
			var err error
			node.mux, err = transport.Listen(node.Address, c.credentials, logger)
			return err == nil
		})
	}
	node.machine = &listMachine{path: filepath.Join(node.directory, "list")}
	if err := node.machine.load(node.machine.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	options := raftlog.Options{
		Directory: node.getLogDirectory(), ClusterID: clusterID, Name: node.Name, Members: c.seeds, Mux: node.mux,
		Dialer: transport.Dialer{Credentials: c.credentials}, StateMachine: node.machine, Observer: node.machine, Logger: logger,
	}
	if c.configure != nil {
		c.configure(&options)
	}
	running, err := raftlog.Open(options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	node.Node, node.cancel, node.result = running, cancel, make(chan error, 1)
	go func() { node.result <- running.Run(ctx) }()
	return nil
}

func (c *testCluster) start(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, c.tryStart(node))
	}
}

// stop ends nodes without a leadership transfer or a flush.
func (c *testCluster) stop(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		if node.cancel != nil {
			node.cancel()
			require.NoError(c.t, c.waitForExit(node))
		}
	}
}

func (c *testCluster) waitForExit(node *testNode) error {
	c.t.Helper()
	testwait.Until(c.t, node.Name+" exits", func() bool { return len(node.result) > 0 })
	node.cancel()
	node.cancel = nil
	node.closeMux()
	return <-node.result
}

func (c *testCluster) listRunning() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.cancel == nil })
}

func (c *testCluster) listOthers(excluded *testNode) []*testNode {
	return slices.DeleteFunc(c.listRunning(), func(node *testNode) bool { return node == excluded })
}

func (c *testCluster) waitForLeader() (leader *testNode, term uint64) {
	c.t.Helper()
	testwait.Until(c.t, "a node leads", func() bool {
		for _, node := range c.listRunning() {
			if leadingTerm := node.machine.getLeadingTerm(); leadingTerm > term {
				leader, term = node, leadingTerm
			}
		}
		return leader != nil
	})
	return leader, term
}

// waitUntilHealthy returns the leader once every running node is an active voter
// that holds every committed value.
func (c *testCluster) waitUntilHealthy() (leader *testNode) {
	c.t.Helper()
	testwait.Until(c.t, "every running node is a voter with every committed value", func() bool {
		leader, _ = c.waitForLeader()
		for _, node := range c.listRunning() {
			state := node.Status().State
			if state != raftlog.StateLeader && state != raftlog.StateFollower ||
				slices.ContainsFunc(c.committed, func(value string) bool { return !node.machine.hasValue(value) }) {
				return false
			}
		}
		return len(c.seeds) == 1 || leader.CheckSafeToStop("") == nil
	})
	return leader
}

// commit returns once a leader has applied count new entries of sizeBytes.
func (c *testCluster) commit(count, sizeBytes int) {
	c.t.Helper()
	for range count {
		value := fmt.Sprintf("%0*d", maxValueBytes, len(c.committed))
		data := append([]byte(value), make([]byte, max(sizeBytes-len(value), 0))...)
		var leader *testNode
		var term uint64
		testwait.Until(c.t, "the entry is applied", func() bool {
			if leader == nil || leader.machine.getLeadingTerm() != term {
				leader, term = c.waitForLeader()
				leader.Propose(term, data)
			}
			return leader.machine.hasValue(value)
		})
		c.committed = append(c.committed, value)
	}
}

func (c *testCluster) wipe(node *testNode) { node.directory = c.t.TempDir() }

// copyDirectory returns a copy of a stopped node's data.
func (c *testCluster) copyDirectory(node *testNode) string {
	directory := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(node.directory)))
	return directory
}

func waitForReason(t *testing.T, node *testNode, expected string) {
	t.Helper()
	testwait.Until(t, fmt.Sprintf("%s waits because of %q", node.Name, expected), func() bool {
		status := node.Status()
		return status.State == raftlog.StateRecovering && strings.Contains(status.WaitReason, expected)
	})
}
