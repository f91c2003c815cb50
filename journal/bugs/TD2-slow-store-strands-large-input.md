# TD2: a slow store leaves a request with a large input without an outcome

- **Found by** a tester of the recent fixes. It is the rest of [CC7](CC7-slow-store-strands-request.md), and 05b570c has it too.
- **Symptom:** With `timeout: 4s` and a latency of 2.5 s, the first stage had run 12 times after 90 s, and the second never. A payload that N stages read takes 2^N - 1 postponements.
- **Cause:** A postponed request returns to its checkpoint. The earlier stage then stores its output under a new name, and the worker has prefetched the old one.
- **Rejected, without a trial:** A checkpoint at every postponement. It would keep the name, but an input that stays unreadable would never be computed again, which is
  [TD8](TD8-obsolete-input-suspends-payload.md), and 05b570c survives that.
  Finding prefetched content by its checksum would serve only deterministic stages.
- **Fix:** A postponement carries the item's outputs, effects and timings. The leader holds them in memory and resumes the item there, with the same base, like any copy that was delayed in transit.
  After the 1st, 2nd, 4th, 8th, ... postponement it returns to the checkpoint as before. Earlier releases ignore or omit those fields, and keep their behaviour.
- **Cost:** Up to 32 MiB in each leader, and one more transfer of those outputs. Requests beyond that limit return to their checkpoints.
  An input that turns out to be unreadable after N postponements is replaced within N more.
- **Test:** `TestPostponedRequestRestartsAtDoublingIntervalsAndOtherwiseKeepsItsInput`.
