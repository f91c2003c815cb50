package gateway

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttemptAfterATruncatedDownloadIsToldOfTheDamage(t *testing.T) {
	g := startCluster(t, 1).startGatewayWithStore(Options{})
	intact := g.storeResult(3 * downloadPartBytes)
	intactPath := formatResultPath(t, intact)
	intact.Checksum[0]++
	damagedPath := formatResultPath(t, intact)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, g.url+damagedPath, http.NoBody)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+teamToken)
	response, err := g.http.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	require.Equal(t, http.StatusGone, g.send(http.MethodGet, damagedPath, teamToken, "", nil).statusCode)
	require.Equal(t, http.StatusOK, g.send(http.MethodGet, intactPath, teamToken, "", nil).statusCode)
}
