# K25: `vireo plan` advises a fleet that misses on shared VMs (open)

**Found.** By developers on VMs. In the simulator, the advised fleet misses on two of ten seeds.

**Cause.** The planner checks three seeds, whose hosts are as slow as the average.

**Fix.** None; more replicas hardly cure these misses. [K16](K16-K25-misses-on-shared-hosts.md) has the attempts and the cost.

**After [the calibration](../simulator-calibration.md),** the seeds have hosts of median load, and the advised fleet misses five of ten, with 98.1 to 98.9%.

**A false alarm.** When fused groups were removed, the script lost its `--fuse`, and `plan` found no fleet at all. That was no new delay: on the planner's third seed, 240 single-stage replicas give the
worst stream 98.80% with 6f4d295 and with lingering alike. The script has its `--fuse` again, and `plan` now falls back to machines that host all stages.

**Test.** The expected failure `admission/fleet_misses_on_shared_hosts.py --plan`.
