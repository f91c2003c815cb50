# K12: a neighbour voided a reservation

Found by the property test, and pinned by the admission tester. 12 to 84 of 375 reserved requests were refused or late.

- **Cause.** A neighbour's costly documents raised the shared cost curve, so each reserved request was charged as up to hundreds.
- **Fix.** A rise of the shared curve is not charged (`shared_costs.go`). This is partial: the script still has 0 to 14 misses. In one run they were late by up to 19 s, probably in batches with documents whose cost was not yet known.
- **Cost.** A stream whose own documents get costlier at the same size, and move the shared curve, shrinks all reservations at a full stage.
- **Tests.** `TestRiseOfSharedCostsKeepsTheReservation`.

## Two further causes

- **Unknown costs filled batches.** A new stream's queued documents kept their guessed cost, and ran in full batches. Their batches now grow with the evidence, and the queued ones are predicted anew (`unmeasured.go`). The script had 0 to 41 misses in ten runs before, and 0 to 4 in eight after. A new stream's first burst pays a few more setups. `unmeasured_test.go` shows both.
- **A refused flood stayed reserved.** Only admitted requests used up the bucket, so all of a flood competed in the reserved tier and raised its margin. Refused ones now count. The others' loss on `varied-42` fell from 20% to none. `TestRefusedFloodClaimsNoMoreThanItsReservation` shows it.
- **Failed attempts.** A longer limit, or no margin, for streams of a low rank gained nothing.
- **Remains.** These fixes gained nothing on the unseen seeds 7001 to 7052: `isolated` fails on the same 6 of 51 with and without them. On `varied-49`, a stream's own spike meets the start of a flood while both are bursts.

## Hidden queues, lost workers and spikes

Seven failures among the seeds 9001 to 9190 had these causes, as far as they were traced.

- **A restricted stream's queue had no bound.** It is in no backlog, and blocked its stream only once it was late. It then returned to the shared queue. It now blocks from half of its deadline. On 9011, with K11's fixes too, the flood has no late request instead of 2,295. The others' worst interval loses 1% to 19% instead of 34%, so it still fails. `TestRestrictedStreamIsBlockedBeforeItsQueueIsLate` shows it.
- **Lost workers counted after 300 ms.** They now count at once against short deadlines. The loss on 9099 fell from 4.5% to none. Counting them against all deadlines was followed by one refusal of a third of a burst that fitted its 10 s. Weighting them by 300 ms instead of 1 s broke `monotonic` on `varied-16`.
- **Remains: the victim's own spike** (9041, 9062, 9077, 7024). It sends 10 to 28 times its reservation while a flood fills the fleet, and gets its reserved rate throughout. The property allows it a whole interval's reservation in the interval in which the spike ends, which only admitting most of the spike gives. A memory of 15 deadlines for ranks, instead of 3, moved 9041 from 4.0% to 3.0% and the others not at all.

## The margin of the reserved account

On seeds 21006 and 21016, a flood raises the reserved account's `overload`. That margin then refuses other streams' requests that fit their buckets, at a third of the backlog limit. Nothing was kept:

| attempt | loss on 21006 and 21016, from 5.8% and 2.0% | why not |
| --- | --- | --- |
| No margin for a request that fits its bucket | 1.3%, under 1% | `on-time` failed on 7 of 66 workloads instead of 4 |
| Refusals beyond the bucket raise no reserved `overload` | 5.9%, 2.7% | no gain |
| Reserved requests beyond the bucket meet 1.5 times the backlog | 4.3%, 1.4% | 21018 lost 20% instead of 3.1% |
| The last two together | under 1%, 1.6% | 21018 lost 7.4% |
