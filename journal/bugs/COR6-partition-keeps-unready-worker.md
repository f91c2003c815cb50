# COR6, WRK18: a partition whose only worker had lost a service got no other

- **Found by** the core tester and the workers tester.
- **Symptom:** Its requests waited without end, or failed, beside idle workers of another partition.
- **Cause:** The census counted a worker under every stage that it hosts, whether that was ready, failing or neither.
- **Fix:** It omits the stages that are not ready, and counts the failing workers. The others then serve such a partition as guests. See [the census](../usable-capacity.md#partitions).
- **Test:** `TestCensusOmitsAStageThatIsNotReady`, `TestCensusCountsAWorkerAsFailingOnceAllItsSlotsHaveFailed`, `TestPartitionWithOnlyFailingWorkersGetsGuests`.
- **Cost:** One field. Admission counts a guest in both partitions. The guests take about a second to arrive, in which 1 of the script's 100 requests still used up its attempts.
