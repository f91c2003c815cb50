# SF4: a cheap route hid a flood

- **Found by** the tester of the fix of [HF3](HF3-upstream-backlog-refuses-other-route.md).
- **Symptom:** 32 of 75 accepted requests ended late. Another tester found the same bug as AF1.
- **Cause:** The fix priced an upstream queue at the later stage's mean work over all routes.
- **Fix:** That change is undone. The script then passed twice; a third run, beside six other scripts, had 10 of 49 late.
- **Test:** `TestCheapRequestsOfAnotherRouteDoNotHideAnUpstreamQueue`.
