# F15: `ReadRange` stopped for good on a slow link

**Found.** By the connectors tester: four feeds over 16 Mbit/s.

**Cause.** The pages that it read ahead shared the link, and all reached their fixed timeout together.

**Fix.** The timeout doubles each time that it expires, up to 320 s.

**Cost.** The attempts that time out still waste the link: 25 s of data took 46 s.

**Tests.** `TestFeedAttemptTimeoutGrowsOnASlowLink`.
