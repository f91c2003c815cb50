# WRK5: on machines, one stage's long batches took every slot

- **Found by** the workers tester.
- **Symptom:** Beside documents of 3 s at another stage, 10 of 174 reserved requests of 300 ms were on time.
- **Cause:** Workers were kept for short batches only within a stage. A stage with an empty queue gave its last slot away, and then waited for a long batch to end.
- **Fix:** A shard's load has the deadline that its running or queued batches block, and its tightest reserved deadline. The blocked stages together keep their reserved need plus its square root, and at least one slot.
  The rule applies to moves and to both kinds of claims. A stage without a running batch may still take any slot, so none starves.
- **Wrong guesses:** Applying it only to moves left 15 of 174 on time: a stage that is busy for long also claims idle slots. Counting assigned slots failed too, since a claimed slot first finishes its long batch.
  A first version cut `reference` to 66% on time: its last stage's batches of 52 ms blocked the 150 ms of every other stage. So a stage blocks no deadline that one of its own reservations has,
  for which its queue keeps workers already, and it leaves only one slot while its reserved requests need the rest.
- **Limit:** If the stage with the long batches has an idle reservation that is as tight, no slot is kept (AC2).
- **Tests:** `TestBacklogOfAnotherStageLeavesAReservedStreamItsSlots`, `TestLongBatchesOfAReservedStreamKeepTheirSlots`.
- **Cost:** Three fields in `ShardLoad`. A stage with long batches loses one slot while a tighter reservation exists elsewhere, even an idle one (but see NVA1). That is half of a fleet of two slots.
