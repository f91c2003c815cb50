# STR7: 32 small chunked bulk calls filled a gateway's buffers

**Found by** the stress tester. 18 kB of slow bodies got every HTTP submission refused.

**Cause.** A body of unknown length reserved its maximum before it was read, from a limit without a share per stream.

**Fix.** Such a body is charged as it arrives, in single calls too, and each stream has a [share](../gateway-shares.md). The token's access is checked first, so that no caller can use another stream's share.

**Cost.** One stream gets 384 MiB instead of 512. A chunked call can be refused in the middle of its body.

**Test.** `TestChunkedBodyHoldsOnlyTheBuffersThatItHasFilled`, `TestBodiesOfOneStreamLeaveBuffersToOthers`.
