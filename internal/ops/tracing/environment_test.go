package tracing

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

// loadOptionsWith sets each NAME=VALUE of variables, with the prefix OTEL_.
func loadOptionsWith(t *testing.T, variables string) Options {
	for assignment := range strings.FieldsSeq(variables) {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv("OTEL_"+name, value)
	}
	return LoadOptions(slog.New(slog.DiscardHandler))
}

func TestStandardVariablesSetTheOptions(t *testing.T) {
	const base = "EXPORTER_OTLP_ENDPOINT=http://a.invalid/otlp/ "
	for variables, expected := range map[string]Options{
		base: {Endpoint: "http://a.invalid/otlp/v1/traces", Ratio: DefaultRatio},
		base + "EXPORTER_OTLP_TRACES_ENDPOINT=http://b.invalid/t":         {Endpoint: "http://b.invalid/t", Ratio: DefaultRatio},
		base + "SDK_DISABLED=True":                                        {Ratio: DefaultRatio},
		base + "TRACES_EXPORTER=none":                                     {Ratio: DefaultRatio},
		"EXPORTER_OTLP_ENDPOINT=a:4317 TRACES_SAMPLER=xray":               {Ratio: DefaultRatio},
		"TRACES_SAMPLER=always_off":                                       {IgnoresParent: true},
		"TRACES_SAMPLER=parentbased_traceidratio TRACES_SAMPLER_ARG=0.25": {Ratio: 0.25},
		"TRACES_SAMPLER=traceidratio TRACES_SAMPLER_ARG=NaN":              {Ratio: 1, IgnoresParent: true},
	} {
		t.Run(variables, func(t *testing.T) {
			expected.MaxRate = DefaultMaxRate
			require.Equal(t, expected, loadOptionsWith(t, variables))
		})
	}
}

func TestSpansAreExportedAsTheVariablesSay(t *testing.T) {
	for protocol, path := range map[string]string{"http/protobuf": tracesPath, "grpc": "TraceService/Export"} {
		requests := make(chan string, 1)
		receiver := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			requests <- request.URL.Path + request.Header.Get("Tenant") + string(body)
		}))
		receiver.Config.Protocols = new(http.Protocols)
		receiver.Config.Protocols.SetHTTP1(true)
		receiver.Config.Protocols.SetUnencryptedHTTP2(true)
		receiver.Start()
		t.Cleanup(receiver.Close)
		tracer, err := New(t.Context(), loadOptionsWith(t, "EXPORTER_OTLP_ENDPOINT="+receiver.URL+" EXPORTER_OTLP_PROTOCOL="+protocol+
			" EXPORTER_OTLP_HEADERS=tenant=platform SERVICE_NAME=intake RESOURCE_ATTRIBUTES=region=north TRACES_SAMPLER=always_on"))
		require.NoError(t, err)
		submission := tracer.Sample(traceparentPrefix+"00", "vendor=state")
		submission.Reply = &pb.Reply{}
		submission.recordSpans(tracer.provider.Tracer("test"))
		_ = tracer.provider.Shutdown(context.WithoutCancel(t.Context())) // the receiver's answer is not gRPC
		require.Len(t, requests, 1, protocol)
		request := <-requests
		for _, expected := range []string{path, "platform", "intake", "north", "vendor=state"} {
			require.Contains(t, request, expected, protocol)
		}
	}
}
