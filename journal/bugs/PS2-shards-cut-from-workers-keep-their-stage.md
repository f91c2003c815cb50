# PS2: shards that were all cut off from the workers kept their stage for 6 s (fixed)

**Found.** By a fault test that cuts the active shard and the standby off from the workers. The next result took 2.2 s at 6f4d295, and 6.3 s before the fix.

**Cause.** A host lacks workers if it has under half of those of the best host (`placement.IsWellLinked`). Workers used to keep a link to the leader, whose host was then the best.
Once they [dialled leaders on demand](../control-traffic.md), those of a last stage had no third link. So neither shard counted as faulty, and no directory could reach the workers
until their links timed out.

**Fix.** A worker that has links only to its own shards keeps one to a seed (`replica.selectBackupSeed`), normally the one that it asked at its start, which costs no handshake.
If that link closes, it dials one seed, within 3 s like a leader. Three runs each, side by side on a loaded machine: 6.4, 6.8 and 6.8 s before; 2.2, 2.3 and 2.3 s after.

| other option | why not |
| --- | --- |
| every worker keeps a link to a seed | the links to a following stage already have that effect, and the log nodes would get the whole fleet's keepalives |
| dial the seeds after 1 s of silence | it needs more traffic on idle links, and starved shards would set off the fleet's handshakes |

**Limits,** from reading the code. A worker still waits for the links' timeout if the following stage's shards are cut off from it too, or if its backup seed is down: it does not try another.
The coordinator does not see links to another cell's log nodes in reserve, so some of the stage's workers must have its cell as their `--cell`.

**Test.** `internal/core/replica/backup_seed_test.go`.
