# SDK6: a quoted key's result changed after a bulk call

**Found by** the tester of the clients and connectors. One GET returned `first` and then `second`, and a resend of the first submission got 409.

**Cause.** A bulk call stored `"k1"` with its quotes. A single call took it for `k1`, unless a request was stored with the quotes, so a later request changed what a key meant.

**Fix.** Over HTTP a key loses one level of quotes in a header, a path and a bulk call, and nothing is looked up. That removes the admission before the lookup too. Python and TypeScript escape keys in a bulk call as in a single one. gRPC has no quoting.

**Cost.** A key that is stored with its quotes is written `"\"k1\""` over HTTP. The changelog has the step.

**Rejected.** Preferring the bare key has the same fault in the other order, and two cells cannot say which request is older.

**Test.** `TestQuotedKeyNamesTheSameRequestAsTheBareOne`, whose check of the lookup is replaced, and a test of the escape in each SDK.
