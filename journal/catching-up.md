# A member that catches up

## Problem

Wiping a follower dropped the on-time share to 40% for 1.3 s. A restarted follower stayed about 900 entries behind for 6 s. And
with a log of 256 KiB, a learner installed snapshots for 90 s. These had four separate causes.

The figures are from the machine of [commit-latency.md](commit-latency.md), where all nodes share one disk.

## Stuck at the edge of memory

Nine hundred entries are about 64 MiB, the size of the log's in-memory tail. A read from disk ended where the tail began. Under
load the tail had moved on by the time the read was done, so the next entry needed the disk again. The leader's sends and the
follower's own applier both had this fault. A read now extends into the tail.

With `commitbench -fault restart` at 80,000 requests/s, the node did not vote in the 6 s that the run had left. At commit 1fe5e36
it voted after 2.9 s. `TestRestartedFollowerCatchesUpUnderSteadyLoad` fails without the change. The simulation had missed it because
its client proposes only 20 entries a second.

## Snapshots without end

The leader kept at most `MaxLogBytes` for a member. If the last round of a snapshot took longer than that lasted, the member
installed a state that the log no longer reached, and began again. The last round now pins the log until the member has caught
up, has been silent for 5 s, or the log takes a quarter of the available space.

The simulation now sends rounds with the production code, and crashes either side between them. Without the pin,
`TestSnapshotThatOutlastsTheLogIsInstalledOnce` makes no progress in 60 s. With all of these changes, 4,000 new seeds passed at commit 040cd59.

## The wipe itself

`vireo bench` deleted the node's directory at once, on the disk that the survivors sync to. Freeing 64 MiB holds that disk for
25 ms, and a directory has gigabytes. A lost disk does no such thing to other machines, so the local cluster now renames the
directory and frees it gradually. This is a change of the test, not of the product.

## Catching up at full speed

The dip that remained came a second after the node's return, when the leader read and sent old entries as fast as it could. A quarter
of the reference on 230 replicas, with a follower wiped for 2 s; one run each:

| version | steal | late requests | worst second | voter after |
| --- | --- | --- | --- | --- |
| 52fbae6, with a follower's restart later in the run | 71 s | 16,191 | 58.0% | |
| 040cd59, the same | 33 s | 2,443 | 82.6% | |
| 040cd59 | 52 s | 4,098 | 78.8% | 2.5 s |
| old entries at 100 MiB/s plus twice the log's rate | 12 s | 69 | 99.5% | 2.8 s |
| the same | 59 s | 1,008 | 93.7% | 3.1 s |
| the same | 38 s | 1,718 | 92.7% | |
| reads of 4 MiB in steps of 256 KiB, instead of 8 MiB and 1 MiB (786a783) | 22 s | 884 | 96.4% | |
| the same | 11 s | 292 | 97.9% | |

The last column is the time from learner to voter. The steal differs too much to prove the last change. The
remaining dip comes about 1.3 s after the node's start, and we have not found its cause.

At 80,000 requests/s a restarted node now votes after 4.0 s (5.0 s before the smaller reads), so pacing may cost a second or two
there. Pacing stops while nothing commits, since the cell is then idle or is waiting for that member.

A limit of 8 MiB in flight, instead of 64, failed. The learner's frames became smaller, but the slowest commit of the rebuild took 56 ms against
68 ms, and the node did not vote in the 12 s that were left, against 9.8 s.

## What limits it now

At 80,000 requests/s a wiped node took 3.8 s for a snapshot of 560 MB, and 5.7 s for the log after it. It applies that log while new
entries arrive, on the one goroutine of the ledger's writer. A restarted node also verifies its whole log, and after a crash replays up to 5 s of it.
[member-changes.md](member-changes.md) continues at the full load.
