package profile

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
)

func TestLargeSamplesAndOutputsNeedAnObjectStore(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		document, _ := io.ReadAll(request.Body)
		_, _ = response.Write(document)
	}))
	defer server.Close()
	file, err := config.Parse([]byte(`streams: [{name: team, deadline: 1s}]
stages: [{name: echo, effect: none, protocol: document, max_batch: 2, handler_url: "` + server.URL + `"}]`))
	require.NoError(t, err)
	options := Options{
		File: *file, Samples: []Sample{{Name: "large", Payload: make([]byte, 2<<20)}}, Duration: time.Millisecond,
		Output: io.Discard, Logger: slog.New(slog.DiscardHandler),
	}
	_, err = Measure(t.Context(), options)
	require.ErrorContains(t, err, "object_store")
	options.ObjectStore = &config.ObjectStore{URL: "local"}
	measured, err := Measure(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, 1, measured.Summaries[0].SampleCount)
}
