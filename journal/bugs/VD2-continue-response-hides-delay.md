# VD2: a delayed attempt with `Expect: 100-continue` ran its request again

**Found by** the tester of HD3's fix. With that header, the partitions of HD3 and H4 still ran an `at_most_once` stage twice.

**Cause.** Every write ended the connection's idle time, and net/http writes `100 Continue` before the gateway reads that time.

**Fix.** Only a final response ends the idle time.

**Cost.** Such attempts have the costs of HD3 and H4, like all others.

**Test.** `TestContinueResponseDoesNotEndTheIdleTime`.
