# NFE4: a quoted key in a query selects no failure

**Found by.** The tester of the fixes to feeds.

**Symptom.** A request that was submitted as `"k1"` is not found by `?key="k1"` in the failure list, retries and explanations. The unreleased changelog said "every HTTP call".

**Cause.** A query's `key` and `key_prefix` are compared with the stored key, which answers and lists show, as in release 2752578e.

**Fix.** None; it is open. The changelog was wrong, and the API reference now says which form a query takes. The code is unchanged: unquoting would make a released client that passes a listed key in quotes retry another request.

**Tests.** The expected failure `quoted_key_selects_no_failure.py`.
