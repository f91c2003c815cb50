package cell_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/testwait"
)

// The test is a gateway that pauses between storing a payload and submitting it.
func TestRemovedPayloadIsNeverAccepted(t *testing.T) {
	c := startCell(t, "none")
	settings := &pb.ObjectStore{Url: "file://" + t.TempDir(), MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000}
	role := c.loadRole(pki.RoleGateway)
	opener := objectstore.NewOpener(role.ClusterID, "")
	require.NoError(t, opener.PrepareStore(t.Context(), &pb.Chain{ObjectStore: settings}))
	store, err := opener.GetStore(t.Context(), &pb.Chain{ObjectStore: settings})
	require.NoError(t, err)
	payload, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), streamName, "key"), strings.NewReader("content"), nil)
	require.NoError(t, err)
	requireRefusal := func(expectedCause string) {
		gateway := c.connectGateway()
		submission := gateway.newSubmission(modeAccept, "key", "")
		submission.Request.PayloadObject = payload
		gateway.send(submission)
		reply := gateway.receiveReply(submission)
		require.Equal(t, pb.Status_STATUS_REFUSED, reply.Status)
		require.Contains(t, reply.Error.Message, expectedCause)
	}
	requireRefusal("has not reached this cell")

	c.addObjectStore(settings)
	testwait.Until(t, "the payload is removed", func() bool {
		_, err := store.ReadAll(t.Context(), streamName, payload)
		return errors.Is(err, objectstore.ErrLost)
	})
	requireRefusal("sweep_interval")
	c.restart()
	requireRefusal("sweep_interval")
}

func (c *testCell) updateChainAt(address string, edit func(*pb.Chain) error) {
	conn, err := control.NewLogNodeConn(transport.Dialer{Credentials: c.loadRole(pki.RoleGateway).Credentials}, address)
	require.NoError(c.t, err)
	defer conn.Close()
	_, err = control.UpdateChain(c.t.Context(), pb.NewAdminClient(conn), false, edit)
	require.NoError(c.t, err)
}

func (c *testCell) addObjectStore(settings *pb.ObjectStore) (edited *pb.Chain) {
	c.updateChainAt(c.address, func(chain *pb.Chain) error {
		chain.ObjectStore, edited = settings, chain
		return nil
	})
	return edited
}

// writeObject stores an object of cell that no request refers to.
func writeObject(t *testing.T, store *objectstore.Store, cell int) (isRemoved func() bool) {
	object, err := store.Write(t.Context(), objectname.New(store.GetOwner(cell), streamName, "key"), strings.NewReader("content"), nil)
	require.NoError(t, err)
	return func() bool {
		_, err := store.ReadAll(t.Context(), streamName, object)
		return errors.Is(err, objectstore.ErrLost)
	}
}

func TestCellThatWasNeverAddedRemovesNoObject(t *testing.T) {
	c := startCell(t, "none")
	chain := c.addObjectStore(&pb.ObjectStore{Url: "file://" + t.TempDir(), MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000})
	cluster, directory, ports := c.loadRole(pki.RoleLog), t.TempDir(), new(localcluster.PortSet)
	t.Cleanup(ports.ReleaseAll)
	address, err := ports.ReserveAny()
	require.NoError(t, err)
	members := []config.Member{{Name: "unadded", Address: address}}
	cluster.Cells, cluster.AddedCellCount, chain.Version = append(cluster.Cells, config.Cell{Members: members}), 1, 1
	require.NoError(t, cell.Bootstrap(directory, cell.BootstrapOptions{ClusterID: cluster.ClusterID, Cell: 1, CellCount: 1, Name: "unadded", Members: members, Chain: chain}))
	node, err := cell.Open(cell.Options{
		Cluster: cluster, Name: "unadded", DataDirectory: directory, Dialer: transport.Dialer{Credentials: cluster.Credentials}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- node.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	c.updateChainAt(address, func(*pb.Chain) error { return nil }) // waits for its election

	store, err := objectstore.NewOpener(cluster.ClusterID, "").GetStore(t.Context(), chain)
	require.NoError(t, err)
	isRemoved := writeObject(t, store, 1)
	for range 10 {
		testwait.Until(t, "the active cell sweeps", writeObject(t, store, 0))
	}
	require.False(t, isRemoved())
}

func TestSweepContinuesAfterUndeletableObjects(t *testing.T) {
	const undeletableCount = 100
	c := startCell(t, "none")
	owner := objectname.Owner{ClusterID: c.loadRole(pki.RoleLog).ClusterID}
	var lastDeletionCount, refusalCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodGet:
			fmt.Fprint(response, "<ListBucketResult>")
			for nonce := range uint64(undeletableCount + 1) {
				fmt.Fprintf(response, "<Contents><Key>%s</Key><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>", objectname.Name{Owner: owner, Nonce: nonce})
			}
			fmt.Fprint(response, "</ListBucketResult>")
		case strings.HasSuffix(request.URL.Path, objectname.Name{Owner: owner, Nonce: undeletableCount}.String()):
			if request.Method == http.MethodDelete {
				lastDeletionCount.Add(1)
			}
		default:
			if strings.HasSuffix(request.URL.Path, objectname.Name{Owner: owner}.String()) {
				refusalCount.Add(1)
			}
			response.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(server.Close)
	url := "s3://bucket?region=test&anonymous=true&use_path_style=true&endpoint=" + server.URL
	c.addObjectStore(&pb.ObjectStore{Url: url, MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000})
	testwait.Until(t, "eight sweeps have deleted the last listed object", func() bool { return lastDeletionCount.Load() >= 8 })
	require.Less(t, refusalCount.Load(), lastDeletionCount.Load()-2, "an undeletable object is postponed")
}

func (c *testCell) forceRecovery(t *testing.T) {
	entry, err := ledger.NewDataLossEntry(time.Now()).MarshalVT()
	require.NoError(t, errors.Join(err, raftlog.ForceRecovery(datadir.GetLogDirectory(c.layout.GetDataDirectory(c.name)), nil, 0, entry)))
}

func TestRecoveredLogRemovesObjectsWithoutPermissionToWrite(t *testing.T) {
	c := startCell(t, "none")
	name := objectname.Name{Owner: objectname.Owner{ClusterID: c.loadRole(pki.RoleLog).ClusterID}}
	var isListed, isDeleted atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPut:
			response.WriteHeader(http.StatusForbidden)
		case request.Method == http.MethodDelete:
			isDeleted.CompareAndSwap(false, strings.HasSuffix(request.URL.Path, name.String()))
		case isListed.Load():
			fmt.Fprintf(response, "<ListBucketResult><Contents><Key>%s</Key><LastModified>%s</LastModified></Contents></ListBucketResult>",
				name, time.Now().UTC().Format(time.RFC3339Nano))
		default:
			fmt.Fprint(response, "<ListBucketResult></ListBucketResult>")
		}
	}))
	t.Cleanup(server.Close)
	url := "s3://bucket?region=test&anonymous=true&use_path_style=true&endpoint=" + server.URL
	c.addObjectStore(&pb.ObjectStore{Url: url, MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000})
	c.stop()
	c.forceRecovery(t)
	isListed.Store(true)
	c.start()
	testwait.Until(t, "the recovered log sweeps", isDeleted.Load)
}

func TestLogFromBeforeAForcedRecoveryRemovesNoObject(t *testing.T) {
	c := startCell(t, "none")
	chain := c.addObjectStore(&pb.ObjectStore{Url: "file://" + t.TempDir(), MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000})
	store, err := objectstore.NewOpener(c.loadRole(pki.RoleLog).ClusterID, "").GetStore(t.Context(), chain)
	require.NoError(t, err)
	c.stop()
	dataDirectory, oldDirectory := c.layout.GetDataDirectory(c.name), filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(dataDirectory)))
	c.forceRecovery(t)
	c.start()
	testwait.Until(t, "the recovered log sweeps", writeObject(t, store, 0))

	c.stop()
	require.NoError(t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(oldDirectory, dataDirectory)))
	c.start()
	connectAdmin(t, c)
	require.Never(t, writeObject(t, store, 0), 2*time.Second, 50*time.Millisecond)

	markers := filepath.Join(strings.TrimPrefix(chain.ObjectStore.Url, "file://"), store.GetOwner(0).ClusterID, "0", "generations-0")
	require.NoError(t, os.RemoveAll(markers))
	testwait.Until(t, "the old log sweeps once the marker is deleted", writeObject(t, store, 0))
}

func TestRecoveredLogKeepsOnlyTheObjectsThatItLacksAtItsFirstSweep(t *testing.T) {
	c, directory := startCell(t, "none"), t.TempDir()
	chain := c.addObjectStore(&pb.ObjectStore{Url: "file://" + directory, MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000})
	store, err := objectstore.NewOpener(c.loadRole(pki.RoleLog).ClusterID, "").GetStore(t.Context(), chain)
	require.NoError(t, err)
	c.stop()
	isFormerRemoved := writeObject(t, store, 0)
	c.forceRecovery(t)
	c.start()
	testwait.Until(t, "the recovered log sweeps", writeObject(t, store, 0))

	// To the next leader, this looks like an object that predates the recovery and has expired since.
	c.stop()
	path := writeOldObject(t, store, directory)
	c.start()
	testwait.Until(t, "the expired object is removed", func() bool { _, err := os.Stat(path); return err != nil })
	testwait.Until(t, "another sweep has run", writeObject(t, store, 0))
	require.False(t, isFormerRemoved())
}

func TestFormerObjectIsRemovedADayAfterTheRecovery(t *testing.T) {
	c, directory := startCell(t, "none"), t.TempDir()
	chain := c.addObjectStore(&pb.ObjectStore{Url: "file://" + directory, MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000})
	store, err := objectstore.NewOpener(c.loadRole(pki.RoleLog).ClusterID, "").GetStore(t.Context(), chain)
	require.NoError(t, err)
	c.stop()
	path := writeOldObject(t, store, directory)
	entry, err := ledger.NewDataLossEntry(time.Now().Add(-25 * time.Hour)).MarshalVT()
	require.NoError(t, errors.Join(err, raftlog.ForceRecovery(datadir.GetLogDirectory(c.layout.GetDataDirectory(c.name)), nil, 0, entry)))
	c.start()
	testwait.Until(t, "the object is removed", func() bool { _, err := os.Stat(path); return err != nil })
}

// writeOldObject stores an unreferenced object with a time of two days ago, and returns its path in directory.
func writeOldObject(t *testing.T, store *objectstore.Store, directory string) string {
	object, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), streamName, "key"), strings.NewReader("content"), nil)
	require.NoError(t, err)
	path := filepath.Join(directory, object.Name)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-48*time.Hour)))
	return path
}

func TestOnlyTheFirstLeaderCreatesTheClusterDirectory(t *testing.T) {
	c, store := startCell(t, "none"), t.TempDir()
	directory := filepath.Join(store, c.loadRole(pki.RoleLog).ClusterID)
	c.addObjectStore(&pb.ObjectStore{Url: "file://" + store, MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000})
	require.DirExists(t, directory)
	opened, err := objectstore.NewOpener(filepath.Base(directory), "").GetStore(t.Context(), &pb.Chain{ObjectStore: &pb.ObjectStore{Url: "file://" + store}})
	require.NoError(t, err)
	testwait.Until(t, "the leader has swept", writeObject(t, opened, 0))
	c.stop()
	require.NoError(t, os.RemoveAll(directory))
	c.start()
	c.updateChainAt(c.address, func(*pb.Chain) error { return nil }) // waits for its election
	require.Never(t, func() bool { _, err := os.Stat(directory); return err == nil }, time.Second, 50*time.Millisecond)
}

// Otherwise an accept could overflow into a later entry, and the sweep would find no reference to its payload.
func TestFenceOfASweepFollowsTheAcceptsOfItsPass(t *testing.T) {
	c := startCell(t, "none")
	g := c.connectGateway()
	count, err := c.node.CountRecordsBehindFence(func() { g.send(g.newSubmission(wire.SubmissionMode_SUBMISSION_MODE_ACCEPT, "key", "payload")) })
	require.NoError(t, err)
	require.Zero(t, count)
}
