# UW1: `config apply` refused a reservation for an outdated cost

**Found.** In the [final audit](../final-audit.md). After 60 slow requests and 300 fast ones, a tenth of a worker counted as over 400% of the fleet.

**Cause.** The check used the stream's usual work, a mean over 600 s of reserved traffic.

**Fix.** It uses the lower of that and the work of the recent requests.

**Tests.** `TestReservationIsCheckedAgainstThePresentCosts`.

**Cost.** After a run of unusually cheap documents, it can accept a reservation that later shrinks.

**Failed attempts.** A mean that aged only with the sampled offers, one in 100 ms, still claimed 117%.
