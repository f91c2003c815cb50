package retries

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/sys/testwait"
)

func TestDelayedReleaseEndsNoLaterHold(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "scan, effect: transactional")
	require.NoError(t, c.admin.HoldStage(c.newContext(), "scan"))
	var state struct {
		Held        bool
		HoldVersion uint64 `json:"hold_version"`
	}
	c.sendHTTP(c.AdminToken, http.MethodGet, "/v1/stages/scan/hold", http.StatusOK, &state)
	require.Positive(t, state.HoldVersion) // each attempt of the call raises it
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "scan"))
	require.NoError(t, c.admin.HoldStage(c.newContext(), "scan"))
	c.sendHTTP(c.AdminToken, http.MethodDelete, fmt.Sprint("/v1/stages/scan/hold?hold_version=", state.HoldVersion), http.StatusConflict, nil)
	c.sendHTTP(c.AdminToken, http.MethodGet, "/v1/stages/scan/hold", http.StatusOK, &state)
	require.True(t, state.Held)
}

func TestOlderReaderGetsNoOutcomeOfARetry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "scan, effect: transactional")
	c.breakStage("scan")
	c.submitFailing("mail", "key")
	readAsOlderBuild := func(offset uint64) (err error) {
		request := &pb.ReadFeedRequest{Stream: "mail", Offset: offset, FeatureLevel: feature.RetentionIncreases}
		testwait.Until(t, "the feed has a record or refuses the reader", func() bool {
			var page *pb.ReadFeedResponse
			page, err = pb.NewFeedClient(c.admin.Conn()).ReadFeed(c.newContext(), request)
			return len(page.GetEffects()) > 0 || status.Code(err) == codes.FailedPrecondition
		})
		return err
	}
	require.NoError(t, readAsOlderBuild(0))
	c.repairStage("scan")
	c.retry(selectStream("mail"))
	require.Equal(t, client.StatusSucceeded, c.readGeneration("mail", "key", 2).Status)
	require.ErrorContains(t, readAsOlderBuild(1), "level 8 is required")
}
