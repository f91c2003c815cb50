# K17: refusals take over 10 ms on busy hosts (open)

**Found.** Known at the start of the round, also while 2,000 connections open.

**Cause.** A gateway without CPU time cannot answer; [edge-answers](../edge-answers.md) has the measurements.

**Fix.** None was tried in this round, which allows no speed work.

**Test.** The expected failure `admission/k17_new_connections_delay_refusals.py`.
