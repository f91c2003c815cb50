package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"
	"go.opentelemetry.io/otel"

	"example.com/vireo/internal/ops/tracing"
)

// tracingFlags configures a gateway's OpenTelemetry spans. They override the OTEL_* variables.
type tracingFlags struct {
	command *cobra.Command
	options tracing.Options
}

func addTracingFlags(command *cobra.Command) *tracingFlags {
	f, flags := &tracingFlags{command: command}, command.Flags()
	flags.StringVar(&f.options.Endpoint, "trace-endpoint", "",
		"export OpenTelemetry spans to this OTLP `URL` (default: from the OTEL_* variables, or no tracing)")
	flags.Float64Var(&f.options.Ratio, "trace-ratio", tracing.DefaultRatio, "traced `share` of the submissions without a traceparent")
	flags.Float64Var(&f.options.MaxRate, "trace-max-rate", tracing.DefaultMaxRate, "most `traces` per second, including those that callers ask for")
	return f
}

// newTracer returns nil without an endpoint.
func (f *tracingFlags) newTracer(ctx context.Context, environment nodeEnvironment) (tracer *tracing.Tracer, err error) {
	options := tracing.LoadOptions(environment.Logger)
	options.Endpoint, options.MaxRate, options.NodeName = cmp.Or(f.options.Endpoint, options.Endpoint), f.options.MaxRate, environment.Name
	if f.command.Flags().Changed("trace-ratio") {
		options.Ratio, options.IgnoresParent = f.options.Ratio, false
	}
	if options.Endpoint != "" {
		otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { environment.Logger.Warn("cannot export traces", "error", err) }))
		tracer, err = tracing.New(ctx, options)
	}
	return tracer, err
}
