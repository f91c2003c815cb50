# The manifest from which scripts/test-collector builds an OpenTelemetry Collector.
dist:
  name: otelcol
  output_path: bin/tools/collector
receivers:
  - gomod: go.opentelemetry.io/collector/receiver/otlpreceiver v0.165.0
exporters:
  - gomod: go.opentelemetry.io/collector/exporter/otlphttpexporter v0.165.0
