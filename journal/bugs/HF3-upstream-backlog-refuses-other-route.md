# HF3: one route's backlog got another route refused at a shared later stage (open)

Found by the core tester. 90% of a reserved stream was refused behind a backlog that needed 5 s of the shared stage within 5 min, which 05b570c accepts. Thirty requests at a stage without workers did the same, in 05b570c too.

- **Cause.** An upstream queue was scaled by the ratio of the recent work at the two stages. The later stage's work included routes that omit the earlier one, so the ratio grew hundreds of times once the waiting route fell silent.
- **Failed attempt.** The ratio counts at most one visit of the later stage for each visit of the earlier one. Both scripts end without refusals.
- **Undone.** A tester found a regression. Cheap requests of another route lowered the mean work per visit and hid the queue, so 20 to 50% of an accepted burst was late (AF1, SF4). A needless refusal is the lesser fault.
- **Tests.** The expected failure `storage/upstream_backlog_refuses_other_route.py`, and `TestCheapRequestsOfAnotherRouteDoNotHideAnUpstreamQueue` for the regression.
