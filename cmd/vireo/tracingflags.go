package main

import (
	"cmp"
	"context"
	"os"

	"github.com/spf13/cobra"
	"go.opentelemetry.io/otel"

	"example.com/vireo/internal/ops/tracing"
)

const traceEndpointVariable = "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"

// tracingFlags configures a gateway's OpenTelemetry spans.
type tracingFlags struct{ options tracing.Options }

func addTracingFlags(command *cobra.Command) *tracingFlags {
	f, flags := &tracingFlags{}, command.Flags()
	flags.StringVar(&f.options.Endpoint, "trace-endpoint", "", "export OpenTelemetry spans to this OTLP/HTTP `URL` (default: $"+traceEndpointVariable+", or no tracing)")
	flags.Float64Var(&f.options.Ratio, "trace-ratio", tracing.DefaultRatio, "traced `share` of the submissions without a traceparent")
	flags.Float64Var(&f.options.MaxRate, "trace-max-rate", tracing.DefaultMaxRate, "most `traces` per second, including those that callers ask for")
	return f
}

// newTracer returns nil without an endpoint.
func (f *tracingFlags) newTracer(ctx context.Context, environment nodeEnvironment) (tracer *tracing.Tracer, err error) {
	options := f.options
	options.Endpoint, options.NodeName = cmp.Or(options.Endpoint, os.Getenv(traceEndpointVariable)), environment.Name
	if options.Endpoint != "" {
		otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { environment.Logger.Warn("cannot export traces", "error", err) }))
		tracer, err = tracing.New(ctx, options)
	}
	return tracer, err
}
