// Package tracing exports OpenTelemetry spans for a sample of a gateway's submissions.
//
// The spans are built after the last reply, from the gateway's own times and the outcome's
// timings, so no other node does any work for them. Their durations are measured. The
// stages' start times are not: the stages are laid end to end from the submission's arrival,
// and the span "commit" holds all of the time that they do not account for.
package tracing

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"golang.org/x/time/rate"

	pb "example.com/vireo/api/vireov1"
)

// The defaults of Options.
const (
	DefaultRatio   = 0.001
	DefaultMaxRate = 10
)

const (
	// maxQueuedSubmissions wait for their spans to be built. Further ones are dropped.
	maxQueuedSubmissions = 1024
	exportInterval       = 2 * time.Second
	tracesPath           = "/v1/traces"
	flushTimeout         = time.Second
	// traceparentLength is that of version 00, which every later version starts with.
	traceparentLength = 55
)

// Options configures a Tracer.
type Options struct {
	// Endpoint is the URL of an OTLP receiver. An empty path means /v1/traces.
	Endpoint string
	// UsesGRPC selects OTLP/gRPC in place of OTLP/HTTP.
	UsesGRPC bool
	// Ratio is the sampled share of the submissions without a traceparent. The others
	// are sampled if their caller's span is.
	Ratio float64
	// IgnoresParent applies Ratio to submissions with a traceparent too.
	IgnoresParent bool
	// MaxRate limits the traces per second, whatever callers ask for.
	MaxRate  float64
	NodeName string
}

// Tracer is safe for concurrent use. A nil Tracer samples nothing.
type Tracer struct {
	ratio         float64
	ignoresParent bool
	limiter       *rate.Limiter
	provider      *sdktrace.TracerProvider
	submissions   chan *Submission
}

// New returns a tracer that exports nothing until Run.
func New(ctx context.Context, options Options) (*Tracer, error) {
	endpoint, err := parseEndpoint(options.Endpoint)
	switch {
	case err != nil:
		return nil, err
	case !(options.Ratio >= 0 && options.Ratio <= 1):
		return nil, fmt.Errorf("the trace ratio is %v; expected 0 to 1", options.Ratio)
	case !(options.MaxRate > 0 && options.MaxRate <= maxQueuedSubmissions):
		return nil, fmt.Errorf("the maximum trace rate is %v; expected more than 0 and at most %d", options.MaxRate, maxQueuedSubmissions)
	}
	exporter, err := newExporter(ctx, endpoint, options.UsesGRPC)
	if err != nil {
		return nil, fmt.Errorf("create the trace exporter: %w", err)
	}
	// The SDK prefers its options to its variables, so a default is passed only if the variable is not set.
	var batchOptions []sdktrace.BatchSpanProcessorOption
	if os.Getenv("OTEL_BSP_SCHEDULE_DELAY") == "" {
		batchOptions = append(batchOptions, sdktrace.WithBatchTimeout(exportInterval))
	}
	defaults := []attribute.KeyValue{attribute.String("service.name", "vireo"), attribute.String("service.instance.id", options.NodeName)}
	service := resource.NewSchemaless(append(defaults, resource.Environment().Attributes()...)...)
	return &Tracer{
		ratio: options.Ratio, ignoresParent: options.IgnoresParent,
		limiter:     rate.NewLimiter(rate.Limit(options.MaxRate), max(int(options.MaxRate), 1)),
		submissions: make(chan *Submission, maxQueuedSubmissions),
		provider: sdktrace.NewTracerProvider(
			sdktrace.WithBatcher(exporter, batchOptions...), sdktrace.WithSampler(sdktrace.AlwaysSample()), sdktrace.WithResource(service)),
	}, nil
}

func parseEndpoint(text string) (*url.URL, error) {
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("the trace endpoint is %q; expected an http:// or https:// URL", text)
	}
	return endpoint, nil
}

func newExporter(ctx context.Context, endpoint *url.URL, usesGRPC bool) (sdktrace.SpanExporter, error) {
	if usesGRPC {
		return otlptracegrpc.New(ctx, otlptracegrpc.WithEndpointURL(endpoint.String()))
	}
	if strings.Trim(endpoint.Path, "/") == "" {
		endpoint.Path = tracesPath
	}
	return otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL(endpoint.String()))
}

// Sample returns a Submission to fill in and pass to Export, or nil if there will be no trace.
func (t *Tracer) Sample(traceparent, tracestate string) *Submission {
	if t == nil {
		return nil
	}
	var isSampled bool
	if len(traceparent) >= traceparentLength && !t.ignoresParent {
		isSampled = pb.IsSampled(traceparent) // parsing the rest waits for Run
	} else {
		isSampled = rand.Float64() < t.ratio
	}
	if !isSampled || !t.limiter.Allow() {
		return nil
	}
	return &Submission{traceparent: strings.Clone(traceparent), tracestate: strings.Clone(tracestate)}
}

// Export never blocks. The caller must not use submission afterwards.
func (t *Tracer) Export(submission *Submission) {
	select {
	case t.submissions <- submission:
	default:
	}
}

// Run builds and exports spans until ctx is cancelled, and then flushes them for up to flushTimeout.
func (t *Tracer) Run(ctx context.Context) {
	tracer := t.provider.Tracer("example.com/vireo")
	for ctx.Err() == nil || len(t.submissions) > 0 {
		select {
		case submission := <-t.submissions:
			submission.recordSpans(tracer)
		case <-ctx.Done():
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushTimeout)
	defer cancel()
	_ = t.provider.Shutdown(ctx) // traces are diagnostic, and the node is stopping
}
