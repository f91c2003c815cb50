package retries

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

func TestRetryReportsEveryFailureThroughAFailover(t *testing.T) {
	requireCompleteReport(t, func(_ *testCluster, leader *localcluster.Node) error { return leader.Kill() })
}

// The pause outlasts the timeouts of a gateway's call to the cell, and of the client's other calls.
func TestRetryReportsEveryFailureThroughAPauseOfTheCell(t *testing.T) {
	requireCompleteReport(t, func(c *testCluster, _ *localcluster.Node) (err error) {
		for _, node := range c.ListNodes(localcluster.RoleLog) {
			err = errors.Join(err, node.Pause())
		}
		time.Sleep(6 * time.Second)
		for _, node := range c.ListNodes(localcluster.RoleLog) {
			err = errors.Join(err, node.Resume())
		}
		return err
	})
}

// Each pause outlasts the silence after which the client moves its submissions to the other gateway.
func TestRetryReportsEveryFailureThroughAPauseOfItsGateway(t *testing.T) {
	requireCompleteReport(t, func(c *testCluster, _ *localcluster.Node) (err error) {
		for _, node := range c.ListNodes(localcluster.RoleGateway) {
			err = errors.Join(err, node.Pause())
			time.Sleep(500 * time.Millisecond)
			err = errors.Join(err, node.Resume())
			time.Sleep(100 * time.Millisecond)
		}
		return err
	})
}

func TestRetryReportsEveryFailureThroughTheLossOfItsGateway(t *testing.T) {
	requireCompleteReport(t, func(c *testCluster, _ *localcluster.Node) (err error) {
		for _, node := range c.ListNodes(localcluster.RoleGateway) {
			err = errors.Join(err, node.Kill(), node.Start())
		}
		return err
	})
}

func TestRepeatedPageReportsTheRetriesOfItsCall(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 1, "classify, effect: none"), listKeys(5)
	c.breakStage("classify")
	c.submitFailing("mail", keys...)
	c.repairStage("classify")
	require.NoError(t, c.admin.HoldStage(c.newContext(), "classify"))
	// listResults returns the results of all pages as text.
	listResults := func(callID string) (results []string) {
		for query := "?page_size=2&call_id=" + callID; query != ""; {
			var page struct {
				Results       []json.RawMessage
				NextPageToken string `json:"next_page_token"`
			}
			c.sendHTTP(c.Token, http.MethodPost, "/v1/streams/mail/retries"+query, http.StatusOK, &page)
			for _, result := range page.Results {
				results = append(results, string(result))
			}
			if query = ""; page.NextPageToken != "" {
				query = "?page_size=2&call_id=" + callID + "&page_token=" + page.NextPageToken
			}
		}
		return results
	}
	expected := listResults("7")
	require.Len(t, expected, len(keys))
	require.ElementsMatch(t, expected, listResults("7"), "the retries are unfinished")
	c.restartLeader(0)
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "classify"))
	c.requireOneExecution("mail", 2, 0, keys...)
	require.ElementsMatch(t, expected, listResults("7"), "the retries have finished")
	require.Empty(t, listResults("8"))
}

func requireCompleteReport(t *testing.T, injectFault func(c *testCluster, leader *localcluster.Node) error) {
	t.Parallel()
	c, keys := startCluster(t, 1, "classify, effect: none"), listKeys(100)
	c.breakStage("classify")
	c.submitFailing("mail", keys...)
	c.repairStage("classify")
	leader, err := c.FindLeader(c.newContext(), 0)
	require.NoError(t, err)
	request := selectStream("mail")
	request.Rate = 100
	var injector errgroup.Group
	injector.Go(func() error {
		testwait.Until(t, "a part of the page has started", func() bool { return len(c.listFailures(request.Filter)) < len(keys)-10 })
		return injectFault(c, leader)
	})
	assert.Equal(t, map[string]int{"": len(keys)}, c.retry(request))
	require.NoError(t, injector.Wait())
	c.requireOneExecution("mail", 2, 0, keys...)
}
