# W2: after `cell add`, a total outage is described as half of one

**Found by** the dashboard tester, in a browser: "1 in 2 keys" while 699 of 699 requests were refused.

**Cause.** The alert ignored that a moved key needs its previous owner too.

**Fix.** The alert for such a cell names the moved keys. A cell without a leader cannot say whether it still holds any, so the text states that condition.

**Test.** `TestOutageOfAPreviousOwnerNamesTheMovedKeys`.
