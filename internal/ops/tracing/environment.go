package tracing

import (
	"cmp"
	"log/slog"
	"os"
	"strconv"
	"strings"
)

// LoadOptions returns the defaults, changed by those of OpenTelemetry's environment variables that
// its SDK does not read itself. As its specification requires, an invalid value is logged and ignored.
func LoadOptions(logger *slog.Logger) Options {
	options := Options{Endpoint: os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"), Ratio: DefaultRatio, MaxRate: DefaultMaxRate}
	if base := os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT"); base != "" && options.Endpoint == "" {
		endpoint, err := parseEndpoint(base)
		if err != nil {
			logger.Warn("ignoring OTEL_EXPORTER_OTLP_ENDPOINT", "error", err)
		} else {
			options.Endpoint = endpoint.JoinPath(tracesPath).String()
		}
	}
	exporters := cmp.Or(readKeyword("OTEL_TRACES_EXPORTER"), "otlp")
	if readKeyword("OTEL_SDK_DISABLED") == "true" || !strings.Contains(exporters, "otlp") {
		options.Endpoint = ""
	}
	switch protocol := cmp.Or(readKeyword("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL"), readKeyword("OTEL_EXPORTER_OTLP_PROTOCOL")); protocol {
	case "", "http/protobuf":
	case "grpc":
		options.UsesGRPC = true
	default:
		logger.Warn("ignoring the OTLP protocol; expected http/protobuf or grpc", "protocol", protocol)
	}
	options.Ratio, options.IgnoresParent = readSampler(logger)
	return options
}

func readKeyword(variable string) string {
	return strings.ToLower(strings.TrimSpace(os.Getenv(variable)))
}

func readSampler(logger *slog.Logger) (ratio float64, ignoresParent bool) {
	sampler := readKeyword("OTEL_TRACES_SAMPLER")
	rootSampler, isParentBased := strings.CutPrefix(sampler, "parentbased_")
	switch rootSampler {
	case "":
	case "always_on":
		return 1, !isParentBased
	case "always_off":
		return 0, !isParentBased
	case "traceidratio":
		argument := cmp.Or(readKeyword("OTEL_TRACES_SAMPLER_ARG"), "1")
		ratio, err := strconv.ParseFloat(argument, 64)
		if err == nil && ratio >= 0 && ratio <= 1 {
			return ratio, !isParentBased
		}
		logger.Warn("ignoring OTEL_TRACES_SAMPLER_ARG; expected 0 to 1", "value", argument)
		return 1, !isParentBased
	default:
		logger.Warn("ignoring an unsupported OTEL_TRACES_SAMPLER", "value", sampler)
	}
	return DefaultRatio, false
}
