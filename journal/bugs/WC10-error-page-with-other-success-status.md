# WC10: a proxy's page with status 202 or 203 confirmed a write

**Found by** the tester of the fix of LC3: the upload was accepted, and its payload was missing.

**Cause.** The check of the body covered status 200 only, while the S3 client accepts any 2xx.

**Fix.** It covers them all.

**Test.** `TestErrorPageWithAnySuccessStatusConfirmsNoWrite`.
