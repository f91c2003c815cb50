package uploads

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/fileblob"

	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

func TestClusterThatRestartsWithoutItsMountWritesNothingToTheMountPoint(t *testing.T) {
	t.Parallel()
	mountPoint := filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	c := startCluster(t, settings{store: "{url: 'file://" + mountPoint + "', sweep_interval: 200ms}", second: "effect: none"})
	c.submitLarge("brief", "swept")
	c.submitLarge("team", "before")
	c.requireResult("team", "before")
	bucket, err := fileblob.OpenBucket(mountPoint, nil)
	require.NoError(t, err)
	defer bucket.Close()
	c.bucket = bucket
	// Only the result remains after a sweep, unless that sweep comes after the retention of 1 s.
	testwait.Until(t, "a sweep has removed the payload", func() bool {
		names := c.listObjects("brief", "swept")
		return len(names) == 0 || len(names) == 1 && !names[0].IsPayload()
	})
	c.Stop()
	require.NoError(t, os.Rename(mountPoint, mountPoint+"-mounted"))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	c.start()

	c.submit(client.Request{Stream: "team", Key: "large-output", Payload: []byte("expand"), NoWait: true})
	document := bytes.NewReader(newDocument("during", largeBytes))
	statusCode, _ := c.sendHTTP(http.MethodPost, "team/requests", "during", document)
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	requireStaysEmpty(t, mountPoint, 3*time.Second)

	require.NoError(t, os.Remove(mountPoint))
	require.NoError(t, os.Rename(mountPoint+"-mounted", mountPoint))
	c.requireResult("team", "before")
}

// A store that an earlier release configured, and that no leader has seen since, leaves the same log.
func TestStoreThatNoLeaderHasSeenTakesNoUploadWithoutItsMount(t *testing.T) {
	t.Parallel()
	mountPoint := filepath.Join(t.TempDir(), "store")
	c := startCluster(t, settings{store: "{url: 'file://" + mountPoint + "'}", second: "effect: none"})
	c.submit(client.Request{Stream: "team", Key: "small"})
	c.Stop()
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	c.start()

	c.submit(client.Request{Stream: "team", Key: "large-output", Payload: []byte("expand"), NoWait: true})
	statusCode, _ := c.sendHTTP(http.MethodPost, "team/requests", "during", bytes.NewReader(newDocument("during", largeBytes)))
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	requireStaysEmpty(t, mountPoint, time.Second)

	node, err := config.LoadNode(c.Layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(mountPoint, node.ClusterID), 0o700))
	c.submitLarge("team", "after")
	c.requireResult("team", "after")
}

// requireStaysEmpty does not use require.Never, whose last check can outlast the call.
func requireStaysEmpty(t *testing.T, directory string, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		require.Zero(t, countEntries(t, directory))
	}
}

func countEntries(t *testing.T, directory string) int {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	return len(entries)
}
