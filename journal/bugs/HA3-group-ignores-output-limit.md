# HA3: a group ignored the output limit between its stages

- **Found by:** a tester of the earlier fixes (`stages/group_ignores_output_limit`).
- **Symptom:** Without an object store, an output of 400 KB failed its request only if the stages were not fused.
- **Cause:** The limit was applied where an output is stored, which one that stays in a group never is.
- **Fix:** The worker applies it after each member.
- **Cost:** A group that passed on such outputs needs an object store.
- **Test:** `TestOutputLimitAppliesBetweenMembers`.
