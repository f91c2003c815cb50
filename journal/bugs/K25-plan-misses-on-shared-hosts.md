# K25: `vireo plan` advises a fleet that misses on shared VMs (open)

**Found.** By developers on VMs. In the simulator, the advised fleet misses on two of ten seeds.

**Cause.** The planner checks three seeds, whose hosts are as slow as the average.

**Fix.** None; more replicas hardly cure these misses. [K16](K16-K25-misses-on-shared-hosts.md) has the attempts and the cost.

**Test.** The expected failure `admission/fleet_misses_on_shared_hosts.py --plan`.
