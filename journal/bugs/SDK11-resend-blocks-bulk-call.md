# SDK11: one resend held back the rest of a bulk call

**Found by** the tester of the SDKs. Behind a resend for a cell without a leader, 20 of 20 new requests were first sent at the call's timeout, and refused.

**Cause.** Python and TypeScript built each body around the first unanswered request. In Go, four large resends filled the window.

**Fix.** New requests go first, and resends take turns; see [the rules of a bulk call](../bulk-rules.md).

**Tests.** The shared cases "resends for a cell that is down do not delay a new request" and "resends take turns".

**Cost.** If every gateway is silent, more of a call's requests are sent once, and so end as `unknown`.
