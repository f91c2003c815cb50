package tracing

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	pb "example.com/vireo/api/vireov1"
)

const traceparentPrefix = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-"

func newTestTracer(tb testing.TB, ratio, maxRate float64) *Tracer {
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	tb.Cleanup(receiver.Close)
	tracer, err := New(tb.Context(), Options{Endpoint: receiver.URL, Ratio: ratio, MaxRate: maxRate})
	require.NoError(tb, err)
	tb.Cleanup(func() { _ = tracer.provider.Shutdown(context.WithoutCancel(tb.Context())) })
	return tracer
}

func countSampled(tracer *Tracer, traceparent string, callCount int) (sampledCount int) {
	for range callCount {
		if tracer.Sample(traceparent, "") != nil {
			sampledCount++
		}
	}
	return sampledCount
}

func TestCallerDecidesAndRatioAppliesWithoutOne(t *testing.T) {
	require.Zero(t, countSampled(nil, traceparentPrefix+"01", 10))
	require.Equal(t, 10, countSampled(newTestTracer(t, 0, 100), traceparentPrefix+"03", 10))
	require.Zero(t, countSampled(newTestTracer(t, 1, 100), traceparentPrefix+"02", 10))
	require.Zero(t, countSampled(newTestTracer(t, 0, 100), "", 10))
	require.InDelta(t, 500, countSampled(newTestTracer(t, 0.1, 1000), "", 5000), 150)
}

func TestCallersCannotExceedMaxRate(t *testing.T) {
	require.Equal(t, 1, countSampled(newTestTracer(t, 0, 1e-3), traceparentPrefix+"01", 1000))
}

func TestExportDropsWhatItCannotQueue(t *testing.T) {
	tracer := newTestTracer(t, 1, 1)
	for range 2 * maxQueuedSubmissions {
		tracer.Export(&Submission{})
	}
	require.Len(t, tracer.submissions, maxQueuedSubmissions)
}

func TestStageOutsideTheRouteHasNoSpan(t *testing.T) {
	recorder := tracetest.NewSpanRecorder()
	submission := Submission{StageNames: []string{"scan", "index"}, Reply: &pb.Reply{Outcome: &pb.Outcome{Stages: []*pb.StageTiming{{}, {Attempts: 1}}}}}
	submission.recordSpans(sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder)).Tracer("test"))
	var names []string
	for _, span := range recorder.Ended() {
		names = append(names, span.Name())
	}
	require.Equal(t, []string{"queue index", "run index", "commit", "submit"}, names)
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, options := range map[string]Options{
		`endpoint is "localhost:4318"`: {Endpoint: "localhost:4318", MaxRate: 1},
		"ratio is NaN":                 {Endpoint: "http://localhost", Ratio: math.NaN(), MaxRate: 1},
		"rate is 0":                    {Endpoint: "http://localhost"},
	} {
		_, err := New(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkSampleAboveMaxRate(b *testing.B) {
	tracer := newTestTracer(b, DefaultRatio, DefaultMaxRate)
	for b.Loop() {
		tracer.Sample(traceparentPrefix+"01", "")
	}
}

// BenchmarkTrace builds, encodes and sends the 15 spans of a request with six stages.
func BenchmarkTrace(b *testing.B) {
	tracer := newTestTracer(b, 1, 1)
	submission := &Submission{
		traceparent: traceparentPrefix + "01", Stream: "team", Reply: &pb.Reply{RequestId: &pb.RequestID{}, Outcome: &pb.Outcome{}},
		ReceivedAt: time.Now(), AcceptTime: time.Millisecond, TotalTime: time.Second,
	}
	for range 6 {
		submission.StageNames = append(submission.StageNames, "stage")
		submission.Reply.Outcome.Stages = append(submission.Reply.Outcome.Stages, &pb.StageTiming{QueueUs: 100, RunUs: 100, Attempts: 1})
	}
	const tracesPerExport = DefaultMaxRate * int(exportInterval/time.Second)
	for index := 1; b.Loop(); index++ {
		if submission.recordSpans(tracer.provider.Tracer("benchmark")); index%tracesPerExport == 0 {
			require.NoError(b, tracer.provider.ForceFlush(b.Context()))
		}
	}
}
