"""A stage that returns the most frequent words of a text."""

import json
import re
from collections import Counter

from vireo import stage


@stage.per_item
def count_words(item: stage.Item) -> bytes:
    try:
        text = item.payload.decode("utf-8-sig")
    except UnicodeDecodeError:
        raise stage.StageError("the payload is not UTF-8 text") from None
    counts = Counter(re.findall(r"\w+", text.lower()))
    return json.dumps(dict(counts.most_common(10))).encode()


if __name__ == "__main__":
    stage.serve(count_words)
