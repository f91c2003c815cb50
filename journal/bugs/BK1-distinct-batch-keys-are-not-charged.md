# BK1: admission does not charge the setups that batch_by adds (open)

- **Cause.** Admission divides a stage's setup by the batch size that the deadline allows. A stream whose requests all differ in a `batch_by` option runs batches of one.
- **Contained.** A reservation covers 32 keys of its stream at a stage, so other reserved streams stay on time if the stage has room for that many setups; see FG5. [The design entry](../options.md) has the figures.
- **Open.** The stream's own requests are accepted and late. The cost model would have to learn each stream's unshared setup.
- **Tests.** `TestReservationCoversALimitedNumberOfKeysOfEachStream`, and `distinct_batch_keys_are_not_charged.py`, an expected failure.
