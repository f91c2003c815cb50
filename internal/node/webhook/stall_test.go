package webhook

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutLimitsOnlyTheTimeWithoutProgress(t *testing.T) {
	const timeout, chunkBytes = 2 * time.Second, 256 << 10
	for name, isAnswering := range map[string]bool{"slow receiver": true, "silent receiver": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				for startedAt := time.Now(); isAnswering && time.Since(startedAt) < 3*timeout/2; time.Sleep(timeout / 20) {
					_, _ = io.CopyN(io.Discard, request.Body, chunkBytes)
				}
				_, _ = io.Copy(io.Discard, request.Body)
				if !isAnswering {
					<-request.Context().Done()
				}
			}))
			defer server.Close()
			options := newOptions(server.URL)
			options.Timeout = timeout
			r, err := newReceiver(options, func() []string { return nil })
			require.NoError(t, err)
			m := newTestMessage(r, 0, 1)
			m.Data.Result = make([]byte, 40*chunkBytes)
			if err := r.sendRequest(t.Context(), m); isAnswering {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, context.DeadlineExceeded)
			}
		})
	}
}
