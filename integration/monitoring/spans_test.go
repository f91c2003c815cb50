package monitoring

import (
	"encoding/hex"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/sys/testwait"
)

var collectorPath = flag.String("collector", "", "send the spans through this OpenTelemetry Collector; see scripts/test-collector")

const collectorConfiguration = `
receivers: {otlp: {protocols: {http: {endpoint: %q}}}}
exporters: {otlp_http: {endpoint: %q, compression: none}}
service: {telemetry: {metrics: {level: none}}, pipelines: {traces: {receivers: [otlp], exporters: [otlp_http]}}}
`

// spanStore is an OTLP/HTTP receiver.
type spanStore struct {
	mutex sync.Mutex
	// traces holds the spans by trace ID and name.
	traces map[string]map[string]*tracepb.Span
}

func (s *spanStore) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	var export collectorpb.ExportTraceServiceRequest
	if request.URL.Path != "/v1/traces" || proto.Unmarshal(body, &export) != nil {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, resource := range export.ResourceSpans {
		for _, span := range resource.ScopeSpans[0].Spans {
			id := hex.EncodeToString(span.TraceId)
			if s.traces[id] == nil {
				s.traces[id] = map[string]*tracepb.Span{}
			}
			s.traces[id][span.Name] = span
		}
	}
}

// findTrace returns nil until the trace's root, which ends last, has arrived.
func (s *spanStore) findTrace(id string) map[string]*tracepb.Span {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.traces[id]["submit"] == nil {
		return nil
	}
	return s.traces[id]
}

func startReceiver(t *testing.T) (store *spanStore, endpoint string) {
	store = &spanStore{traces: map[string]map[string]*tracepb.Span{}}
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	if *collectorPath == "" {
		return store, server.URL
	}
	address := clustertest.ReserveAddress(t)
	startProgram(t, *collectorPath, "--config", fmt.Sprintf(collectorConfiguration, address, server.URL))
	testwait.Until(t, "the collector listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return store, "http://" + address
}

func TestSpansDescribeASubmissionUnderItsCallersSpan(t *testing.T) {
	store, endpoint := startReceiver(t)
	t.Setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", endpoint)
	_, sdk := startCluster(t, 1)
	const parentID = "00f067aa0ba902b7"
	traceCount := 0
	submit := func(request client.Request, flags string) (answer client.Answer, traceID string) {
		testwait.Until(t, "the request is not refused", func() bool {
			traceCount++
			traceID = fmt.Sprintf("%032x", traceCount)
			request.Stream, request.Traceparent = "imports", "00-"+traceID+"-"+parentID+"-"+flags
			answer, _ = sdk.Submit(t.Context(), request)
			return answer.Status != client.StatusRefused
		})
		return answer, traceID
	}
	waitForTrace := func(id string) (spans map[string]*tracepb.Span) {
		testwait.Until(t, "trace "+id+" arrives", func() bool { spans = store.findTrace(id); return spans != nil })
		return spans
	}
	_, unsampledID := submit(client.Request{Key: "unsampled"}, "00")
	answer, traceID := submit(client.Request{Key: "secret-key"}, "01")
	require.Equal(t, client.StatusSucceeded, answer.Status)
	_, duplicateID := submit(client.Request{Key: "secret-key"}, "01")
	_, conflictID := submit(client.Request{Key: "secret-key", Payload: []byte("other")}, "01")

	spans := waitForTrace(traceID)
	root := spans["submit"]
	require.Equal(t, parentID, hex.EncodeToString(root.ParentSpanId))
	require.Contains(t, root.String(), answer.RequestID.Format())
	require.NotContains(t, fmt.Sprint(spans), "secret-key")
	require.Len(t, spans, 3+2*len(sdk.ListStageNames()))
	require.Less(t, spans["accept"].EndTimeUnixNano, root.EndTimeUnixNano)
	endTime := root.StartTimeUnixNano
	for index, stage := range sdk.ListStageNames() {
		timing := answer.Stages[index]
		queue, run := spans["queue "+stage], spans["run "+stage]
		require.Equal(t, root.SpanId, run.ParentSpanId)
		require.Equal(t, []uint64{endTime, endTime + uint64(timing.QueueUs)*1000, endTime + uint64(timing.QueueUs+timing.RunUs)*1000},
			[]uint64{queue.StartTimeUnixNano, run.StartTimeUnixNano, run.EndTimeUnixNano})
		endTime = run.EndTimeUnixNano
	}
	require.Equal(t, []uint64{endTime, root.EndTimeUnixNano}, []uint64{spans["commit"].StartTimeUnixNano, spans["commit"].EndTimeUnixNano})

	require.NotContains(t, waitForTrace(duplicateID), "run decode")
	require.Equal(t, "conflict", waitForTrace(conflictID)["submit"].Status.Message)
	require.Nil(t, store.findTrace(unsampledID))
}
