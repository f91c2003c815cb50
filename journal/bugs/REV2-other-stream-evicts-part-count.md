# REV2: one stream's document types erased another's part count

- **Found by** the design reviewer.
- **Symptom:** After a neighbour had sent 130 types, 46 of a burst of 60 split requests were late.
- **Cause:** All streams shared 128 classes of part counts, and the oldest was evicted. Over 128 streams with a split did the same.
- **Fix:** A stream's first class at each split is outside that limit. The stream with the most further classes loses one.
  The tables of costs and skips fall back to the stream's class for other types, so they lack this mistake.
- **Tests:** `TestStreamsTypesDoNotEvictAnotherStreamsPartCounts`, `TestEveryStreamKeepsAPartCountAlsoInTheEncoding`.
- **Cost:** The stored model grows with the streams that split. Beyond 255 classes it has further blocks; earlier models have one, and open unchanged.
