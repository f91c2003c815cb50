# P14: `explain` fails while cell 0 is down

**Found by** the deployment tester, with `deployment/explain_fails_without_first_cell`: no explanation after 30 s.

**Cause.** It read the chain from cell 0 only.

**Fix.** It takes the chain of the first cell that answers. It needs only the names of streams and stages, whose indexes never change.

**Test.** `TestChainIsAvailableWithoutTheFirstCell`, which covers the new function; the script failed without the fix.
