# SDK19: a very long key or `tracestate` ended as `unknown`

**Found by** the tester of the SDKs, in Python. TypeScript checked no length either, not even that of the options.

**Cause.** The response to an oversize header is not a gateway's document, so the call was in doubt and was resent.

**Fix.** Both SDKs apply the gateway's limits to the stream, key, type, options and trace context before the first attempt, as Go does.

**Tests.** `test_oversize_field_is_an_error_before_any_attempt`, `test_trace_context_is_limited_as_by_a_gateway`, and their twin in `resend.test.ts`.

**Cost.** None.
