# AG6: the audit's new exemptions were wider than the promises

- **Found by:** the independent review of the changed fault tests. No wrong answer was hidden: the narrower rules pass.
- **`clock_skew`** was accepted for any attempt whose answer came half of the retention after its first-sent time. That included a resend, which must get `resend_expired`,
  a key that was stored, and a slow response. It now needs a first attempt that left its client that late, and counts as a read of an absent key.
- **`completed_late` without `late`** was accepted for any SDK call of a request that never ran, duplicates included, and its time fell under the two tolerated receipts.
  It now needs a call that precedes every proof of the request, and ends inside the deadline.
- **The test of the handshake** skipped its `fail_late` check after a stall. It now repeats the request until there was none.
- **The bench's fault test** passed with the planned faults in place of the injected ones.
- **Test:** `TestExemptionsFromTheRulesAreNarrow`, and two more corruptions of the history checker.
