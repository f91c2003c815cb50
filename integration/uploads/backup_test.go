package uploads

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/fileblob"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

func (c *testCluster) takeBackup(conn grpc.ClientConnInterface, objects pb.ObjectsClient, directory string) error {
	return backup.Take(c.tb.Context(), pb.NewBackupsClient(conn), backup.TakeOptions{
		Directory: directory, CellCount: 1, MaxBytesPerSecond: 1 << 30, Objects: objects, OnCell: func(int, backup.CellCopy) {},
	})
}

// restoreElsewhere continues in a restored data directory that has been moved, far from the original's objects.
func (c *testCluster) restoreElsewhere(backupDirectory string) {
	c.Stop()
	node, err := config.LoadNode(c.Layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(c.tb, err)
	taken, err := backup.Open(backupDirectory)
	require.NoError(c.tb, err)
	restored := filepath.Join(c.tb.TempDir(), "restored")
	_, err = taken.Restore(c.tb.Context(), provision.Layout(restored), provision.Options{Chain: c.options.Chain, Cells: node.Cells}, backup.Parameters{Time: time.Now()})
	require.NoError(c.tb, err)
	c.options.DataDirectory = filepath.Join(c.tb.TempDir(), "moved")
	require.NoError(c.tb, os.Rename(restored, c.options.DataDirectory))
	c.start()
	bucket, err := fileblob.OpenBucket(c.GetPath("objects"), nil)
	require.NoError(c.tb, err)
	c.bucket = bucket
	c.tb.Cleanup(func() { _ = bucket.Close() })
}

func TestBackupRestoresLargeContentWithoutTheOriginalStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: "{url: local, sweep_interval: 200ms}", second: "effect: none"})
	admin, directory := c.dial(c.AdminToken), t.TempDir()
	_, err := admin.OutcomeFeed(0, "brief").RegisterSink(c.newContext(), "hook")
	require.NoError(t, err)
	c.submitLarge("team", "retained")
	c.requireResult("team", "retained")
	entered, release := c.holdStage("second")
	c.submitLarge("brief", "in-feed")
	<-entered
	release()
	c.waitForObjectCount("brief", "in-feed", 1)
	entered, release = c.holdStage("second")
	c.submitLarge("team", "unfinished")
	<-entered
	require.NoError(t, c.takeBackup(admin.Conn(), pb.NewObjectsClient(admin.Conn()), directory))
	release()

	c.restoreElsewhere(directory)
	c.waitForSweep()
	c.requireResult("team", "retained")
	c.requireResult("team", "unfinished")
	require.NotEmpty(t, c.listObjects("team", "unfinished"), "new objects are inside the data directory")
	countCopies := func() int {
		paths, err := filepath.Glob(c.GetPath("objects/*/*/0/restored/*/0/0/*/*"))
		require.NoError(t, err)
		return len(paths)
	}
	copyCount := countCopies()
	require.True(t, isResultOf(newDocument("in-feed", largeBytes), c.receiveWebhook("hook", "brief").Result))
	testwait.Until(t, "the copy of the delivered result is removed", func() bool { return countCopies() == copyCount-1 })
}

// interruptedCopies runs one of faults in each copy, whose rate it lowers so that the copy cannot end first.
type interruptedCopies struct {
	pb.BackupsClient
	pb.Backups_ReadBackupClient
	faults []func(sourceName string)
}

func (i *interruptedCopies) ReadBackup(ctx context.Context, request *pb.ReadBackupRequest, _ ...grpc.CallOption) (_ pb.Backups_ReadBackupClient, err error) {
	if len(i.faults) == 0 {
		return i.BackupsClient.ReadBackup(ctx, request)
	}
	i.Backups_ReadBackupClient, err = i.BackupsClient.ReadBackup(ctx, &pb.ReadBackupRequest{Cell: request.Cell, MaxBytesPerSecond: 1})
	return i, err
}

func (i *interruptedCopies) Recv() (*pb.BackupPart, error) {
	part, err := i.Backups_ReadBackupClient.Recv()
	if header := part.GetHeader(); header != nil {
		i.faults[0](header.Member)
		i.faults = i.faults[1:]
	}
	return part, err
}

func TestBackupOutlastsTheLossOfItsGatewayAndOfItsSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: localStore})
	// The results are in the ledger, and exceed the first chunk, which no rate delays.
	const inlineCount, inlineBytes = 3, 200 << 10
	for index := range inlineCount {
		key := strconv.Itoa(index)
		require.Nil(t, c.submit(client.Request{Stream: "team", Key: key, Payload: newDocument(key, inlineBytes)}).Error)
	}
	c.submitLarge("team", "large")
	c.requireResult("team", "large")
	restart := func(node *localcluster.Node, stop func() error) {
		require.NoError(t, stop())
		require.NoError(t, node.Start())
	}
	findLogNode := func(name string) *localcluster.Node {
		nodes := c.ListNodes(localcluster.RoleLog)
		return nodes[slices.IndexFunc(nodes, func(node *localcluster.Node) bool { return node.Name == name })]
	}
	conn, directory := c.dial(c.AdminToken).Conn(), t.TempDir()
	copies := &interruptedCopies{BackupsClient: pb.NewBackupsClient(conn), faults: []func(string){
		func(string) {
			for _, gateway := range c.ListNodes(localcluster.RoleGateway) {
				restart(gateway, gateway.Kill)
			}
		},
		func(sourceName string) {
			source := findLogNode(sourceName)
			restart(source, func() error { return source.Terminate(c.newContext()) })
		},
		func(sourceName string) {
			source := findLogNode(sourceName)
			restart(source, source.Kill)
		},
	}}
	retryCount := 0
	require.NoError(t, backup.Take(t.Context(), copies, backup.TakeOptions{
		Directory: directory, CellCount: 1, MaxBytesPerSecond: 1 << 30, Objects: pb.NewObjectsClient(conn),
		OnCell: func(int, backup.CellCopy) {}, OnRetry: func(int, error) { retryCount++ },
	}))
	require.Empty(t, copies.faults)
	require.Positive(t, retryCount)

	c.restoreElsewhere(directory)
	c.requireResult("team", "large")
	for index := range inlineCount {
		answer, err := c.client.Get(c.newContext(), client.Request{Stream: "team", Key: strconv.Itoa(index)})
		require.NoError(t, err)
		require.True(t, isResultOf(newDocument(strconv.Itoa(index), inlineBytes), answer.Result), index)
	}
}

// delayedDownloads calls wait before each download.
type delayedDownloads struct {
	pb.ObjectsClient
	wait func()
}

func (d delayedDownloads) Download(ctx context.Context, request *pb.DownloadRequest, _ ...grpc.CallOption) (pb.Objects_DownloadClient, error) {
	d.wait()
	return d.ObjectsClient.Download(ctx, request)
}

func TestObjectsThatExpireDuringABackupAreCopied(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: "{url: local, sweep_interval: 200ms}"})
	conn := c.dial(c.AdminToken).Conn()
	entered, release := c.holdStage("second")
	c.submitLarge("brief", "expiring")
	<-entered
	require.NoError(t, c.takeBackup(conn, delayedDownloads{pb.NewObjectsClient(conn), sync.OnceFunc(func() {
		release()
		time.Sleep(3 * time.Second) // the retention and ten sweep intervals
	})}, t.TempDir()))
}

// lapsedHolds answers as a leader does that then fails.
type lapsedHolds struct{ grpc.ClientConnInterface }

func (l lapsedHolds) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if method == pb.Backups_HoldObjects_FullMethodName {
		return nil
	}
	return l.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
}

func TestBackupCopiesACellAgainAfterItsHoldHasLapsed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: "{url: local, sweep_interval: 200ms}"})
	conn, directory := c.dial(c.AdminToken).Conn(), t.TempDir()
	c.submitLarge("team", "kept")
	c.requireResult("team", "kept")
	entered, release := c.holdStage("second")
	c.submitLarge("brief", "expiring")
	<-entered
	require.NoError(t, c.takeBackup(lapsedHolds{conn}, delayedDownloads{pb.NewObjectsClient(conn), sync.OnceFunc(func() {
		release()
		c.waitForObjectCount("brief", "expiring", 0)
	})}, directory))
	c.restoreElsewhere(directory)
	c.requireResult("team", "kept")
}

func TestBackupReportsLostObjectsAndRestoresTheOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: localStore})
	for _, key := range []string{"lost", "intact"} {
		c.submitLarge("team", key)
		c.requireResult("team", key)
	}
	for _, name := range c.listObjects("team", "lost") {
		require.NoError(t, os.RemoveAll(filepath.Join(c.GetPath("objects"), name.String())))
	}
	conn, directory := c.dial(c.AdminToken).Conn(), t.TempDir()
	require.ErrorContains(t, c.takeBackup(conn, pb.NewObjectsClient(conn), directory), "lacks 1 objects")
	c.restoreElsewhere(directory)
	c.requireResult("team", "intact")
}

func TestRestoreWithoutContentKeepsLaterObjectsInsideItsDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: localStore})
	conn, directory := c.dial(c.AdminToken).Conn(), t.TempDir()
	require.NoError(t, c.takeBackup(conn, pb.NewObjectsClient(conn), directory))
	c.restoreElsewhere(directory)
	c.submitLarge("team", "later")
	c.requireResult("team", "later")
	c.Stop()
	require.NoDirExists(t, filepath.Join(c.options.DataDirectory, "..", "objects"))
	moved := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(c.options.DataDirectory, moved))
	c.options.DataDirectory = moved
	c.start()
	c.requireResult("team", "later")

	chain := clustertest.GetChain(t, c.dial(c.AdminToken).Admin())
	require.Greater(t, chain.FeatureLevel, feature.AddedCells, "an earlier release would look for the objects elsewhere")
}

func TestFailedRestoreLeavesNoObjectInTheStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: localStore})
	for index := range 24 {
		c.submitLarge("team", strconv.Itoa(index))
		c.requireResult("team", strconv.Itoa(index))
	}
	conn, directory, store := c.dial(c.AdminToken).Conn(), t.TempDir(), t.TempDir()
	require.NoError(t, c.takeBackup(conn, pb.NewObjectsClient(conn), directory))
	copies, err := filepath.Glob(filepath.Join(directory, "objects/*/0/0/*/*"))
	require.NoError(t, err)
	taken, err := backup.Open(directory)
	require.NoError(t, err)
	for _, damaged := range copies {
		require.NoError(t, os.Rename(damaged, damaged+".hidden"))
		require.Error(t, taken.RestoreObjects(t.Context(), &pb.ObjectStore{Url: "file://" + store}, "", backup.Parameters{Time: time.Now()}))
		require.NoError(t, os.Rename(damaged+".hidden", damaged))
	}
	remaining, err := filepath.Glob(filepath.Join(store, "*/*/0/restored/*/0/0/*/*"))
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestRestoreByRootGivesTheObjectsToTheOwnerOfTheStore(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can change an owner")
	}
	const serviceUserID = 65532
	c := startCluster(t, settings{store: localStore})
	c.submitLarge("team", "retained")
	c.requireResult("team", "retained")
	conn, directory, store := c.dial(c.AdminToken).Conn(), t.TempDir(), t.TempDir()
	require.NoError(t, c.takeBackup(conn, pb.NewObjectsClient(conn), directory))
	taken, err := backup.Open(directory)
	require.NoError(t, err)
	require.NoError(t, os.Chown(store, serviceUserID, serviceUserID))
	require.NoError(t, taken.RestoreObjects(t.Context(), &pb.ObjectStore{Url: "file://" + store}, "", backup.Parameters{Time: time.Now()}))
	foreignPaths, err := exec.CommandContext(t.Context(), "find", store, "!", "-uid", strconv.Itoa(serviceUserID)).Output()
	require.NoError(t, err)
	require.Empty(t, string(foreignPaths))

	clusterDirectory, otherDisk := filepath.Join(store, taken.ClusterID), filepath.Join(t.TempDir(), "objects")
	require.NoError(t, os.Rename(clusterDirectory, otherDisk))
	require.NoError(t, os.Symlink(otherDisk, clusterDirectory))
	require.NoError(t, taken.RestoreObjects(t.Context(), &pb.ObjectStore{Url: "file://" + store}, "", backup.Parameters{Time: time.Now()}))
	foreignPaths, err = exec.CommandContext(t.Context(), "find", otherDisk, "!", "-uid", strconv.Itoa(serviceUserID)).Output()
	require.NoError(t, err)
	require.Empty(t, string(foreignPaths), "behind a symbolic link")

	volume := t.TempDir()
	require.NoError(t, os.Chmod(volume, 0o770))
	volumeStore := &pb.ObjectStore{Url: "file://" + volume}
	require.ErrorContains(t, taken.RestoreObjects(t.Context(), volumeStore, "", backup.Parameters{Time: time.Now()}), "the user of the nodes is unknown")
	require.NoError(t, os.Mkdir(filepath.Join(volume, taken.ClusterID), 0o700))
	require.NoError(t, taken.RestoreObjects(t.Context(), volumeStore, "", backup.Parameters{Time: time.Now()}))
}

func TestBackupHasTheObjectsOfACellWhoseChainLacksTheStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{cellCount: 2})
	chain := clustertest.GetChain(t, c.Admin)
	chain.Version++
	chain.ObjectStore = &pb.ObjectStore{Url: "file://" + t.TempDir(), MaxPayloadBytes: 1 << 20, SweepIntervalUs: time.Minute.Microseconds()}
	clustertest.ApplyChain(t, c.Admin, chain)
	testwait.Until(t, "cell 1 has a large result", func() bool {
		answer := c.submit(client.Request{Stream: "team", Payload: []byte("expand")})
		return answer.Status == client.StatusSucceeded && answer.RequestID.Cell == 1
	})

	conn, objectCounts := c.dial(c.AdminToken).Conn(), map[int]int{}
	require.NoError(t, backup.Take(t.Context(), pb.NewBackupsClient(conn), backup.TakeOptions{
		Directory: t.TempDir(), CellCount: 2, MaxBytesPerSecond: 1 << 30, Objects: pb.NewObjectsClient(conn),
		OnCell: func(cell int, copied backup.CellCopy) { objectCounts[cell] = copied.ObjectCount },
	}))
	require.Positive(t, objectCounts[1])
}
