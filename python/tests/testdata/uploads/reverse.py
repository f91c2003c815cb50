"""A stage that reverses its payload."""

from vireo import stage


@stage.per_item
def reverse_payload(item: stage.Item) -> bytes:
    return item.payload[::-1]


stage.serve(reverse_payload)
