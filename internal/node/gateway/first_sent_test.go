package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

func startGatewayWithRetention(t *testing.T, retention time.Duration) (*fakeCell, *testGateway) {
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[0].RetentionUs = retention.Microseconds() })
	return cluster.cell, cluster.startGateway(Options{})
}

// formatHeaders returns the headers of an attempt whose first-sent time is age before the present.
func formatHeaders(key string, age time.Duration) string {
	return fmt.Sprintf("Idempotency-Key: %s\r\nVireo-First-Sent: %s\r\n", key, formatUnixTime(time.Now().Add(-age)))
}

func formatUnixTime(wallTime time.Time) string {
	return fmt.Sprintf("%.6f", float64(wallTime.UnixMicro())/1e6)
}

func TestSubmissionWithoutAKeyIsInvalid(t *testing.T) {
	cell, g := startGatewayWithRetention(t, 24*time.Hour)
	for _, query := range []string{"", "elapsed_ms=1"} {
		response, document := postOnConnection(t, dialAddress(t, g.url), query, "Idempotency-Key:\r\n")
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
		require.Contains(t, document.Error.Message, `-H "Idempotency-Key: `)
	}
	require.Zero(t, cell.countSubmissions())
	_, document := postOnConnection(t, dialAddress(t, g.url), "", "Idempotency-Key: k\r\n")
	require.Equal(t, "succeeded", document.Status, "the default retention needs no first-sent time")
}

func TestShortRetentionRequiresASendTime(t *testing.T) {
	cell, g := startGatewayWithRetention(t, 23*time.Hour)
	connection := dialAddress(t, g.url)
	for query, expected := range map[string]string{"": pb.CodeInvalidRequest, "elapsed_ms=1": pb.CodeResendExpired} {
		_, document := postOnConnection(t, connection, query, "Idempotency-Key: k\r\n")
		require.Equal(t, expected, document.Error.Code)
		require.Contains(t, document.Error.Message, `curl -H "Vireo-First-Sent: `)
	}
	exchange, err := pb.NewRequestsClient(dialClient(t, teamToken, g).Conn()).Exchange(t.Context())
	require.NoError(t, err)
	sendCall := func(firstSentUnixUs int64) *pb.Reply {
		message := &pb.Call{Request: &pb.Request{Stream: "team-a", Key: "k"}, FirstSentUnixUs: firstSentUnixUs}
		require.NoError(t, exchange.Send(&pb.CallBatch{Calls: []*pb.Call{message}}))
		batch, err := exchange.Recv()
		require.NoError(t, err)
		return batch.Replies[0]
	}
	require.Contains(t, sendCall(0).Error.GetMessage(), "first_sent_unix_us")
	require.Zero(t, cell.countRequests())

	require.NotNil(t, sendCall(time.Now().UnixMicro()).RequestId)
	_, document := postOnConnection(t, connection, "elapsed_ms=1", "Idempotency-Key: k\r\n")
	require.Equal(t, "succeeded", document.Status, "a resend without the time still finds its original")
}

func TestAbsentKeyIsAcceptedOnlyNearItsFirstSentTime(t *testing.T) {
	const retention = 40 * time.Hour
	cell, g := startGatewayWithRetention(t, retention)
	connection, sdk := dialAddress(t, g.url), dialClient(t, teamToken, g)
	postOnConnection(t, connection, "", formatHeaders("stored", 0))
	for age, expected := range map[time.Duration]string{
		retention / 2: "behind the gateway's clock", 50 * 365 * 24 * time.Hour / 2: "behind the gateway's clock",
		-retention/4 - time.Minute: "ahead of the gateway's clock", -200 * 365 * 24 * time.Hour: "ahead of the gateway's clock",
	} {
		for query, code := range map[string]string{"": pb.CodeClockSkew, "elapsed_ms=1": pb.CodeResendExpired} {
			response, document := postOnConnection(t, connection, query, formatHeaders("absent", age))
			require.Equal(t, code, document.Error.Code, age)
			require.Contains(t, document.Error.Message, expected)
			require.Empty(t, response.Header.Get("Retry-After"))
			_, document = postOnConnection(t, connection, query, formatHeaders("stored", age))
			require.Equal(t, "succeeded", document.Status, age)
		}
	}
	_, err := sdk.Submit(t.Context(), client.Request{Stream: "team-a", Key: "absent", StartedAt: time.Now().Add(retention).Round(0)})
	require.ErrorContains(t, err, pb.CodeClockSkew)
	require.Equal(t, 1, cell.countRequests())

	for index, age := range []time.Duration{retention/2 - time.Minute, -retention / 4} {
		for _, query := range []string{"", "elapsed_ms=1"} {
			key := fmt.Sprint(index, query)
			_, document := postOnConnection(t, connection, query, formatHeaders(key, age))
			require.Equal(t, "succeeded", document.Status)
			require.False(t, document.Late, "the client's clock does not affect the deadline")
			cell.update(func() {
				require.GreaterOrEqual(t, cell.requests[[2]string{"team-a", key}].submission.MaxAgeUs, (age - time.Millisecond).Microseconds())
			})
		}
	}
}

// The attempts wait in a proxy or a partition, and arrive pipelined on a connection that is in use.
func TestHeldAttemptsOnlyReadTheirKeys(t *testing.T) {
	const retention = time.Second
	cell, g := startGatewayWithRetention(t, retention)
	var held string
	for _, query := range []string{"", "elapsed_ms=1", "elapsed_ms=2"} {
		held += formatPost(query, "held", 1)
	}
	time.Sleep(retention)
	connection := dialAddress(t, g.url)
	postOnConnection(t, connection, "wait=invalid", "")
	sendText(t, connection, held+"GET /healthz HTTP/1.1\r\nHost: vireo\r\nConnection: close\r\n\r\n")
	responses, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(responses), `"code":"clock_skew"`), "%s", responses)
	require.Equal(t, 2, strings.Count(string(responses), `"code":"resend_expired"`), "%s", responses)
	require.Zero(t, cell.countRequests())
}

func TestMalformedFirstSentTimeIsInvalid(t *testing.T) {
	_, g := startGatewayWithRetention(t, 24*time.Hour)
	for _, text := range []string{"yesterday", "-1", "0", "NaN", fmt.Sprint(time.Now().UnixMilli()), "1\r\nVireo-First-Sent: 2"} {
		response, document := postOnConnection(t, dialAddress(t, g.url), "", "Vireo-First-Sent: "+text+"\r\n")
		require.Equal(t, http.StatusBadRequest, response.StatusCode, text)
		require.Contains(t, document.Error.Message, "Vireo-First-Sent")
	}
}

func TestIdleConnectionCostsARequestNoTime(t *testing.T) {
	const retention = 2 * time.Second
	cell, g := startGatewayWithRetention(t, retention)
	connection := dialAddress(t, g.url)
	postOnConnection(t, connection, "wait=invalid", "")
	g.waitForDuration(retention)
	for _, query := range []string{"", "elapsed_ms=1"} {
		_, document := postOnConnection(t, connection, query, formatHeaders("k"+query, 0))
		require.Equal(t, "succeeded", document.Status)
	}
	require.Equal(t, 2, cell.countRequests())
}

func TestRefusalSaysThatItsKeyWasNotChecked(t *testing.T) {
	cell, g := startGatewayWithRetention(t, 24*time.Hour)
	first := g.post("", "k", "x").expect(t, 200, "succeeded")
	g.setRefusal(cell, pb.CodeStreamPaused)
	require.Contains(t, g.post("", "k", "x").expect(t, 503, "refused").body, `"key_checked":false`)
	require.Equal(t, first.RequestID, g.post("elapsed_ms=1", "k", "x").expect(t, 200, "succeeded").RequestID)
	g.setRefusal(cell, "")
	require.Equal(t, first.RequestID, g.post("", "k", "x").expect(t, 200, "succeeded").RequestID)
	require.Equal(t, 1, cell.countRequests())
}
