# DC3, DC1: completions that would free space waited for space

**Found.** By the tester of HC1's fix. Another file left less space than the next `STATE` needs. Results of 2 KiB that replaced checkpoints (DC3)
or payloads (DC1) of 250 KiB were dropped for good, and the files of expired outcomes stayed.

**Cause.** The free space excludes the next `STATE`, even for a report that shrinks it. Only a new `STATE` releases expired files.

**Fix.** A checkpoint or completion that frees at least its claim may use the space of `STATE`. That alone would let a burst of them overrun a member that
has just begun to write the file. So the bytes that some member has not measured are limited to the room that a member leaves beside the file.

The rest of DC1 has [its own entry](DC1-postponed-state-stops-expiry.md).

**Cost.** Reports above that limit run again. **Test.** `TestReportsThatShrinkTheStateUseItsDiskSpace`.
