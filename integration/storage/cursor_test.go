//go:build linux

package storage

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

// outcomePage is a response of the routed stream's outcome feed. statusCode is 0 if the gateway did not answer.
type outcomePage struct {
	statusCode int
	Outcomes   []struct {
		Key       string
		RequestID string `json:"request_id"`
	}
	Cursor string
	Error  struct{ Code, Message string }
}

func (c *cluster) fetchOutcomePage(ctx context.Context, cursor string) (page outcomePage) {
	url := fmt.Sprintf("%s/v1/streams/%s/outcomes?wait_ms=100&cursor=%s", c.url, routedStreamName, cursor)
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody) // the URL is valid
	request.Header.Set("Authorization", "Bearer "+c.adminToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return page
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&page) != nil {
		return outcomePage{}
	}
	page.statusCode = response.StatusCode
	return page
}

// readOutcomeKeys returns the keys after cursor, and the cursor after them. It expects no error but an unavailable cell.
func (c *cluster) readOutcomeKeys(cursor string) (keys []string, _ string) {
	testwait.Until(c.t, "the reader is at the end of every feed", func() bool {
		page := c.fetchOutcomePage(c.t.Context(), cursor)
		if page.statusCode == http.StatusServiceUnavailable {
			return false
		}
		require.Equal(c.t, http.StatusOK, page.statusCode, page.Error)
		for _, received := range page.Outcomes {
			keys = append(keys, received.Key)
		}
		cursor = page.Cursor
		return len(page.Outcomes) == 0
	})
	return keys, cursor
}

func TestHTTPCursorSkipsNothingAfterARestoreToFewerCellsAndAnAddition(t *testing.T) {
	t.Parallel()
	c, grownFile := startGrowingCluster(t, "24h")
	directory, cursor := c.takeBackup(), ""
	submitAndRead := func(prefix string) {
		expected := listKeys(routedStreamName+prefix, 12, 1)
		c.submitAll(expected)
		var actual []string
		actual, cursor = c.readOutcomeKeys(cursor)
		require.ElementsMatch(t, expected, actual)
	}
	c.addCell(grownFile)
	submitAndRead("-original")

	addresses := reserveAddresses(t, 6)
	c, _ = c.restoreBackup(directory, writeClusterFile(t, addresses[:3]))
	submitAndRead("-restored")
	c.addCell(writeClusterFile(t, addresses))
	submitAndRead("-added")
	node, err := config.LoadNode(c.layout.GetRoleDirectory(pki.RoleLog))
	require.NoError(t, err)
	require.Len(t, node.HistoryIDs, 1)
}
