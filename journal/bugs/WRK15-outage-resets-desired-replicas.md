# WRK15: one stage's outage set `desired_replicas` to 1 at every stage

- **Found by** the workers tester.
- **Symptom:** After 50 s of `unavailable` refusals, the metric had fallen from 12 and 13 to 1 and 1.
- **Cause:** Such a refusal recorded no work. And refused work counted as at most three times the accepted work, or three workers.
- **Fix:** A gateway reports the work of a request whose route has a stage without workers. Refused work above the limit may hold the recent peak, but not raise it, so the retries of clients do not grow the fleet.
- **Wrong guess:** That this sufficed. The stage that was down still fell to 2, because a grant omitted its setup work.
- **Tests:** `TestRequestsThatAreRefusedInAnOutageReportTheirWork`, `TestOutageKeepsTheEstimate`.
- **Cost:** Such a refusal now takes a prediction of its cost.
