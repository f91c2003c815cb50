# X9: a replaced leader could read a finished request as `accepted`

**Found.** By comparing the documents: the history checker calls it a violation, and the guarantees allowed it.

**Cause.** A leader asked a quorum before it answered `not_found`, but answered a read of an unfinished request from memory.

**Fix.** A read that does not wait for the outcome passes the same barrier.

**Cost.** One round trip to the followers for such a read, shared by a batch. In the second before a leader without a quorum steps down, it gets `unknown` instead of `accepted`.

**Test.** `TestLeaderWithoutAMajorityDoesNotReadARequestAsUnfinished`.
