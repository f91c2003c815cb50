# NFE4: a quoted key in a query selected no failure

**Found by** the tester of the fixes to feeds. A request that was submitted as `"k1"` was not found by `?key="k1"` in the failure list, retries and explanations.

**Cause.** A query's `key` was the only written key from which the gateway removed no quotes.

**Fix.** It follows the rule of [SDK6](SDK6-quoted-key-changes-its-request.md) too, and Python and TypeScript escape it. `key_prefix` remains a prefix of the stored key.

**Tests.** `TestFailureFilterUnquotesItsKey`, `TestExplanationUnquotesItsKey`, and a test of the escape in each SDK.

**Cost.** A released client that passes a key stored with its quotes now names the bare one, as it does in a read or a cancel. The changelog has the step.
