# FG5: a reserved stream with a few `batch_by` values makes another reservation late (open)

- **Symptom.** Two workers with a setup of 60 ms; one stream sends 110/s of its reserved 120/s with 30 values. Another sends 35/s of its reserved 40/s with one value, and has
  85% and 89% on time in two runs, with 5% to 7% refused. With one value in both, all are on time. With 30 ms batches and two cells, 16 values left it 96.6% and 30 values 94.0% and 96.7%.
  A stream without a reservation and with a value per request left it at 100%. All runs were on three cores of a busy machine.
- **Cause.** As in BK1, a reservation is charged as if its requests shared batches. The limit of 32 values protects others only if 32 setups per deadline fit in the stage. These workers do 13.
- **Failed attempt.** A lower limit would only move the threshold. Counting the unshared setups in the reserved backlog left the other stream 19% on time; see [BK1](BK1-distinct-batch-keys-are-not-charged.md).
  They would have to be surplus as far as they exceed the stream's share of the workers.
- **Test.** `few_batch_keys_delay_another_reservation.py`, an expected failure.
