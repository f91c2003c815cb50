# NLA4: a rewound cursor of another history skipped outcomes without 410

**Found by.** The tester of the later fixes.

**Symptom.** After a return to the former members, `CURSOR~MS` gave 200 and none of ten later outcomes. It is the rest of SDK3 and NFE2.

**Cause.** The cell searched by another history's clock, and put its own history ID into the position.

**Fix.** The request has the history ID, and a diverged position is returned unchanged, so the read reports it.

**Tests.** `TestRewoundCursorStartsBeforeTheOutcomesOfADelayedCall`.

**Cost.** One field in an internal message.
