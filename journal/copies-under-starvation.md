# Copies of requests on a starved machine

**Problem.** A cluster of 4 cells, 14 dispatchers and 32 machines ran 30,000 requests/s on 8 cores that it shared at a load average of 300, with random pauses of up to 2.6 s.
Three minutes after the last arrival, 1,200 accepted requests were still unfinished, and a few ended each second. The stages held 20,000 items. The dispatchers' heaps grew by 36 MB/s,
mostly with copies in outboxes, and their inventories, which list every copy, took 60 MB/s.

**Cause.** Two rules fed each other:

- A shard takes its workers for silent after 200 ms, also if it was the one that stalled. It then copies its requests to another shard, which is just as slow.
- A sender repeats a transfer to another shard after 16 ms. Only a stage's queue removed duplicates, and a shard that passes its queue on keeps nothing there.

| option | result |
| --- | --- |
| **a worker's ping timeout doubles after each late answer**, as a host's already did at the leader | Chosen. It ends the copying. After a healed partition, the next one takes 0.2 s longer to notice, for 10 s |
| **an outbox that cannot send removes its duplicates whenever it has doubled** | Chosen. It bounds the memory, and costs nothing while transfers leave |
| the leader answers an inventory with the items that are obsolete | Not built. Copies of finished requests still run to their next checkpoint |

**Evidence.** Before, one of three such runs collapsed. With both changes none of 14 did, and the slowest ended 21 s after its last arrival. The machine's other load was not controlled, and
was lower then (about 200), so this is no proof. With 8 cells and 18 dispatchers, an earlier build collapsed in its only run, and the present one in none of four, at a load of 150 to 210. The changes were not run singly. `TestWorkerThatAnswersLateGetsLongerToAnswer` and `TestBlockedOutboxKeepsFewCopiesOfARequest` check each rule.
