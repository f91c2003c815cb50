"""A stage that costs nothing, for BenchmarkStagePath in internal/node/httpstage."""

from vireo import stage

stage.serve(lambda items: [item.input for item in items])
