# C6: a revocation ended no open HTTP call or download

**Found.** By the clients tester. 3 s after a revocation, a download still delivered 64 MiB, a POST was accepted and a wait stayed open.

**Cause.** Only `Exchange` and control calls watched their token.

**Fix.** An HTTP call checks its token after the body, at each new chain while it waits, and before each part of a result. `Download` watches its
token.

**Tests.** `TestRevocationEndsAnHTTPWaitBeforeTheOutcome`.
