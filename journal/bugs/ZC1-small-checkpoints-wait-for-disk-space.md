# ZC1: small checkpoints waited on a nearly full disk

**Found by** the tester of the fix of DC4: with 20 MiB free and a backlog of 25 MiB, none of 100 requests with 2-byte outputs finished.

**Cause.** Since that fix, small outputs claim disk space. A first checkpoint frees nothing, so it could not use the room of `STATE`, and the completion that would free the payload was never reached.

**Fix.** A checkpoint counts the payload as freed if the whole backlog takes at most a third of the margin at its size. Without that condition, checkpoints could take the room that their completions need.

**Cost.** None. An intent still waits, because its output may be large and cannot be dropped; see [DC1](DC1-postponed-state-stops-expiry.md).

**Test.** `TestSmallFirstCheckpointsUseTheDiskSpaceOfTheState`. The tester's backlog now finishes in 3 s.
