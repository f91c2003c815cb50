package uploads

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/sys/testwait"
)

// submitBriefOnce keeps the request unfinished until its accept is known. Otherwise a stall could outlast the
// retention of its outcome, and the repeated submission would be a second request.
func (c *testCluster) submitBriefOnce(key string, sizeBytes int) {
	c.tb.Helper()
	_, release := c.holdStage("first")
	defer release()
	answer := c.submit(client.Request{Stream: "brief", Key: key, Payload: newDocument(key, sizeBytes), NoWait: true})
	require.Equal(c.tb, client.StatusAccepted, answer.Status, answer.Error)
}

func TestUnreadableResultIsParkedWithoutBlockingOtherWebhooks(t *testing.T) {
	t.Parallel()
	for name, findPath := range map[string]func(c *testCluster) string{
		"store outage": func(c *testCluster) string { return c.GetPath("objects") },
		"lost result": func(c *testCluster) string {
			names := c.listObjects("brief", "large")
			return filepath.Join(c.GetPath("objects"), names[0].String())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, settings{store: "{url: local, sweep_interval: 200ms}"})
			feed := c.dial(c.AdminToken).OutcomeFeed(0, "brief")
			_, err := feed.RegisterSink(c.newContext(), "webhook")
			require.NoError(t, err)
			c.submitBriefOnce("large", largeBytes)
			waitForFeed := func(description string, endOffset, parkedCount uint64) {
				testwait.Until(t, description, func() bool {
					status, err := feed.GetStatus(c.newContext())
					return err == nil && status.EndOffset == endOffset && status.FindSink("webhook").GetParkedCount() == parkedCount
				})
			}
			waitForFeed("the large request has finished", 1, 0)
			c.waitForObjectCount("brief", "large", 1)
			path, hiddenPath := findPath(c), c.GetPath("hidden")
			require.NoError(t, os.Rename(path, hiddenPath))
			c.submitBriefOnce("small", 64)
			waitForFeed("the small request has finished", 2, 0)

			receiveMessage := c.startWebhookSink("webhook", "brief")
			require.Equal(t, "small", receiveMessage().Key)
			waitForFeed("the large result is parked", 2, 1)
			listing, err := exec.CommandContext(c.newContext(), clustertest.BuildBinary(t), "sink", "parked", "list", "--stream", "brief",
				"--url", strings.Join(c.ListGatewayURLs(), ","), "--token", c.AdminToken).CombinedOutput()
			require.NoError(t, err, "%s", listing)

			require.NoError(t, os.RemoveAll(path)) // a node creates the local store when it first opens it
			require.NoError(t, os.Rename(hiddenPath, path))
			result := receiveMessage().Result
			require.True(t, isResultOf(newDocument("large", largeBytes), result))
			require.Regexp(t, `"large" .* `+strconv.Itoa(len(result))+` +"download the result`, string(listing))
			waitForFeed("nothing is parked", 2, 0)
		})
	}
}
