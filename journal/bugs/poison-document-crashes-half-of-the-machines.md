# One document had 6 of 12 machines down

- **Cause:** It takes three crashes to single out a document of a full batch, and `max_attempts` exclusive ones to fail it. Until that has confirmed its stream, each exit counts as one slot against a limit in slots, so nothing delayed the next.
- **Fix:** While three machines that ran it have exited and are not replaced, its next attempt waits, for up to 1 min. It has a rank of its own, so nothing waits behind it.
- **Rejected, without a trial:** Exclusive runs from the second loss on. That saves one crash, but two losses of a zone would make thousands of requests exclusive. Counting shared crashes would use up the attempts of other slots' documents.
- **Limit:** The total is unchanged. Machines that never restart are still lost, at three a minute.
- **Test:** `TestOneDocumentHasAtMostThreeMachinesDownAtATime`.
