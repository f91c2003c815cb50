# KN59: a quota outlasts its shortage by up to 8 s (open)

- **Found by** the developer of KN59's fixes, and confirmed by their tester in a unit test.
- **Symptom:** After 5 s of misses, a stage's quota is still a third of its workers when every request has been on time for 3 s. Requests above that are refused, even reserved ones.
- **Cause:** A shortage's level rises by up to half for each unit of time, and at first falls by only 0.012.
- **Failed attempt:** A faster release raised `platform-cpu/late` from 3.1 to 5.4%.
- **Test:** `TestQuotaEndsSoonAfterItsMisses`, an expected failure.
