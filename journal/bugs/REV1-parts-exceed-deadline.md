# REV1: a split that could not fit its deadline was accepted and late

- **Found by** the design reviewer.
- **Symptom:** 200 parts of 100 ms on four workers were accepted with a deadline of 2 s, and ended after 5.2 s.
- **Cause:** The gate counted one part's time, as if slots were unlimited.
- **Fix:** It counts the parts per slot in full batches, at the slowest stage. That time also shortens the backlog that the request may wait for.
  A grant has each stage's slots, not its share of them, since a machine's slots follow the work. These refusals count as demand for replicas.
- **Tests:** `TestSplitRequestIsRefusedIfItsPartsWouldEndLate`, `TestGrantCountsSharedSlotsInFullForParts`, `TestPartsThatNeedMoreSlotsCountAsDemandForReplicas`.
- **Cost:** A field in the grant.
- **Open:** Without `part_count`, it is still accepted and late, since deciding by the mean count refused small documents (NVA2). `workers/split_without_hint_is_late.py` is an expected failure.
