# W3: 100% on time stands under an outage alert

**Found by** the dashboard tester, in a browser: 5 of 6 times after stopping both followers.

**Cause.** `listAlerts` decided that the counts were current before it looked for a lost majority.

**Fix.** A lost majority hides the counts too.

**Test.** `TestLostMajorityHidesTheOnTimeShare`.
