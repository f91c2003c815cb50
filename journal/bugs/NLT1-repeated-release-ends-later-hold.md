# NLT1: a repeated release ends a later hold (open)

- **Found by** the tester of [NDH1's fix](NDH1-hold-succeeds-without-holding.md), which caused it. Before that fix, the release ended with a conflict.
- **Symptom:** A release takes effect while a cell has no leader, and its attempt times out or loses its answer. The cell returns, and another operator's hold succeeds.
  The release is then repeated and succeeds too, and the stage runs. The command line, Python and TypeScript all do that (GEN10).
  Without any pause, a release and a later hold that both wait for the cell undo each other: `hold_version` went from 2 to 13 in 22 s.
- **Cause:** After a partial read, the SDKs take every conflict for an earlier change that the read has missed, and repeat the call with the new version. That includes a conflict with a change that followed their own.
- **Next attempt:** Do not repeat a release after a conflict, or record the call's ID with the hold, so that a call that has taken effect is never applied again.
- **Test:** `operations/repeated_release_ends_later_hold.py`, an expected failure.
