# PS2: shards that are all cut off from the workers keep their stage for 6 s (open)

**Found.** By a fault test that cuts the active shard and the standby off from the workers. The next result took 2.2 s at 6f4d295, and takes 6.3 s now. With only the active shard cut off it takes 0.4 s.

**Probable cause,** from reading the code. A host lacks workers if it has under half of those of the best host (`placement.IsWellLinked`). Workers used to keep a link to the leader, whose host was then the best.
Since they [dial leaders on demand](../control-traffic.md), no third host has a link, so neither shard counts as faulty. The workers dial their seeds only after their links have timed out.

**Not tried.** A worker could keep one link to a seed, at one more connection each. Or it could dial its seeds once all of its shards have been silent for about 1 s, which needs traffic on idle links.

**Test.** The expected failure `known/shards_cut_from_workers_keep_their_stage.py`. It passes with `--control`, and with 6f4d295.
