# ZC1: small checkpoints wait on a nearly full disk (open)

**Found by** the tester of the fix of DC4: with 20 MiB free and a backlog of 25 MiB, none of 100 requests with 2-byte outputs finished.

**Cause.** Since that fix, small outputs claim disk space. A first checkpoint frees nothing, so it may not use the room of `STATE`, and the completion that would free the payload is never reached.

**Why it stays open.** No fix has been tried. The fix of DC4 stays, because that bug stopped a whole cell without any fault.

**Test.** `storage/small_checkpoints_wait_for_state_space.py`, an expected failure.
