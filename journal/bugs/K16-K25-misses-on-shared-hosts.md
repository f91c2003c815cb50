# K16, K25: fleets miss on shared hosts

Found by developers in [runs on VMs](../layouts-on-shared-vms.md). Both are open, and the simulator shows them on `demo` with `--delays shared`, on seeds 1 to 10. With `local` delays, every seed holds.

- **K16.** Four times the lower bound misses on three seeds. On the worst, a 150 ms stream has 5% of its accepted requests late, and a third of all refused.
- **K25.** The fused fleet that `vireo plan` advises for those same delays misses on two, with 95.7% and 93.5%. The planner checks three seeds, whose hosts are as slow as the average.
- **Not tried.** Planning for the slowest hosts. Replicas hardly cure these misses: without fusion, 240 miss one of the planner's seeds as 36 do.
- **Test.** `fleet_misses_on_shared_hosts.py`, an expected failure.
