# NDH3: a follower that caught up got requests refused as `storage_full`

**Found by.** The tester of the fixes to holds, retries and store access.

**Symptom.** When a paused follower resumed, one or two requests were refused, although the other members had 15 MiB above the reserve.

**Cause.** [NDI3's claim](NDI3-retries-fill-the-disk.md) for new requests deducted the follower's lag, up to a whole margin, as the claim for outputs does. An output then waits, but a request is refused.

**Fix.** For new requests, no member counts as behind the majority. Its measured space still counts.

**Test.** `TestLagOfAMemberDoesNotUseUpTheFreeSpace`.

**Cost.** A follower that is catching up has only its margin for the entries that it has not measured yet.
