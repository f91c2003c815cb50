# AE1: a neighbour's flood got a reserved stream refused

Found by the tester of the admission fixes, as a regression of the efficiency of K11. Beside a flood of mixed sizes, 187 of 420 reserved requests were refused, against none before.

- **Cause.** The measured efficiency also shrank the workers of the reserved account. It credits work when that leaves the queue, so the run time of a neighbour's large document probably read as lost throughput.
- **Fix.** The reserved account ignores the efficiency. The same script refuses 0 of 420, and 0 of 1,260 on six workers. Runs on a host so short of CPU that grants expired still had late requests, and then refused a quarter.
- **Failed attempts.** Without the variance term 200 were refused, and without the bound of AE5 82.
- **Cost.** At a stage that is slower than its model, only corrections and lateness trials hold back reserved requests, as before the efficiency. The burst tier still uses it.
- **Test.** `TestEfficiencyDoesNotShrinkTheReservedAccount`.
