# LC3: a proxy's error page with status 200 was taken for an answer of S3

**Found.** As a tester's lead, which a developer reproduced. An intact result read as `result_lost`. Worse, an upload was accepted without being stored, and its request failed.

**Cause.** The driver believes any 200. The page became an object of the wrong size, an empty listing, or a confirmed write.

**Fix.** A wrong size is a loss only if the listing confirms it. A PUT's response must be empty, and that of a listing or a multipart call must have its result element.

**Cost and limits.** One listing per object of a wrong size. An empty 200 to a PUT still counted as a confirmation, until [CD1](CD1-empty-response-confirms-write.md).

**Test.** `TestErrorPageWithStatusOKIsAnOutage`.
