# NLT1: a repeated release ends a later hold

- **Found by** the tester of [NDH1's fix](NDH1-hold-succeeds-without-holding.md), which caused it. Before that fix, the release ended with a conflict.
- **Symptom:** A release takes effect while a cell has no leader, and its attempt times out or loses its answer. The cell returns, and another operator's hold succeeds.
  The release is then repeated and succeeds too, and the stage runs. The command line, Python and TypeScript all do that (GEN10).
  Without any pause, a release and a later hold that both wait for the cell undo each other: `hold_version` went from 2 to 13 in 22 s.
- **Cause:** After a partial read, the SDKs took every conflict for an earlier change that the read has missed, and repeated the call with the new version. That included a conflict with a change that followed their own.
- **Fix:** No SDK repeats a call after a conflict, and the gateway applies no edit twice. The field `is_partial`, which was never released, is gone.
- **Tests:** `TestReleaseThatLostItsAnswerDuringAnOutageKeepsALaterHold`, which replaces the script, and `TestWaitingReleaseKeepsALaterHold`. Each SDK has a test that it returns a conflict.
- **Cost:** A hold or release that a returning cell outranks fails, and the operator repeats it.
