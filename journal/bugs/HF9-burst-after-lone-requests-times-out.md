# HF9: a burst after lone requests times out, or is late (partly fixed)

- **Found by** the core tester.
- **Symptom:** After light traffic of documents of 0.4 s, 128 of 150 `at_most_once` requests ended as `effect_unknown`. With a deadline of 3 s and no effect, the burst was accepted and 90% late.
- **Cause:** Batches of one do not tell the setup from the item cost, so the model keeps its prior: nine tenths are setup. It counts as warm, and full batches seem to fit.
- **Attempt, undone** (a1c202d, 449dc1b, dc577b8): An `at_most_once` batch has at most the items that fit three quarters of the timeout at a measured time per item, or twice those of a batch that took about as long as a lone item.
- **Failed attempts:** Twice the largest measured batch left 460 of 500 simulated requests failed, and twice a batch that the model had predicted 356. The model does not learn the split within a few batches.
- **Its cost:** A queue's first burst takes one or two more rounds of batches if the setup is long. With a timeout of 4 s, 500 requests on 8 workers took 1.25 s instead of 0.89 s at a setup of 0.4 s, and 12 s instead of 9 s at 1.5 s.
  If two items take over half of the timeout, and a quarter longer than one, batches stay at two.
- **Its limits:** Admission still believes the model (`storage/burst_after_lone_requests_times_out.py --late`).
  A prior in which items dominate passed that script, but stages with a long setup stopped batching, and five predictor and scheduler tests failed.
  The limit never falls, and does not add up several costly streams in one batch.
- **Neighbours:** Another stream's cheap documents raised the limit (`--neighbour`), so each stream's items now have their own. A cold backlog of 40 streams, at a setup of 1.5 s and a timeout of 4 s, takes 54 s instead of 45 s.
  Starting every unmeasured stream at one item failed a seed of `TestWaitsThatCauseMissesRaiseDesiredReplicas` (94.6% on time). Starting at the deadlines that fit the timeout gives 98.5 to 99.6% on 12 seeds, against 98.5 to 99.5% without the limit.
- **SF3**, a regression that the stages' tester found: a new dispatcher restarted the limit at one item, which made a steady stream with a long setup late. The stage's limit is gone,
  and that of a stream applies only to deadlines of at least 12 setups per stage. Shorter ones are not protected.
- **SF2 and SF6** (same tester; open, no fix tried): one fast document lifts its stream's limit for good, and documents of over half the timeout run in pairs.
- **Why it was undone:** It protected only a single stream with uniform documents (SF2, SF6, YF1), and got three quarters of a steady reserved stream refused for good where it stayed at two items (ZF1).
  A fix needs admission and the scheduler to share one limit, and a model that knows how uncertain its setup is.

## The fix of the timeouts

Each stream has a measured batch size and time per item. The times of a batch's items must sum to at most 75% of the timeout, or 90% with one item more than was measured.

| earlier failure | what prevents it |
| --- | --- |
| several streams (YF1) | their times add up |
| one cheap document (SF2) | a costlier measurement replaces a cheaper one at once |
| pairs of long documents (SF6), and batches that stay at two (ZF1) | the 90% for one more item: 1.1 s of 2 s never pairs, and 0.8 s of 1.5 s grows. Above 45% for a lone item the two cases cannot be told apart, and safety wins |
| a new dispatcher (SF3) | the cost model carries its largest measured batch, and is trusted up to that size |

The four scripts with timeouts went from up to 128 of 150 `effect_unknown` to none.

**A wrong guess.** With a setup of 1.5 s, the bound first left 73.6% of a burst on time, in batches that stayed at 11. Reopening the filter's uncertainty about the setup changed nothing. The queued requests still had
the costs of their arrival. They are now predicted again after each largest batch, and the sizes go 2, 4, 7, 15, 29, with all on time.

## The fix of the lateness

While a warm model has seen no batch of two, admission lets the backlog drain as if each request ran alone, on all slots that can run the stage. It still admits two for each slot, so that a batch can show the setup.
Meanwhile the scheduler gives a worker at most its even share of the requests. Of the burst of 150, about 30 are accepted. The work that a request is charged is unchanged, or `config apply` would refuse reservations on a lightly loaded cluster.

- **Tests:** `TestBurstAfterLoneRequestsIsChargedUnsharedSetups`, `TestBurstAfterLoneRequestsIsSpreadOverTheWorkers`.
- **Cost:** If the setup really is long, the part of a first burst that fits only in shared batches is refused, even if reserved, until one such batch has ended. Lone requests cannot tell the two cases apart.
- **Open:** `storage/burst_after_lone_requests_is_late.py` now allows no late request instead of 30, and still fails at times. On machines, each stage counts all slots, so a chain of several equally costly stages can still accept too much of its first burst.
- **Failed attempts:** A share of the remaining queue shrank with each batch, and left a last large one: 17% late. Admitting 46 by a longer slack left 33 late.
  Keeping the scheduler's limit for all sizes left none late, but made other streams late at the start of a flood. Keeping it until a batch of three left up to 5 late, and failed `TestHeavyTailedDelaysDoNotOverloadTheFleet`.
  Counting a stage's share of a machine's slots refused requests of a light load on one slot.
