# DC3, DC1: completions that would free space waited for space

**Found.** By the tester of HC1's fix. Another file left less space than the next `STATE` needs. Results of 2 KiB that replaced checkpoints (DC3)
or payloads (DC1) of 250 KiB were dropped for good, and the files of expired outcomes stayed.

**Cause.** The free space excludes the next `STATE`, even for a report that shrinks it. Only a new `STATE` releases expired files.

**Fix.** A checkpoint or completion that frees at least its claim may use the space of `STATE`. That alone would let a burst of them overrun a member that
has just begun to write the file. So the bytes that some member has not measured are limited to the room that a member leaves beside the file.

**Open (DC1).** If `STATE` does not fit and the outputs exceed a quarter of what they replace, the cell waits for more disk space or for cancellations.
Logging them could take the space that the log needs. Deleting expired files without a `STATE` needs a format that earlier builds cannot open, and was not tried.

**Cost.** Reports above that limit run again. **Test.** `TestReportsThatShrinkTheStateUseItsDiskSpace`.
