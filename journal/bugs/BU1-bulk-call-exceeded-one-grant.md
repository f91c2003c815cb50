# BU1: beside any other request, most of a bulk submission to a background stream was refused

**Found by** a developer of the import. Of 1,000 requests of 3 kB, 739 were refused.

**Cause.** Beside interactive requests, a grant allows 1 MiB of background requests, and a bulk call spent it at once.

**Fix.** The excess waits at the gateway for the next grants, and takes three quarters of each, so that single calls still get credit. A stream can have one full bulk call waiting, for up to `--commit-timeout`. More is refused at once. Only a refusal that a client gets is counted.

**Cost.** A bulk call that is refused nevertheless can take 2 s. Keys that an added cell has just taken do not wait, and are refused as before.

**Test.** `TestBulkCallLargerThanAGrantIsAccepted`, `TestBulkRequestsBeyondOneGrantWaitForTheNext`, `TestBulkRequestsWaitForCreditOnlyWithinTheirLimits`.
