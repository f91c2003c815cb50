# The checkpoint's path

## Problem

On shared VMs a 150 ms request spent 30 ms outside its handlers, and 11 of them between `redact` and `index`, where a trip to the leader, a commit and a trip back need 4.8.
Without any checkpoint, 720 slots held. But an external stage may get only committed input. [The runs](checkpoint-on-vms.md) have every figure from VMs.

## Options

| option | result by itself | verdict |
| --- | --- | --- |
| 1. The outputs stay in their slot, which waits for the leaders' confirmations and then runs `index` | The median rose from 114 to 128 ms in the pair with quiet hosts | Built as ad6877fe, and reverted |
| 2. Batches of one cell, by a batch key | 51 to 65% on time in the simulator: the queue's window held too few requests of each key | In 20d2601d, and reverted |
| 2. Batches of one cell, by a shard for each cell | It shortened the wait of option 1 from 11 to 8.3 ms in the simulator, which was not enough | The same |
| 2. Each leader's process dispatches its own cell | 35 and 43 ms outside the handlers instead of 30, although two legs and the dispatchers are gone | The same |
| 3. Followers announce a commit | At most 2.2 ms, for 1,800 more packets a second from each follower | **Not built;** see below |
| 4. **Every tight report goes straight to the leader** | 30.2 to 25.4 ms | Kept |
| 4. **The leader's tight work lingers less** | 25.4 to 24.2 ms | Kept |
| 4. Shorter lingers between a client and its gateway | 25.4 to 24.2 ms, but nothing beside the row above | Not kept |
| 4. Entries every 0.75 ms, or no linger of the shard's reports | No gain on busy hosts | Not kept |

Both changes apply only where the shortest round trip is 0.5 ms or more, so one machine behaves as before. They add no message type and no state: the direct copy existed, and was sent for too narrow a range of slack.

They made an old bug easier to meet, [NAE2](bugs/NAE2-paused-leader-blocks-slots.md), which is fixed. The platform's machines use about 1.4 more cores on VMs.

### On one machine

`reference`, alternating on a machine that ran nothing else. Each run has the worst stream on time, the µs per request of log nodes and gateways, and the steal in seconds. None violated a safety rule.

| fleet, seed | 2752578e | c2b6c98d, and below it 6962d99e |
| --- | --- | --- |
| 640 on 16 cores, 732101 | 95.94%, 104, 2; 99.87%, 83, 0; 99.87%, 91, 0 | 99.46%, 101, 1; 99.72%, 90, 0; 99.72%, 92, 0 |
| the same, 732102 | 74.63%, 87, 25; 98.21%, 91, 1; 99.90%, 90, 2 | 7.39%, 130, 119; 99.88%, 88, 0; 99.92%, 80, 0 |
| 760 workers of one stage, 732102 | 91.50%, 162, 32; 94.56%, 160, 73; 50.84%, 164, 114 | 0.00%, 296, 596; 96.87%, 155, 24; 82.76%, 148, 22 |

Every new run with little steal holds at 640, at the same CPU. The workers of one stage met too much steal to compare their shares on time; their CPU did not rise.

## Why the slot's wait loses

The prototype let a span end with an `idempotent` stage. The worker sent each leader its checkpoints, and the leader confirmed those that had committed instead of sending them to a shard. An item without
a confirmation was handed back, and the shard's report of it made the leader send it as usual. A slow leader declined at once. It passed the history checker in four runs on VMs, but was never put into the seeded simulation.

**Wrong guess:** that a longer setup models it. Simulated at 686 slots with `--round-trip 2.7ms --jitter 0.5 --slow-share 0.2`, before the [calibration](simulator-calibration.md), the worst stream had:

| design | seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| as before | 98.4 | 87.4 | 93.9 | 93.9 |
| no checkpoint | 99.7 | 96.1 | 98.6 | 99.1 |
| no checkpoint, and 9 ms more setup at `index` | 98.8 | 92.7 | 97.1 | 97.5 |
| the slot waits, up to 8 ms beyond the usual time | 94.5 | 74.2 | 90.6 | 92.4 |
| up to 20 ms | 95.4 | 79.9 | 87.6 | 92.5 |
| the same, with a shard for each cell | 96.9 | 79.3 | 91.0 | 90.9 |
| leaders dispatch, and no slot waits | 98.4 | 87.8 | 95.1 | 91.7 |

- **Much of the ablation's gain was one commit's tail fewer,** and no design that keeps the promise has that gain.
- A waiting slot is idle, which took 20 to 35 slots. A slow commit then also costs capacity, so it delays the other cells' requests.
- The slot cannot run other work meanwhile. A machine's next free slot is about 20 ms away, and the first stage of a loose batch takes 40.
- An item that is not confirmed in time has waited for nothing, and a stalled request can no longer make up time with a smaller batch at `index`.
- Batches end half as often, so the first queue's mean wait rose from 1.0 to 5.3 ms on VMs.
- On one machine at 660 slots, the worst stream had 98.4% against 99.8%, and the log nodes took 84 µs per request against 78. That is one run each, beside other work.

## A leader's machine is the scarce part

Six of a request's trips start or end there, and two more are its commits' way back. It uses about 2 of its 4 cores, half of them in the tunnel. Both prototypes added 0.3 to 0.5 cores.

| median, ms, seed 71202 | as before | the slot waits | leaders dispatch |
| --- | --- | --- | --- |
| gateway > leader | 1.3 | 1.8 | 2.0 |
| a commit's replication | 2.2 | 3.3 | 3.7 |
| leader > gateway | 1.3 | 1.7 | 1.7 |

Steal differed between those runs, 2.1 against 4.8 and 4.3 cores, but the other seed's run in which leaders dispatch had 2.9 and a replication of 3.3 ms. The slot's prototype also proposed an entry every 0.75 ms, and we did not separate that.
The simulator charged no delay for a packet, so it ranked *leaders dispatch* level with the present design.

**Option 3 was rejected by calculation.** A follower's notice would replace two trips by one, which saves 1.1 ms of each commit. Each follower would tell four shards and a gateway of 600 entries a second, and a shard would receive about 60% more packets.
Shards and gateways would also have to count a quorum, through changes of members, so the promises would no longer rest on the leader alone.

## What stands in the way

| obstacle | measurement |
| --- | --- |
| Twelve trips of 1.1 to 1.3 ms, where the wire needs 0.5 | The network's legs take 16 to 17 of the remaining 24 ms on quiet hosts, so **the goal of 16 ms is missed** even with no linger at all |
| Too little margin for a stall | With 721 burning slots the median is 114 to 125 ms, and a handler's stall of 30 ms is the worst leg of 46% of the late requests. **799 cores hold one seed of three** |
| Hosts withhold CPU | With 12 to 15 platform cores stolen, those legs take 27 ms, and no build holds |
| Machines outside the product | A load generator or the index service on a busy host caused most misses in five of the first set's and the fourth set's nine runs |
