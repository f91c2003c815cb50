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
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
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
	flushTimeout         = time.Second
	// traceparentLength is that of version 00, which every later version starts with.
	traceparentLength = 55
)

// Options configures a Tracer.
type Options struct {
	// Endpoint is the URL of an OTLP/HTTP receiver. An empty path means /v1/traces.
	Endpoint string
	// Ratio is the sampled share of the submissions without a traceparent. The others
	// are sampled if their caller's span is.
	Ratio float64
	// MaxRate limits the traces per second, whatever callers ask for.
	MaxRate  float64
	NodeName string
}

// Tracer is safe for concurrent use. A nil Tracer samples nothing.
type Tracer struct {
	ratio       float64
	limiter     *rate.Limiter
	provider    *sdktrace.TracerProvider
	submissions chan *Submission
}

// New returns a tracer that exports nothing until Run.
func New(ctx context.Context, options Options) (*Tracer, error) {
	endpoint, err := url.Parse(options.Endpoint)
	switch {
	case err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https":
		return nil, fmt.Errorf("the trace endpoint is %q; expected an http:// or https:// URL", options.Endpoint)
	case !(options.Ratio >= 0 && options.Ratio <= 1):
		return nil, fmt.Errorf("the trace ratio is %v; expected 0 to 1", options.Ratio)
	case !(options.MaxRate > 0 && options.MaxRate <= maxQueuedSubmissions):
		return nil, fmt.Errorf("the maximum trace rate is %v; expected more than 0 and at most %d", options.MaxRate, maxQueuedSubmissions)
	}
	if strings.Trim(endpoint.Path, "/") == "" {
		endpoint.Path = "/v1/traces"
	}
	exporter, err := otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL(endpoint.String()))
	if err != nil {
		return nil, fmt.Errorf("create the trace exporter: %w", err)
	}
	return &Tracer{
		ratio: options.Ratio, limiter: rate.NewLimiter(rate.Limit(options.MaxRate), max(int(options.MaxRate), 1)),
		submissions: make(chan *Submission, maxQueuedSubmissions),
		provider: sdktrace.NewTracerProvider(
			sdktrace.WithBatcher(exporter, sdktrace.WithBatchTimeout(exportInterval)), sdktrace.WithSampler(sdktrace.AlwaysSample()),
			sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", "vireo"), attribute.String("service.instance.id", options.NodeName)))),
	}, nil
}

// Sample returns a Submission to fill in and pass to Export, or nil if there will be no trace.
func (t *Tracer) Sample(traceparent, tracestate string) *Submission {
	if t == nil {
		return nil
	}
	var isSampled bool
	if len(traceparent) >= traceparentLength {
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
