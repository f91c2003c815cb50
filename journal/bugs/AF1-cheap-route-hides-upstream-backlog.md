# AF1: a cheap route hid an upstream backlog

- **Found by** the tester of the fix of [HF3](HF3-upstream-backlog-refuses-other-route.md).
- **Symptom:** Beside requests of 1 ms on another route, 21 to 42% of a burst's accepted requests ended late.
- **Cause:** The fix priced an upstream queue at the later stage's mean work over all routes.
- **Fix:** That change is undone.
- **Test:** `TestCheapRequestsOfAnotherRouteDoNotHideAnUpstreamQueue`.
