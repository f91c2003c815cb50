# BKG3: a backlog of long documents starved every backlog of short ones

- **Found by** the background tester.
- **Symptom:** 0 and 58 of 3,000 requests started within their deadline, beside a backlog with `autoscale: never`.
- **Cause:** Long requests were compared only with interactive ones, and left one worker, while a short background batch needs more than one to be ready.
- **Fix:** A long background request does not start while a short one that is due earlier is ready, nor for 0.1 s after such a one has had to wait for a worker. While those keep coming, the long ones leave the ready workers that a short batch needs.
- **Test:** `TestLongBackgroundRequestsYieldToShortOnesThatAreDueEarlier`.
- **Cost:** Workers can idle for that 0.1 s.
- **Failed attempt:** without the last rule the script passed, but in the test three long requests took their workers in each gap, and the short ones got a third of their rate.
