"""Two stages in one process."""

from vireo import stage

stage.serve(
    {
        "strip": stage.per_item(lambda item: item.payload.strip()),
        "upper": stage.per_item(lambda item: stage.Result(item.input.upper(), effect=item.input)),
    }
)
