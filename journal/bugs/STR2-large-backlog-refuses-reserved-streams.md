# STR2: a backlog of over 131,072 small requests got reserved streams refused

**Found.** By the stress tester. Once the mean size at a stage rose under 200,000 requests, 99% of a reserved stream on another route was refused for lack of memory.

**Cause.** The streams over their share were capped at three quarters of the budget in expected bytes, but their overhead of 2 KiB a request came on top.

**Fix.** The cap covers both. The measured bytes still count in full.

**Tests.** `TestBacklogOfSmallRequestsLeavesTheReservedMemoryFree`, for outputs and for a neighbour's payloads.

**Cost.** While such a backlog holds more than its three quarters, reserved requests can add up to a quarter of the budget to it.
