# PG1: parts bypass the disk and memory budgets

**Found by.** The independent check of [split and join](../parts.md).

**Symptom.** On 128 MiB disks, 200 accepted requests with 2,000 short parts each stopped the cell: none had joined 30 s after the stage's release, and all waited for disk space.
With large disks, 1,000 such requests at a held stage took a log node to 5.8 GB in 12 s, against a budget of 1 GiB.

**Cause.** A split claimed space only for its list. Each part then logs a copy of its parent's accept, and takes about 2 KiB of memory, of which only the payload was counted.
The accepts took the space that the parts needed to end, and nothing is freed before a join.

**Fix.** A list counts as an output of the size of its parts, so the limit of its queue and admission apply. Its disk claim must fit beside those of all open splits.
The same runs then joined all 211 accepted requests in 15 s, and reached 1.8 GB. A split that is denied runs again: 448 executions for those 211.

**What failed.** My first workload returned an effect from a stage without effects. Its requests all failed, which I took for a stall. I dropped a reservation that ended with the parts' accepts because of such a run, so it is unmeasured.

**Remaining.** A retry starts its failed parts without a claim, though they count against later splits. The results of parts are not reserved, so large inline results may still fill a very small disk. Neither was tested.

**Tests.** `TestBacklogWithMorePartsThanTheDiskHoldsDrains`, `TestOpenPartsCountTowardTheByteBudget`.
