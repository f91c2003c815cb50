# P2: `helm uninstall` failed a running `at_most_once` batch

- **Found by:** the deployment tester (`deployment/uninstall_fails_running_batch`).
- **Symptom:** A batch of 15 s ended as `effect_unknown`, although its worker finished it.
- **Cause:** All pods end at once. The batch's host waited for the result, but the other members exited, so it could not commit.
- **Fix:** A stopping member asks the others whether they are stopping. If the rest is no majority, it keeps voting until the intents that
  are open have closed.
- **Rejected:** A pre-delete hook that removes the workers first. It needs rights over Deployments, can block an uninstall, and helps no
  other way of stopping all nodes at once.
- **Cost:** Such a stop takes up to twice the stage's timeout. With an `at_most_once` stage, any stop takes up to 1 s more while a member is
  silent.
- **Test:** `TestStoppingMajorityAwaitsAnAtMostOnceBatch`.
