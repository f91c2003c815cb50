# SF1: a read outage of 1 s failed a `fail_late` request that had the time

- **Found by** the tester of the fix of [WD4](WD4-checkpoint-keeps-unreadable-input.md), which caused it.
- **Symptom:** With stages of 8 s and 5 s and a deadline of 20 s, the request ended as `deadline_exceeded`. It used to succeed after 17 s.
- **Cause:** The leader ran the earlier stages again if half of the time was left. That covers the second run, but not the rest of the route.
- **Fix:** That half of 91d049c is undone, so the leader logs the checkpoint at once. The half that fixes [TD2](TD2-slow-store-strands-large-input.md) remains, and TD2's script still passes.
- **Later:** WD4's fix compares the measured time of the earlier stages with the time left, so this request waits for the store.
- **Test:** `TestFailLateRequestReplacesAnInputOnlyIfThatTakesLittleOfItsTime`.
