# SDK13: a revocation did not end an open retry call

**Found by** the tester of the clients and connectors. An `at_most_once` handler ran again 1.7 s after the gateway's first 401 for the token.

**Cause.** A page of retries, which can last 20 s, checked its token once.

**Fix.** The token is checked before each call that starts retries, and after each read of failures, also in a listing.

**Cost.** The 401 does not list the retries that had started.

**Test.** `TestRevocationEndsAnOpenRetryCall`.
