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
)

func TestClusterThatRestartsWithoutItsMountWritesNothingToTheMountPoint(t *testing.T) {
	t.Parallel()
	mountPoint := filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	c := startCluster(t, settings{store: "{url: 'file://" + mountPoint + "', sweep_interval: 200ms}", second: "effect: none"})
	require.Never(t, func() bool { return countEntries(t, mountPoint) > 0 }, time.Second, 100*time.Millisecond, "only a write creates the directory")
	c.submitLarge("brief", "swept")
	c.submitLarge("team", "before")
	c.requireResult("team", "before")
	bucket, err := fileblob.OpenBucket(mountPoint, nil)
	require.NoError(t, err)
	defer bucket.Close()
	c.bucket = bucket
	c.waitForObjectCount("brief", "swept", 1) // only the result remains after a sweep
	c.Stop()
	require.NoError(t, os.Rename(mountPoint, mountPoint+"-mounted"))
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	c.start()

	c.submit(client.Request{Stream: "team", Key: "large-output", Payload: []byte("expand"), NoWait: true})
	document := bytes.NewReader(newDocument("during", largeBytes))
	statusCode, _ := c.sendHTTP(http.MethodPost, "team/requests", "during", document)
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Never(t, func() bool { return countEntries(t, mountPoint) > 0 }, 3*time.Second, 100*time.Millisecond)

	require.NoError(t, os.Remove(mountPoint))
	require.NoError(t, os.Rename(mountPoint+"-mounted", mountPoint))
	c.requireResult("team", "before")
}

func countEntries(t *testing.T, directory string) int {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	return len(entries)
}
